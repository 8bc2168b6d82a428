package io.foldlake.server.api;

import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.PinSummary;

/** The pins that keep the snapshots which Iceberg clients have loaded. */
public final class IcebergPins {
  private IcebergPins() {}

  public static String formatPinId(long snapshotId) {
    return PinSummary.ICEBERG_PIN_PREFIX + snapshotId;
  }

  public static void releasePins(Coordinator coordinator, String tableId) {
    long releasedSnapshotId = -1;
    while (true) {
      PinSummary pins = coordinator.getCatalog(tableId).pins().get(tableId);
      Long earliestId = pins == null ? null : pins.icebergSnapshotId();
      if (earliestId == null || earliestId <= releasedSnapshotId) {
        return;
      }
      releasedSnapshotId = earliestId;
      coordinator.deletePin(tableId, formatPinId(releasedSnapshotId));
    }
  }
}
