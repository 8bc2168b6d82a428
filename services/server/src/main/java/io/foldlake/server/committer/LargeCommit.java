package io.foldlake.server.committer;

import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Futures;
import io.foldlake.server.ServerContext;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.metadata.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The preparation of one large commit while other commits are published. A background task has the
 * owners prepare it against the head, and then follow later heads until little is left to do. The
 * committer's task runs the last round, in a snapshot that holds only this commit.
 */
final class LargeCommit {
  private static final Logger LOG = LoggerFactory.getLogger(LargeCommit.class);

  /** After a round this short, the last round is expected to be short as well. */
  private static final long SHORT_ROUND_NANOS = 2 * CommitQueue.GROUP_INTERVAL_NANOS;

  private static final int MAX_EARLY_ROUND_COUNT = 5;

  private final ServerContext context;
  private final PendingCommit commit;
  private final OwnerAssignment assignment;
  private final TableState state;
  private final Snapshot firstBase;
  private final long preparationId;
  private final CompletableFuture<PrepareOutcome> earlyOutcome;
  private volatile boolean isCancelled;

  /** Starts the background task, which takes over {@code assignment}. */
  LargeCommit(
      ServerContext context,
      PendingCommit commit,
      OwnerAssignment assignment,
      TableState state,
      Supplier<Snapshot> head) {
    this.context = context;
    this.commit = commit;
    this.assignment = assignment;
    this.state = state;
    firstBase = head.get();
    preparationId = context.scheduler().generateRandomLong();
    earlyOutcome = context.scheduler().submit(() -> runEarlyRounds(head));
  }

  PendingCommit getCommit() {
    return commit;
  }

  /** Returns the epoch of the commit's objects, which the orphan floor should not pass. */
  long getEpoch() {
    return state.collectionEpoch();
  }

  /** Returns the earliest snapshot that the owners read, which should not expire. */
  long getBaseSnapshotId() {
    return Math.min(firstBase.getSnapshotId(), commit.getBaseSnapshotId());
  }

  /** Returns whether the early rounds have ended, also by a failure. */
  boolean isReady() {
    return earlyOutcome.isDone();
  }

  void cancelPreparation() {
    isCancelled = true;
  }

  /** Runs the last round, or reports the failure of an earlier one. Requires {@link #isReady}. */
  PrepareOutcome finishPreparation(Snapshot base, BooleanSupplier isStopping) {
    PrepareOutcome outcome;
    try {
      outcome = Futures.join(earlyOutcome);
    } catch (FoldlakeException e) {
      return new PrepareOutcome.GroupFailed(e);
    }
    if (isFinal(outcome)) {
      return outcome;
    }
    if (VoteRound.isNeeded(base, List.of(commit))) {
      outcome =
          awaitOutcome(wakeup -> {
            var round =
                new VoteRound(
                    context,
                    state,
                    assignment,
                    base,
                    List.of(commit),
                    vote -> commit.setConflict(vote.changedKeys().get(0)),
                    wakeup);
            return () -> round.pollOutcome(isStopping.getAsBoolean());
          });
      if (!(outcome instanceof PrepareOutcome.Prepared) || commit.findConflict() != null) {
        return outcome;
      }
    }
    return runRound(base, true, isStopping);
  }

  /** Starts a round, and polls it until it has an outcome. */
  private PrepareOutcome awaitOutcome(
      Function<Wakeup, Supplier<@Nullable PrepareOutcome>> roundStarter) {
    var wakeup = new Wakeup();
    CompletableFuture<Void> signal = wakeup.renewSignal();
    Supplier<@Nullable PrepareOutcome> poll = roundStarter.apply(wakeup);
    PrepareOutcome outcome;
    do {
      context.scheduler().await(signal, PrepareRound.CHECK_INTERVAL);
      signal = wakeup.renewSignal();
      outcome = poll.get();
    } while (outcome == null);
    return outcome;
  }

  /** A later round prepares again the buckets in which the commit has failed. */
  private static boolean isFinal(PrepareOutcome outcome) {
    return !(outcome instanceof PrepareOutcome.Prepared
        || outcome instanceof PrepareOutcome.CommitsFailed);
  }

  private PrepareOutcome runEarlyRounds(Supplier<Snapshot> head) {
    for (int round = 0; round < MAX_EARLY_ROUND_COUNT; round++) {
      long startNanos = context.scheduler().getNanoTime();
      Snapshot base = head.get();
      if (isCancelled) {
        // Checked after the read of the head, which can have other columns than the cached chunks.
        return PrepareOutcome.Prepared.EMPTY;
      }
      PrepareOutcome outcome = runRound(base, false, () -> isCancelled);
      if (isFinal(outcome)
          || head.get().getSnapshotId() == base.getSnapshotId()
          || context.scheduler().getNanoTime() - startNanos < SHORT_ROUND_NANOS) {
        return outcome;
      }
    }
    return PrepareOutcome.Prepared.EMPTY;
  }

  private PrepareOutcome runRound(Snapshot base, boolean isLast, BooleanSupplier isStopping) {
    long startNanos = context.scheduler().getNanoTime();
    var requests =
        new PrepareRequests(
            context,
            state,
            base,
            List.of(commit),
            new OwnerProtocol.LargeCommitRound(preparationId, isLast));
    PrepareOutcome result =
        awaitOutcome(wakeup -> {
          var round =
              new PrepareRound(
                  assignment, base, requests, commit.getBuckets(), new SpeculativeCalls(), wakeup);
          return () -> round.pollOutcome(isStopping.getAsBoolean());
        });
    LOG.info(
        "prepared a commit of sizeBytes={} against snapshotId={} of table={} in durationMillis={}; isLastRound={}",
        commit.getDescriptor().sizeBytes(),
        base.getSnapshotId(),
        state.tableName(),
        Duration.ofNanos(context.scheduler().getNanoTime() - startNanos).toMillis(),
        isLast);
    return result;
  }
}
