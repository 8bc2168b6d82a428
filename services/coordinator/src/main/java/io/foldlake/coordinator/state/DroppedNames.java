package io.foldlake.coordinator.state;

import io.foldlake.coordinator.TableState;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each table name, an upper bound of the snapshot ids that dropped tables issued under it.
 * Beyond {@code capacity} names, the lowest bound is evicted and applies to every name.
 */
final class DroppedNames {
  /** The stored form. */
  record Image(SortedMap<String, Long> snapshotIds, long evictedSnapshotId) {}

  private final int capacity;
  private final SortedMap<String, Long> snapshotIds = new TreeMap<>();
  private long evictedSnapshotId;

  DroppedNames(int capacity) {
    this.capacity = capacity;
  }

  long getMaxSnapshotId(String tableName) {
    return snapshotIds.getOrDefault(tableName, evictedSnapshotId);
  }

  void recordDrop(TableState table) {
    long snapshotId = Math.max(table.headSnapshotId(), table.maxDroppedSnapshotId());
    if (snapshotId > getMaxSnapshotId(table.tableName())) {
      snapshotIds.put(table.tableName(), snapshotId);
    }
    if (snapshotIds.size() > capacity) {
      var lowest = Collections.min(snapshotIds.entrySet(), Map.Entry.comparingByValue());
      evictedSnapshotId = lowest.getValue();
      snapshotIds.remove(lowest.getKey());
    }
  }

  Image createImage() {
    return new Image(new TreeMap<>(snapshotIds), evictedSnapshotId);
  }

  void restoreImage(Image image) {
    snapshotIds.clear();
    snapshotIds.putAll(image.snapshotIds());
    evictedSnapshotId = image.evictedSnapshotId();
  }
}
