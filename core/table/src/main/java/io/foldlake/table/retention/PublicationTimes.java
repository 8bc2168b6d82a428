package io.foldlake.table.retention;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Cluster times by which some snapshots of one table had been published. A snapshot's own timestamp
 * is no such bound, since it is fixed before the manifest and the head update. A missing entry only
 * delays the expiry of one snapshot. Thread-safe.
 */
public final class PublicationTimes {
  private static final int MAX_ENTRY_COUNT = 16;

  private final NavigableMap<Long, Long> millisBySnapshotId = new TreeMap<>();

  /** Records that {@code snapshotId} was published at or before {@code timeMillis}. */
  public synchronized void recordPublication(long snapshotId, long timeMillis) {
    millisBySnapshotId.merge(snapshotId, timeMillis, Math::min);
    if (millisBySnapshotId.size() > MAX_ENTRY_COUNT) {
      // Evicts the entry that the next one replaces with the least delay.
      millisBySnapshotId.headMap(millisBySnapshotId.lastKey()).keySet().stream()
          .min(Comparator.comparingLong(id -> getBoundMillis(id + 1) - getBoundMillis(id)))
          .ifPresent(millisBySnapshotId::remove);
    }
  }

  /** Removes the entries before {@code snapshotId}. */
  public synchronized void removeEntriesBefore(long snapshotId) {
    millisBySnapshotId.headMap(snapshotId).clear();
  }

  /** Returns a time by which {@code snapshotId} was published, or {@code Long.MAX_VALUE}. */
  synchronized long getBoundMillis(long snapshotId) {
    Map.Entry<Long, Long> entry = millisBySnapshotId.ceilingEntry(snapshotId);
    return entry == null ? Long.MAX_VALUE : entry.getValue();
  }
}
