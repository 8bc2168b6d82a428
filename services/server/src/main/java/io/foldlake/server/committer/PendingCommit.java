package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.server.GracePeriod;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.protocol.CommitterProtocol;
import io.foldlake.table.condition.Vote;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A submitted commit. It gets exactly one outcome, from the committer's task. */
final class PendingCommit {
  private static final Duration BACKPRESSURE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_RESTART_COUNT = 2;

  private final String gatewayNodeId;
  private final Consumer<CommitterProtocol.CommitOutcome> outcomeListener;
  private volatile CommitterProtocol.CommitDescriptor descriptor;
  private volatile BitSet buckets;
  private @Nullable Long delayedSinceNanos;
  private @Nullable GracePeriod gatewayGrace;
  private volatile boolean isResolved;
  private boolean isInRound;
  private boolean isIsolated;
  private boolean canHaveManifest;
  private int restartCount;
  private @Nullable Long beforeImageBytes;

  /** The result of the vote in the commit's latest group. */
  private volatile Vote.@Nullable ChangedKeys conflict;

  /** The preceding commit of the stream, until this one is resolved. */
  private @Nullable PendingCommit predecessor;

  /** Whether this commit, or one before it in its stream, has failed. */
  private boolean hasStreamFailed;

  PendingCommit(
      String gatewayNodeId,
      Consumer<CommitterProtocol.CommitOutcome> outcomeListener,
      CommitterProtocol.CommitDescriptor descriptor,
      @Nullable PendingCommit predecessor) {
    this.predecessor = predecessor;
    this.gatewayNodeId = gatewayNodeId;
    this.outcomeListener = outcomeListener;
    this.descriptor = descriptor;
    buckets = BitSet.valueOf(descriptor.buckets());
  }

  String getGatewayNodeId() {
    return gatewayNodeId;
  }

  CommitterProtocol.CommitDescriptor getDescriptor() {
    return descriptor;
  }

  /** Keeps the first estimate, so that a commit does not change between large and small. */
  void estimateBeforeImages(long tableRowCount, long rowBytes) {
    if (beforeImageBytes == null) {
      beforeImageBytes = Math.min(descriptor.rowCount(), tableRowCount) * rowBytes;
    }
  }

  /** Returns the greater of the staged size and that of the rows that the commit can replace. */
  long getWorkBytes() {
    return Math.max(descriptor.sizeBytes(), beforeImageBytes == null ? 0 : beforeImageBytes);
  }

  /**
   * Converts the commit to the table's {@code bucketCount}, and returns whether that is possible.
   * Spill files are sorted by the buckets of their time.
   */
  boolean followBucketCount(int bucketCount) {
    boolean isConvertible =
        descriptor.bucketCount() < bucketCount && descriptor.samples().isEmpty();
    if (isConvertible) {
      descriptor = descriptor.withBucketCount(bucketCount);
      buckets = BitSet.valueOf(descriptor.buckets());
    }
    return descriptor.bucketCount() == bucketCount;
  }

  /** Returns the buckets that the commit changes, which are none after a conflict. */
  BitSet getBuckets() {
    return conflict == null ? buckets : new BitSet();
  }

  CommitterProtocol.@Nullable CommitCondition findCondition() {
    return descriptor.origin() == null ? null : descriptor.origin().condition();
  }

  boolean isConditional() {
    return findCondition() != null;
  }

  /** Returns the base of a conditional commit, or {@code Long.MAX_VALUE}. */
  long getBaseSnapshotId() {
    CommitterProtocol.CommitCondition condition = findCondition();
    return condition == null ? Long.MAX_VALUE : condition.baseSnapshotId();
  }

  /** Returns how long other commits wait after a conflict of this one. */
  Duration getHoldTime() {
    CommitterProtocol.CommitCondition condition = findCondition();
    return condition == null ? Duration.ZERO : Duration.ofMillis(condition.holdMillis());
  }

  Vote.@Nullable ChangedKeys findConflict() {
    return conflict;
  }

  void setConflict(Vote.@Nullable ChangedKeys newConflict) {
    conflict = newConflict;
  }

  boolean isResolved() {
    return isResolved;
  }

  /** Returns whether a round has the commit. Only that round's outcome can resolve it. */
  boolean isInRound() {
    return isInRound;
  }

  void setInRound(boolean newIsInRound) {
    isInRound = newIsInRound;
  }

  /** Returns whether the commit's round needs a published base and can have no successor. */
  boolean needsEmptyPipeline() {
    return isIsolated
        || descriptor.isTakeover()
        || descriptor.alteration() != null
        || descriptor.restore() != null;
  }

  boolean followsFailure() {
    return predecessor != null && predecessor.hasStreamFailed;
  }

  @Nullable PendingCommit findUnresolvedPredecessor() {
    return predecessor == null || predecessor.isResolved ? null : predecessor;
  }

  /** Returns the name that the table must have, if any. */
  @Nullable String findTableName() {
    return descriptor.origin() == null ? null : descriptor.origin().tableName();
  }

  /** Makes the commit the only one of its later attempts. */
  void isolateCommit() {
    isIsolated = true;
  }

  boolean isIsolated() {
    return isIsolated;
  }

  /** Records that an alteration has discarded the preparation of this large commit. */
  void recordRestart() {
    restartCount++;
  }

  /** Returns whether alterations must wait, since they could restart this commit for ever. */
  boolean blocksAlterations() {
    return !isResolved && restartCount >= MAX_RESTART_COUNT;
  }

  /**
   * A recovery cannot tell whether a table's last manifest was published, and publishes it. So from
   * now on a failure of the commit is COMMIT_UNKNOWN.
   */
  void recordManifestAttempt() {
    canHaveManifest = true;
  }

  /** Records the suspicion of a large commit's gateway, and returns whether to give it up. */
  boolean hasGatewayFailed(boolean isSuspected, long nowNanos) {
    if (gatewayGrace == null) {
      gatewayGrace = new GracePeriod(0, GracePeriod.LARGE_COMMIT_GRACE);
    }
    return gatewayGrace.hasExpired(isSuspected, nowNanos);
  }

  /** Records that backpressure delays the commit, and refuses it after the timeout. */
  void recordDelay(String tableName, long nowNanos, String reason) {
    if (delayedSinceNanos == null) {
      delayedSinceNanos = nowNanos;
    }
    if (nowNanos - delayedSinceNanos >= BACKPRESSURE_TIMEOUT.toNanos()) {
      failCommit(
          ErrorCode.BACKPRESSURE,
          "table=%s delayed the commit for timeout=%d ms: %s"
              .formatted(tableName, BACKPRESSURE_TIMEOUT.toMillis(), reason));
    }
  }

  void acknowledgeCommit(CommitResult result) {
    resolveCommit(new CommitterProtocol.CommitOutcome(descriptor.stageId(), result, null, ""));
  }

  void failCommit(ErrorCode code, String detail) {
    resolveCommit(
        new CommitterProtocol.CommitOutcome(
            descriptor.stageId(), null, canHaveManifest ? ErrorCode.COMMIT_UNKNOWN : code, detail));
  }

  /** Fails the commit with a retryable code, after an error in its prepare or its manifest. */
  void failWrite(String tableName, ErrorCode causeCode, String causeDetail) {
    failCommit(
        causeCode == ErrorCode.BACKPRESSURE
            ? ErrorCode.BACKPRESSURE
            : ErrorCode.TEMPORARILY_REFUSED,
        "table=%s could not write the commit: %s".formatted(tableName, causeDetail));
  }

  void failSequence(String tableName, ErrorCode code, String reason) {
    failCommit(
        code,
        "table=%s writer_id=%s sequence=%d: %s"
            .formatted(tableName, descriptor.writerId(), descriptor.sequence(), reason));
  }

  /** Returns whether the commit requires another epoch of its writer. */
  boolean conflictsWithEpoch(long writerEpoch) {
    return descriptor.writerEpoch() != null && descriptor.writerEpoch() != writerEpoch;
  }

  void failAsFenced(String tableName, long currentEpoch) {
    failSequence(
        tableName,
        ErrorCode.SEQUENCE_REUSED,
        currentEpoch == 0
            ? "writer_epoch=%s is unknown, or has passed writer_retention; call resume_writer"
                .formatted(descriptor.writerEpoch())
            : "another instance has called resume_writer, which began writer_epoch="
                + currentEpoch);
  }

  private void resolveCommit(CommitterProtocol.CommitOutcome outcome) {
    if (!isResolved) {
      isResolved = true;
      hasStreamFailed = outcome.result() == null || followsFailure();
      predecessor = null;
      outcomeListener.accept(outcome);
    }
  }
}
