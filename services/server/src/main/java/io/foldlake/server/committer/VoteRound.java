package io.foldlake.server.committer;

import io.foldlake.coordinator.TableState;
import io.foldlake.server.ServerContext;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.condition.Vote;
import io.foldlake.table.metadata.Snapshot;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owners' vote on the conditional commits of a group, which precedes its prepare. They compare
 * the published head with each commit's base, and report the keys that several commits write.
 */
final class VoteRound {
  private final Consumer<Vote> voteListener;
  private final int commitCount;
  private final PrepareRound calls;

  /** Calls the owners. No round is in flight on {@code head}. */
  VoteRound(
      ServerContext context,
      TableState state,
      OwnerAssignment assignment,
      Snapshot head,
      List<PendingCommit> commits,
      Consumer<Vote> voteListener,
      Wakeup wakeup) {
    this.voteListener = voteListener;
    commitCount = commits.size();
    calls =
        new PrepareRound(
            assignment,
            head,
            PrepareRequests.createForVote(context, state, head, commits),
            findBuckets(head, commits),
            new SpeculativeCalls(),
            wakeup);
  }

  static boolean isNeeded(Snapshot head, List<PendingCommit> commits) {
    return !findBuckets(head, commits).isEmpty();
  }

  /** A commit whose base is the head can conflict only with another one of its group. */
  private static BitSet findBuckets(Snapshot head, List<PendingCommit> commits) {
    BitSet writtenBuckets = new BitSet();
    BitSet votingBuckets = new BitSet();
    for (PendingCommit commit : commits) {
      if (commit.getBaseSnapshotId() < head.getSnapshotId()
          || commit.getBuckets().intersects(writtenBuckets)) {
        votingBuckets.or(commit.getBuckets());
      }
      writtenBuckets.or(commit.getBuckets());
    }
    return votingBuckets;
  }

  /**
   * As {@link PrepareRound#pollOutcome}. {@code Prepared} means that the listener has the vote. An
   * error fails only the conditional commits.
   */
  @Nullable PrepareOutcome pollOutcome(boolean isCancelled) {
    PrepareOutcome outcome = calls.pollOutcome(isCancelled);
    if (outcome instanceof PrepareOutcome.Prepared) {
      voteListener.accept(calls.combineVotes());
    } else if (outcome instanceof PrepareOutcome.GroupFailed(var cause)) {
      return new PrepareOutcome.CommitsFailed(
          List.of(
              new OwnerProtocol.CommitFailure(
                  IntStream.range(0, commitCount).toArray(), cause.getCode(), cause.getDetail())));
    }
    return outcome;
  }
}
