package io.foldlake.table.prepare;

import io.foldlake.common.FoldlakeException;
import io.foldlake.table.read.KeyFailureException;
import java.util.Arrays;

/** Ends a prepare whose other commits can succeed without those that write the failed keys. */
public final class CommitFailureException extends FoldlakeException {
  private static final long serialVersionUID = 1L;

  private final int[] commitIndexes;

  /** The key indexes of {@code cause} refer to the keys of {@code incoming}. */
  public CommitFailureException(KeyFailureException cause, SortedChanges incoming) {
    super(cause.getCode(), cause.getDetail(), cause);
    int[] starts = incoming.keys().groupStarts();
    commitIndexes =
        cause.getKeyIndexes().stream()
            .flatMap(key -> Arrays.stream(incoming.commitIndexes(), starts[key], starts[key + 1]))
            .distinct()
            .toArray();
  }

  public int[] getCommitIndexes() {
    return commitIndexes;
  }
}
