package io.foldlake.store;

import java.nio.ByteBuffer;
import java.util.List;

/** Computes a part of an object on a node that holds it, so that only that part is transferred. */
@FunctionalInterface
public interface ObjectProjector {
  /** Reads the object, as {@link ObjectStore#readRange} does. */
  @FunctionalInterface
  interface Source {
    ByteBuffer readRange(long offset, int length);
  }

  /** Returns buffers whose concatenation is the part that {@code projection} describes. */
  List<ByteBuffer> projectObject(Source object, byte[] projection);
}
