package io.foldlake.table;

import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.PositionStore;
import io.foldlake.table.read.BucketVerifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** Verifies buckets within one reservation, with caches that they share with no other work. */
final class TableVerification {
  private static final int PARALLEL_BUCKET_COUNT = 4;
  private static final long MIN_CACHE_BYTES = 4 << 20;

  private TableVerification() {}

  /**
   * Reads buckets from the store, bypassing the node's caches, and returns a description of each
   * violation: unsorted or misplaced keys, two live rows of a key, a wrong live row count, or a
   * merge by key that differs from the scan. Throws BACKPRESSURE before it reads.
   */
  static List<String> verifyBuckets(
      SliceStore nodeStore,
      TableDefinition definition,
      List<BucketState> buckets,
      int maxViolationCount) {
    long sliceBytes = nodeStore.getLimits().sliceBytes();
    long cacheBytes = Math.max(sliceBytes / 2, MIN_CACHE_BYTES);
    // Adjacent buckets share their unflushed files, which then need one conversion.
    long convertedBytes =
        Math.min(
            2 * sliceBytes,
            buckets.stream().mapToLong(TableVerification::estimateConvertedBytes).max().orElse(0));
    long bucketBytes = BucketVerifier.estimatePeakBytes(definition.schema(), buckets);
    List<Runnable> releases = new ArrayList<>();
    try {
      releases.add(HeapGuard.reserveReadMemory(cacheBytes + convertedBytes + bucketBytes));
      for (Runnable release;
          releases.size() < Math.min(PARALLEL_BUCKET_COUNT, buckets.size())
              && (release = HeapGuard.tryReserveSpareReadMemory(bucketBytes)) != null; ) {
        releases.add(release);
      }
      var memory = new TableMemory(cacheBytes);
      memory.getSliceCaches().convertedFiles().setCapacityBytes(cacheBytes / 32 + convertedBytes);
      SliceStore store = nodeStore.withCaches(memory.getSliceCaches());
      var positions = new PositionStore(store.getObjects(), memory.getPositionCache());
      return buckets.stream()
          .gather(Gatherers.windowFixed(releases.size()))
          .flatMap(group -> verifyConcurrently(store, positions, definition, group).stream())
          .limit(maxViolationCount)
          .toList();
    } finally {
      releases.forEach(Runnable::run);
    }
  }

  /** Returns when all tasks have ended, even if one fails, since they use the reservation. */
  private static List<String> verifyConcurrently(
      SliceStore store,
      PositionStore positions,
      TableDefinition definition,
      List<BucketState> buckets) {
    List<List<String>> violations = new ArrayList<>(Collections.nCopies(buckets.size(), List.of()));
    ParallelLoop.runIterations(
        store.getScheduler(),
        buckets.size(),
        index ->
            violations.set(
                index,
                BucketVerifier.verifyBucket(store, positions, definition, buckets.get(index))));
    return violations.stream().flatMap(List::stream).toList();
  }

  private static long estimateConvertedBytes(BucketState bucket) {
    Map<ObjectRef, Long> bytesByFile = new HashMap<>();
    bucket.runs().stream()
        .flatMap(run -> run.slices().stream())
        .filter(slice -> slice.file().isChangelog())
        .forEach(slice -> bytesByFile.put(slice.file(), slice.estimateFileBytes()));
    return bytesByFile.values().stream().mapToLong(Long::longValue).sum();
  }
}
