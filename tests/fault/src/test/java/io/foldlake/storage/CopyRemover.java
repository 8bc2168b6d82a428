package io.foldlake.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Makes a node lose one copy, which no operation on files can do for a packed one. */
public final class CopyRemover {
  private CopyRemover() {}

  /** Returns whether the node had the copy. */
  public static boolean removeCopy(StorageNode node, String name) {
    try {
      boolean hadCopy = node.getObjects().hasCopy(name);
      node.getObjects().trimCopies(List.of(name));
      return hadCopy;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
