package io.foldlake.gateway.changes;

import io.foldlake.server.LatencyHistogram;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures one stream's time from a snapshot's timestamp to its last message. Only snapshots that
 * the stream waited for are selected, so that a slow or resumed reader does not count against the
 * cluster. Not thread-safe.
 */
final class DeliveryTimer {
  private final LatencyHistogram histogram;
  private final LongSupplier clusterClock;
  private long selectedSnapshotId = -1;
  private long startMillis;

  DeliveryTimer(LatencyHistogram histogram, LongSupplier clusterClock) {
    this.histogram = histogram;
    this.clusterClock = clusterClock;
  }

  void selectSnapshot(long snapshotId) {
    selectedSnapshotId = snapshotId;
  }

  void setTimestamp(long snapshotId, long timestampMillis) {
    if (snapshotId == selectedSnapshotId) {
      startMillis = timestampMillis;
    }
  }

  void finishSnapshot(long snapshotId) {
    if (snapshotId == selectedSnapshotId) {
      long durationMillis = Math.max(0, clusterClock.getAsLong() - startMillis);
      histogram.recordDuration(TimeUnit.MILLISECONDS.toNanos(durationMillis));
    }
  }
}
