package io.foldlake.server.api;

import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.PinSummary;

/** The pins that keep the snapshots which Iceberg clients have loaded. */
public final class IcebergPins {
  private IcebergPins() {}

  public static String formatPinId(long snapshotId) {
    return "iceberg-" + snapshotId;
  }

  /** Deletes them up to the earliest pin of another kind, which keeps all later snapshots. */
  public static void releasePins(Coordinator coordinator, String tableId) {
    long releasedSnapshotId = -1;
    while (true) {
      PinSummary earliest = coordinator.getCatalog(tableId).pins().get(tableId);
      if (earliest == null || earliest.snapshotId() <= releasedSnapshotId) {
        return;
      }
      releasedSnapshotId = earliest.snapshotId();
      coordinator.deletePin(tableId, formatPinId(releasedSnapshotId));
    }
  }
}
