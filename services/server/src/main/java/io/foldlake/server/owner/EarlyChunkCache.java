package io.foldlake.server.owner;

import io.foldlake.runtime.Scheduler;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.prepare.EarlyChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The chunks of large commits that this owner has prepared early. It is only a cache: a request
 * prepares again whatever it does not find. Thread-safe.
 */
final class EarlyChunkCache {
  /** A committer that stops or gives a commit up does not tell the owners. */
  private static final Duration ENTRY_TIMEOUT = Duration.ofMinutes(2);

  private final Scheduler scheduler;
  private final Map<Long, List<Part>> partsByPreparation = new HashMap<>();

  /** All rows of a commit in {@code buckets}, resolved against {@code snapshotId}. */
  record Part(BitSet buckets, long snapshotId, List<EarlyChunk> chunks) {}

  EarlyChunkCache(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Removes and returns the parts, with disjoint buckets, that lie within {@code buckets} and are
   * not newer than {@code snapshotId}.
   */
  synchronized List<Part> takeParts(long preparationId, BitSet buckets, long snapshotId) {
    BitSet otherBuckets = (BitSet) buckets.clone();
    otherBuckets.flip(0, TableDefinition.MAX_BUCKET_COUNT);
    List<Part> parts = new ArrayList<>();
    for (Part part : partsByPreparation.getOrDefault(preparationId, List.of())) {
      if (part.snapshotId() <= snapshotId && !part.buckets().intersects(otherBuckets)) {
        parts.add(part);
        otherBuckets.or(part.buckets());
      }
    }
    removeParts(preparationId, parts::contains);
    return parts;
  }

  void addPart(long preparationId, Part part) {
    synchronized (this) {
      partsByPreparation.computeIfAbsent(preparationId, _ -> new ArrayList<>()).add(part);
    }
    // The timer must not keep the chunks alive.
    long snapshotId = part.snapshotId();
    scheduler.schedule(
        ENTRY_TIMEOUT,
        () -> removeParts(preparationId, cached -> cached.snapshotId() == snapshotId));
  }

  private synchronized void removeParts(long preparationId, Predicate<Part> condition) {
    List<Part> parts = partsByPreparation.get(preparationId);
    if (parts != null && parts.removeIf(condition) && parts.isEmpty()) {
      partsByPreparation.remove(preparationId);
    }
  }
}
