package io.foldlake.table.manifest;

import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.ObjectStore;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.SnapshotDelta;
import io.foldlake.table.metadata.TableDefinition;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the manifests of one table, with a bounded cache. Thread-safe; methods block.
 */
public final class SnapshotLog {
  public SnapshotLog(
      String tableId,
      TableDefinition initialDefinition,
      long createdAtMillis,
      ObjectStore store,
      Scheduler scheduler) {}

  /** A snapshot whose manifest is durable, and the least epoch of all objects that it adds. */
  public record WrittenSnapshot(Snapshot snapshot, long minimumEpoch) {}

  /**
   * Loads the snapshot of a manifest, or snapshot 0 for null. Following the head reads one delta
   * per snapshot.
   */
  public Snapshot loadSnapshot(@Nullable String manifestName) {
    throw new UnsupportedOperationException();
  }

  /**
   * Loads a retained or tagged snapshot at or before {@code head}. Throws DATA_UNAVAILABLE if it
   * was deleted.
   */
  public Snapshot loadEarlierSnapshot(Snapshot head, long snapshotId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the changelog files of a snapshot at or before {@code head} and after the changelog
   * floor.
   */
  public List<ChangelogFile> getChangelogFiles(Snapshot head, long snapshotId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the timestamp of a snapshot at or before {@code head} and not below the changelog
   * floor.
   */
  public long getTimestampMillis(Snapshot head, long snapshotId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the latest snapshot id from {@code changelogFloor} on whose timestamp is at most {@code
   * timestampMillis}.
   */
  public OptionalLong findSnapshotAt(Snapshot head, long changelogFloor, long timestampMillis) {
    throw new UnsupportedOperationException();
  }

  /**
   * Writes the manifest of the successor of {@code base}, and a checkpoint when one is due. The
   * result counts only once a head update names it, and several results for one base can exist.
   */
  public WrittenSnapshot writeSnapshot(
      Snapshot base, SnapshotDelta delta, long epoch, long changelogFloor) {
    throw new UnsupportedOperationException();
  }
}
