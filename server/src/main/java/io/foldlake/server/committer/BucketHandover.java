package io.foldlake.server.committer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Paces the moves of buckets whose owner still works. A new owner starts with empty caches, and
 * every snapshot waits for it. See journal/bucket-placement.md.
 */
final class BucketHandover {
  /** A smaller bucket moves at once. */
  private static final long MIN_PACED_BYTES = 1 << 20;

  /** A worker takes 32 MB of buckets a second. */
  private static final long NANOS_PER_BYTE = 31;

  private static final long BURST_NANOS = Duration.ofMillis(500).toNanos();

  private final Map<String, Long> nextMoveNanos = new HashMap<>();

  /** The owner that each bucket lost by a failure, and that may still have its caches. */
  private final Map<Integer, String> failedOwners = new HashMap<>();

  /**
   * The state of a table's buckets.
   *
   * @param areReplicasSettled false while the file service moves copies, when a replica may lack
   *     files
   */
  record Buckets(long[] sizeBytes, List<List<String>> replicas, boolean areReplicasSettled) {}

  /** Returns {@code currentOwners} with those moves towards {@code targetOwners} that are due. */
  List<String> moveBuckets(
      List<String> currentOwners,
      List<String> targetOwners,
      Buckets buckets,
      Predicate<String> isAvailable,
      long nowNanos) {
    if (currentOwners.isEmpty()) {
      return targetOwners;
    }
    List<String> owners = new ArrayList<>(currentOwners);
    Map<String, Integer> bucketCounts = new HashMap<>();
    owners.forEach(owner -> bucketCounts.merge(owner, 1, Integer::sum));
    for (int bucket = 0; bucket < owners.size(); bucket++) {
      String owner = owners.get(bucket);
      String target = targetOwners.get(bucket);
      if (owner.equals(target)) {
        continue;
      }
      long sizeBytes = buckets.sizeBytes()[bucket];
      if (!isAvailable.test(owner)) {
        failedOwners.putIfAbsent(bucket, owner);
      } else if (sizeBytes < MIN_PACED_BYTES || target.equals(failedOwners.get(bucket))) {
        failedOwners.remove(bucket);
      } else {
        List<String> replicas = buckets.replicas().get(bucket);
        boolean isUseful =
            bucketCounts.getOrDefault(owner, 0) > bucketCounts.getOrDefault(target, 0) + 1
                || (replicas.contains(target) && !replicas.contains(owner));
        if (!isUseful
            || !buckets.areReplicasSettled()
            || !reserveMove(target, sizeBytes, nowNanos)) {
          continue;
        }
        failedOwners.remove(bucket);
      }
      owners.set(bucket, target);
      bucketCounts.merge(owner, -1, Integer::sum);
      bucketCounts.merge(target, 1, Integer::sum);
    }
    return List.copyOf(owners);
  }

  private boolean reserveMove(String worker, long sizeBytes, long nowNanos) {
    long waitNanos =
        Math.max(
            -BURST_NANOS, nextMoveNanos.getOrDefault(worker, nowNanos - BURST_NANOS) - nowNanos);
    if (waitNanos > 0) {
      return false;
    }
    nextMoveNanos.put(worker, nowNanos + waitNanos + sizeBytes * NANOS_PER_BYTE);
    return true;
  }
}
