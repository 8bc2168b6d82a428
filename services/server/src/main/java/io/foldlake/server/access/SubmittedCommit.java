package io.foldlake.server.access;

import io.foldlake.common.FoldlakeException;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.protocol.CommitterProtocol;
import io.foldlake.server.staging.StagedCommit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A commit that waits on its gateway for its outcome, which also releases its staged rows. The
 * commits of one stream share {@code hasStreamFailed}.
 */
record SubmittedCommit(
    StagedCommit staged,
    CommitterProtocol.CommitDescriptor descriptor,
    long submitNanos,
    CompletableFuture<CommitResult> outcome,
    AtomicBoolean hasStreamFailed) {
  void acknowledgeCommit(CommitResult result) {
    staged.releaseCommit();
    outcome.complete(result);
  }

  void failCommit(FoldlakeException failure) {
    hasStreamFailed.set(true);
    staged.releaseCommit();
    outcome.completeExceptionally(failure);
  }
}
