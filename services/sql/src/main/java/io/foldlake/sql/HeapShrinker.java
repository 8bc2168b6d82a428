package io.foldlake.sql;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Shrinks the heap of the SQL process after queries. The heap counts against the limit of all
 * queries, and only a full collection shrinks it. A collection runs only if the heap has grown
 * since the previous one, or if that one had to retain the data of a query that has ended.
 */
final class HeapShrinker {
  private static final long MAX_IDLE_HEAP_BYTES = 64 << 20;

  private final LongSupplier heapBytes;
  private final Runnable collection;
  private final Set<Long> runningQueryIds = new HashSet<>();

  /** The queries that were running when the heap was last found to have grown. */
  private Set<Long> growthQueryIds = Set.of();

  private long collectedHeapBytes;
  private boolean wasCollectedWhileBusy;

  HeapShrinker(LongSupplier heapBytes, Runnable collection) {
    this.heapBytes = heapBytes;
    this.collection = collection;
  }

  synchronized void startQuery(long queryId) {
    runningQueryIds.add(queryId);
  }

  synchronized void finishQuery(long queryId) {
    runningQueryIds.remove(queryId);
    long currentHeapBytes = heapBytes.getAsLong();
    if (currentHeapBytes <= MAX_IDLE_HEAP_BYTES) {
      collectedHeapBytes = 0;
      return;
    }
    boolean hasGrown = currentHeapBytes > collectedHeapBytes;
    if (hasGrown) {
      // Only growth renews this set, or overlapping queries would each cause the next collection.
      growthQueryIds = Set.copyOf(runningQueryIds);
    }
    if (hasGrown
        || growthQueryIds.contains(queryId)
        || (wasCollectedWhileBusy && runningQueryIds.isEmpty())) {
      collection.run();
      collectedHeapBytes = heapBytes.getAsLong();
      wasCollectedWhileBusy = !runningQueryIds.isEmpty();
    }
  }
}
