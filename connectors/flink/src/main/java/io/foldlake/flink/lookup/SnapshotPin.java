package io.foldlake.flink.lookup;

import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the snapshot of a lookup join from expiring. The pin is never released, since a restarted
 * subtask needs it; its lease ends an hour after the job.
 */
final class SnapshotPin {
  static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(5);
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotPin.class);

  private final Table table;
  private final String name;
  private final long snapshotId;
  private long renewedNanos;

  SnapshotPin(Table table, String name, long snapshotId) {
    this.table = table;
    this.name = name;
    this.snapshotId = snapshotId;
    renewPin();
  }

  void renewIfDue() {
    if (System.nanoTime() - renewedNanos >= RENEWAL_INTERVAL.toNanos()) {
      renewPin();
    }
  }

  /** A failure is only logged, because a lookup in an expired snapshot fails the job itself. */
  private void renewPin() {
    renewedNanos = System.nanoTime();
    try {
      // A pin also keeps the later changelog, and a tag does not.
      if (table.listTags().stream().noneMatch(tag -> tag.snapshotId() == snapshotId)) {
        table.pinSnapshot(name, table.createPosition(snapshotId));
      }
    } catch (FoldlakeException e) {
      LOGGER.warn("Could not pin snapshot_id={} of table={}", snapshotId, table.getName(), e);
    }
  }
}
