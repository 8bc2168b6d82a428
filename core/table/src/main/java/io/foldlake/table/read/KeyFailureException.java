package io.foldlake.table.read;

import io.foldlake.common.FoldlakeException;
import io.foldlake.table.metadata.ObjectRef;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * An error that only some of the {@link SortedKeys} of an operation cause, such as an unreadable
 * file.
 */
public final class KeyFailureException extends FoldlakeException {
  private static final long serialVersionUID = 1L;

  private final BitSet keyIndexes;

  public KeyFailureException(FoldlakeException cause, BitSet keyIndexes) {
    super(cause.getCode(), cause.getDetail(), cause);
    this.keyIndexes = keyIndexes;
  }

  /**
   * Attributes a failed read of {@code file} to the keys of {@code matches} whose rows it holds.
   */
  static KeyFailureException createForFile(
      FoldlakeException cause, ObjectRef file, List<SliceMatches> matches) {
    BitSet keyIndexes = new BitSet();
    matches.stream()
        .filter(match -> match.slice().file().equals(file))
        .flatMapToInt(match -> Arrays.stream(match.keyIndexes()))
        .forEach(keyIndexes::set);
    return new KeyFailureException(cause, keyIndexes);
  }

  public BitSet getKeyIndexes() {
    return keyIndexes;
  }
}
