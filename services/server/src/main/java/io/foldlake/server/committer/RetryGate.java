package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.server.protocol.CommitterProtocol;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delays other commits after a restore or a conditional commit has found its base changed, so that
 * its next attempt succeeds. Only progress depends on that hold. It also lets a restore be
 * published only on the rows that its difference was taken from. Owned by the committer's task.
 */
final class RetryGate {
  /** A third of the clients' default retry timeout. */
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(20);

  private static final Duration MIN_HOLD_TIME = Duration.ofSeconds(2);

  /** Leaves time to publish the delayed commits within {@link #MAX_HOLD_TIME}. */
  private static final Duration MAX_WRITER_DELAY = MAX_HOLD_TIME.minus(MIN_HOLD_TIME);

  /** A writer that has not retried for this long no longer waits. */
  private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(5);

  /** No later snapshot has a commit with rows. */
  private long lastRowsSnapshotId;

  private long holdEndNanos;
  private long lastDelayNanos;
  private boolean isHolding;

  /** The writer whose conflict began the hold, or null for a restore. */
  private @Nullable String holdingWriterId;

  /**
   * Whether this group publishes the commits that a hold has delayed, before another one begins.
   */
  private boolean isReleasing;

  /** When the current hold first delayed a commit. */
  private @Nullable Long firstDelayNanos;

  RetryGate(long headSnapshotId, long nowNanos) {
    lastRowsSnapshotId = headSnapshotId;
    holdEndNanos = nowNanos;
  }

  /** Precedes each group. Refuses and removes the restores that have delayed writers too long. */
  void updateHold(List<PendingCommit> commits, long nowNanos) {
    if (nowNanos - lastDelayNanos > MAX_RETRY_INTERVAL.toNanos()) {
      firstDelayNanos = null;
    }
    if (holdEndNanos - nowNanos <= 0) {
      holdingWriterId = null;
    }
    if (firstDelayNanos != null && nowNanos - firstDelayNanos >= MAX_WRITER_DELAY.toNanos()) {
      commits.stream()
          .filter(commit -> commit.getDescriptor().restore() != null)
          .forEach(commit ->
              commit.failCommit(
                  ErrorCode.LIMIT_EXCEEDED,
                  "the table was not restored, because its writers cannot wait longer than duration_ms=%d; stop them and restore again"
                      .formatted(MAX_WRITER_DELAY.toMillis())));
      commits.removeIf(PendingCommit::isResolved);
      holdEndNanos = nowNanos;
    }
    isHolding =
        holdEndNanos - nowNanos > 0
            || commits.stream()
                .anyMatch(
                    commit -> commit.getDescriptor().restore() != null && !commit.isResolved());
    isReleasing = !isHolding && firstDelayNanos != null;
    if (!isHolding) {
      firstDelayNanos = null;
    }
  }

  /** Returns whether {@code commit}, which is no restore, must wait, and records its delay. */
  boolean delayIfHeld(PendingCommit commit, long nowNanos) {
    if (!isHolding || commit.getDescriptor().sizeBytes() == 0 || isFromHoldingWriter(commit)) {
      return false;
    }
    if (firstDelayNanos == null) {
      firstDelayNanos = nowNanos;
    }
    lastDelayNanos = nowNanos;
    return true;
  }

  String describeHold() {
    return holdingWriterId == null
        ? "a restore is in progress"
        : "a conditional commit is being repeated";
  }

  /** Returns whether {@code commit} must wait for the next group, so that holds do not add up. */
  boolean defersCommit(PendingCommit commit) {
    return isReleasing && commit.getHoldTime().isPositive();
  }

  private boolean isFromHoldingWriter(PendingCommit commit) {
    return holdingWriterId != null && holdingWriterId.equals(commit.getDescriptor().writerId());
  }

  private void beginHold(@Nullable String writerId, Duration holdTime, long nowNanos) {
    holdingWriterId = writerId;
    holdEndNanos = nowNanos + holdTime.toNanos();
    isHolding = true;
  }

  /** Returns whether the base of a restore is current, and refuses the restore otherwise. */
  boolean checkRestore(
      String tableName,
      PendingCommit commit,
      CommitterProtocol.RestoreCondition restore,
      long nowNanos) {
    if (restore.baseSnapshotId() >= lastRowsSnapshotId) {
      return true;
    }
    Duration holdTime = MIN_HOLD_TIME.plusMillis(2 * restore.differenceMillis());
    String reason =
        "table=%s was not restored, because it was written after base_snapshot_id=%d"
            .formatted(tableName, restore.baseSnapshotId());
    if (holdTime.compareTo(MAX_HOLD_TIME) > 0) {
      commit.failCommit(
          ErrorCode.LIMIT_EXCEEDED,
          "%s, and its writers cannot wait for a difference that takes duration_ms=%d; stop them and restore again"
              .formatted(reason, restore.differenceMillis()));
    } else {
      beginHold(null, holdTime, nowNanos);
      commit.failCommit(ErrorCode.TEMPORARILY_REFUSED, reason);
    }
    return false;
  }

  void recordPublication(List<PendingCommit> commits, long snapshotId, long nowNanos) {
    for (PendingCommit commit : commits) {
      boolean isConflict = commit.findConflict() != null;
      if (commit.getDescriptor().sizeBytes() > 0 && !isConflict) {
        lastRowsSnapshotId = snapshotId;
      }
      if (commit.getDescriptor().restore() != null || isFromHoldingWriter(commit)) {
        holdEndNanos = nowNanos;
      } else if (isConflict && commit.getHoldTime().isPositive()) {
        beginHold(
            commit.getDescriptor().writerId(),
            Collections.min(List.of(commit.getHoldTime(), MAX_WRITER_DELAY)),
            nowNanos);
      }
    }
  }
}
