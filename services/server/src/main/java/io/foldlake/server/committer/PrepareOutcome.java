package io.foldlake.server.committer;

import io.foldlake.common.FoldlakeException;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.ChangelogFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the prepare of a group ended. Commit indexes are those of the group. */
sealed interface PrepareOutcome {
  /** The combined results of the owners. Every object that they name is durable. */
  record Prepared(
      List<BucketDelta> buckets,
      List<ChangelogFile> changelogFiles,
      @Nullable OwnerTimes slowestOwner)
      implements PrepareOutcome {
    static final Prepared EMPTY = new Prepared(List.of(), List.of(), null);
  }

  /** An owner could not fetch the rows of these commits. */
  record RowsLost(List<Long> stageIds) implements PrepareOutcome {}

  /** The merge rule cannot apply a commit after its predecessors in the group. */
  record CommitRefused(OwnerProtocol.Refusal refusal) implements PrepareOutcome {}

  /** Errors that only the named commits cause. */
  record CommitsFailed(List<OwnerProtocol.CommitFailure> failures) implements PrepareOutcome {}

  /** An error that concerns all commits of the group. */
  record GroupFailed(FoldlakeException cause) implements PrepareOutcome {}

  record OwnerTimes(String nodeId, OwnerProtocol.StageTimes times) {}
}
