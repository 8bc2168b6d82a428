package io.foldlake.server.api;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RowBatch;
import org.jspecify.annotations.Nullable;

/** A conditional commit has applied no rows. It has used its sequence. */
public final class CommitConflictException extends FoldlakeException {
  private static final long serialVersionUID = 1L;

  private final long comparedSnapshotId;
  private final transient @Nullable RowBatch keyRows;

  public CommitConflictException(
      String detail, long comparedSnapshotId, @Nullable RowBatch keyRows) {
    super(ErrorCode.CONFLICT, detail);
    this.comparedSnapshotId = comparedSnapshotId;
    this.keyRows = keyRows;
  }

  /** Returns the snapshot whose rows were compared with those of the commit's base. */
  public long getComparedSnapshotId() {
    return comparedSnapshotId;
  }

  /**
   * Returns the key columns of all keys of the commit whose rows differ. They are unknown for a
   * repeated commit, and if those of all conflicts of a snapshot exceed 4 MiB.
   */
  public @Nullable RowBatch findKeys() {
    return keyRows;
  }
}
