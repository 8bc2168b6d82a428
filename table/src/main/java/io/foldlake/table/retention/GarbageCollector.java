package io.foldlake.table.retention;

import io.foldlake.storage.ObjectStore;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.Snapshot;
import java.util.List;

/**
 * Deletes the objects of one table that no reader can be given. The caller raises floors first, and
 * calls from one task.
 */
public final class GarbageCollector {
  public GarbageCollector(String tableId, SnapshotLog snapshotLog, ObjectStore store) {}

  /** The head, durable floors and tagged snapshots, all from one linearizable read. */
  public record Retention(
      Snapshot head, long snapshotFloor, long changelogFloor, List<Long> taggedSnapshotIds) {}

  /** The floors that the table's options allow, as arguments of the coordinator's floor update. */
  public record FloorTargets(
      long snapshotFloor, long changelogFloor, long minimumConsumerSnapshotId) {}

  public FloorTargets computeFloorTargets(Retention retention, long nowMillis) {
    throw new UnsupportedOperationException();
  }

  /**
   * Deletes what left the live set when the floors rose from those of {@code previous} to those of
   * {@code current}, in time proportional to the snapshots that expired. What an interrupted call
   * leaves is an orphan.
   */
  public void deleteExpiredObjects(Retention previous, Retention current) {
    throw new UnsupportedOperationException();
  }

  /**
   * Deletes unreferenced objects of epochs below {@code orphanFloor}, which was durable when {@code
   * retention} was read.
   */
  public int collectOrphans(Retention retention, long orphanFloor) {
    throw new UnsupportedOperationException();
  }
}
