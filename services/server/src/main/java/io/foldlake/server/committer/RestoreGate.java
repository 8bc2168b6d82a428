package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.server.protocol.CommitterProtocol;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restore be published only on the rows that its difference was taken from. After a refusal
 * it delays other commits, so that the next attempt finds its base unchanged. Only progress depends
 * on that delay. Owned by the committer's task.
 */
final class RestoreGate {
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

  /** When the current hold first delayed a commit. */
  private @Nullable Long firstDelayNanos;

  RestoreGate(long headSnapshotId, long nowNanos) {
    lastRowsSnapshotId = headSnapshotId;
    holdEndNanos = nowNanos;
  }

  /** Precedes each group. Refuses and removes the restores that have delayed writers too long. */
  void updateHold(List<PendingCommit> commits, long nowNanos) {
    if (nowNanos - lastDelayNanos > MAX_RETRY_INTERVAL.toNanos()) {
      firstDelayNanos = null;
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
    if (!isHolding) {
      firstDelayNanos = null;
    }
  }

  /** Records that the hold delays a commit. */
  void recordDelay(long nowNanos) {
    if (firstDelayNanos == null) {
      firstDelayNanos = nowNanos;
    }
    lastDelayNanos = nowNanos;
  }

  /** Returns whether commits with rows, other than restores, must wait. */
  boolean isHolding() {
    return isHolding;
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
      holdEndNanos = nowNanos + holdTime.toNanos();
      isHolding = true;
      commit.failCommit(ErrorCode.TEMPORARILY_REFUSED, reason);
    }
    return false;
  }

  void recordPublication(List<PendingCommit> commits, long snapshotId, long nowNanos) {
    for (PendingCommit commit : commits) {
      if (commit.getDescriptor().sizeBytes() > 0) {
        lastRowsSnapshotId = snapshotId;
      }
      if (commit.getDescriptor().restore() != null) {
        holdEndNanos = nowNanos;
      }
    }
  }
}
