package io.foldlake.server.access;

import io.foldlake.coordinator.PinKind;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.ServerContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the snapshots of one table that reads on this gateway have open. Thread-safe. */
final class OpenSnapshots {
  private record SharedPin(SnapshotPins pin, int readerCount) {}

  private final ServerContext context;
  private final String tableId;
  private final SnapshotPins floorPin;
  private final Map<Long, SharedPin> singlePins = new ConcurrentHashMap<>();

  OpenSnapshots(ServerContext context, String tableId) {
    this.context = context;
    this.tableId = tableId;
    floorPin = new SnapshotPins(context, tableId, PinKind.READ);
  }

  /** Keeps the snapshot until the result is run. Blocks, and throws SNAPSHOT_EXPIRED. */
  Runnable pinSnapshot(TableState state, long snapshotId) {
    if (snapshotId >= state.snapshotFloor() && !state.isSnapshotKept(snapshotId)) {
      floorPin.pinSnapshot(snapshotId);
      return () -> floorPin.unpinSnapshot(snapshotId);
    }
    // The floor can pass a tagged snapshot, and a long read of it must not hold all later ones.
    SnapshotPins pin =
        singlePins
            .compute(
                snapshotId,
                (_, shared) ->
                    shared == null
                        ? new SharedPin(
                            new SnapshotPins(context, tableId, PinKind.SINGLE_SNAPSHOT), 1)
                        : new SharedPin(shared.pin(), shared.readerCount() + 1))
            .pin();
    try {
      pin.pinSnapshot(snapshotId);
    } catch (RuntimeException e) {
      removeReader(snapshotId);
      throw e;
    }
    return () -> {
      pin.unpinSnapshot(snapshotId);
      removeReader(snapshotId);
    };
  }

  /** Returns whether a running read on this gateway keeps the snapshot, whatever the floor. */
  boolean isSnapshotKept(TableState state, long snapshotId) {
    return singlePins.containsKey(snapshotId) && state.pinnedSnapshotIds().contains(snapshotId);
  }

  private void removeReader(long snapshotId) {
    singlePins.computeIfPresent(
        snapshotId,
        (_, shared) ->
            shared.readerCount() == 1
                ? null
                : new SharedPin(shared.pin(), shared.readerCount() - 1));
  }
}
