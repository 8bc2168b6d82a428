package io.foldlake.flink.source;

import io.foldlake.flink.ConnectorOptions;
import io.foldlake.flink.ConnectorOptions.ScanMode;
import java.io.Serializable;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.ValidationException;
import org.jspecify.annotations.Nullable;

/** Where a source starts and stops, from the {@code scan.*} options. */
record ScanSettings(
    boolean isBatch,
    ScanMode mode,
    @Nullable Long snapshotId,
    @Nullable String tableId,
    @Nullable Long stopSnapshotId,
    @Nullable String consumer,
    boolean skipsUnchangedUpdates)
    implements Serializable {

  static ScanSettings parseOptions(ReadableConfig options, boolean isBatch) {
    ScanSettings settings =
        new ScanSettings(
            isBatch,
            options.get(ConnectorOptions.SCAN_MODE),
            options.get(ConnectorOptions.SCAN_SNAPSHOT_ID),
            options.get(ConnectorOptions.SCAN_TABLE_ID),
            options.get(ConnectorOptions.SCAN_STOP_SNAPSHOT_ID),
            options.get(ConnectorOptions.SCAN_CONSUMER),
            options.get(ConnectorOptions.SCAN_SKIP_UNCHANGED_UPDATES));
    if (isBatch
        && (settings.mode != ScanMode.SNAPSHOT
            || settings.stopSnapshotId != null
            || settings.consumer != null)) {
      throw new ValidationException(
          "scan.mode, scan.stop-snapshot-id and scan.consumer need execution.runtime-mode=streaming");
    }
    if (settings.mode == ScanMode.CONSUMER
        && (settings.consumer == null || settings.snapshotId != null)) {
      throw new ValidationException(
          "scan.mode=consumer needs scan.consumer, and excludes scan.snapshot-id");
    }
    return settings;
  }

  /**
   * Returns whether the result depends on which snapshot is the latest. That of a streaming scan
   * does not, since the later changes follow it.
   */
  boolean startsAtSubmission() {
    return snapshotId == null && (isBatch || mode == ScanMode.CHANGES);
  }
}
