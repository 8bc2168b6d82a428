package io.foldlake.table.prepare;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;

/**
 * Ends a prepare in which the merge rule cannot apply one commit. The cause can lie in the
 * preceding commits of the attempt, so the refusal is final only if the commit was alone in it.
 */
public final class CommitRefusedException extends FoldlakeException {
  private static final long serialVersionUID = 1L;

  private final int commitIndex;

  public CommitRefusedException(int commitIndex, ErrorCode code, String detail) {
    super(code, detail);
    this.commitIndex = commitIndex;
  }

  public int getCommitIndex() {
    return commitIndex;
  }
}
