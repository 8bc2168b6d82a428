package io.foldlake.table.manifest;

import io.foldlake.runtime.LoadingCache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The decoded snapshots of one table. Thread-safe. */
final class CachedSnapshots {
  private static final int MAX_SNAPSHOT_COUNT = 16;

  record Head(String manifestName, LoggedSnapshot snapshot) {}

  /** By the random id of the manifest. */
  final LoadingCache<Long, LoggedSnapshot> byManifestId =
      new LoadingCache<>(MAX_SNAPSHOT_COUNT, _ -> 1);

  /** Reads of earlier snapshots do not displace it. */
  volatile @Nullable Head head;

  /** Drops snapshots until the others fit {@code maxBytes} or one is left. Returns their size. */
  long trimSnapshots(long maxBytes) {
    long sizeBytes = estimateHeapBytes();
    while (sizeBytes > maxBytes && byManifestId.removeOldestValue()) {
      sizeBytes = estimateHeapBytes();
    }
    return sizeBytes;
  }

  /** The latest snapshot of a lineage counts whole, and the others by what it does not share. */
  private long estimateHeapBytes() {
    List<LoggedSnapshot> snapshots = new ArrayList<>(byManifestId.listValues());
    Head current = head;
    if (current != null && !snapshots.contains(current.snapshot())) {
      snapshots.add(current.snapshot());
    }
    snapshots.sort(Comparator.comparingLong(LoggedSnapshot::getSnapshotId).reversed());
    long sizeBytes = 0;
    Set<Object> lineages = new HashSet<>();
    for (LoggedSnapshot snapshot : snapshots) {
      SnapshotFootprint footprint = snapshot.footprint;
      sizeBytes += lineages.add(footprint.lineage()) ? footprint.totalBytes() : 0;
      sizeBytes += footprint.replacedBytes();
    }
    return sizeBytes;
  }
}
