package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns buckets to workers. The result is a function of its inputs, so a new committer picks the
 * owners that have warm caches, and the failure of one worker moves only that worker's buckets.
 */
final class OwnerPlacement {
  private OwnerPlacement() {}

  /**
   * Returns the workers that are not draining, in the table's order of preference (rendezvous
   * hashing).
   */
  static List<String> rankWorkers(ClusterView view, String tableId) {
    return view.nodes().values().stream()
        .filter(node -> node.roles().contains(NodeRole.WORKER) && !node.isDraining())
        .map(NodeInfo::nodeId)
        .map(nodeId ->
            Map.entry(
                new SplittableRandom((long) tableId.hashCode() << 32 ^ nodeId.hashCode())
                    .nextLong(),
                nodeId))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Returns the owner of each bucket, preferring a replica of the bucket's files.
   *
   * @param rankedWorkers includes at least one available worker
   */
  static List<String> assignBuckets(
      List<String> rankedWorkers,
      Predicate<String> isAvailable,
      int ownerCount,
      List<List<String>> replicasByBucket) {
    @Nullable String[] owners = new String[replicasByBucket.size()];
    fillOwners(owners, rankedWorkers.stream().limit(ownerCount).toList(), replicasByBucket);
    Arrays.setAll(
        owners, bucket -> isAvailable.test(requireNonNull(owners[bucket])) ? owners[bucket] : null);
    fillOwners(
        owners,
        rankedWorkers.stream().filter(isAvailable).limit(ownerCount).toList(),
        replicasByBucket);
    return Arrays.stream(owners).map(Objects::requireNonNull).toList();
  }

  private static void fillOwners(
      @Nullable String[] owners, List<String> workers, List<List<String>> replicasByBucket) {
    Map<String, Integer> bucketCounts = new LinkedHashMap<>();
    workers.forEach(worker -> bucketCounts.put(worker, 0));
    Arrays.stream(owners)
        .filter(Objects::nonNull)
        .forEach(owner -> bucketCounts.merge(owner, 1, Integer::sum));
    int capacity = Math.ceilDiv(owners.length, workers.size());
    for (boolean isReplicaRequired : List.of(true, false)) {
      for (int bucket = 0; bucket < owners.length; bucket++) {
        if (owners[bucket] == null) {
          Optional<String> owner =
              isReplicaRequired
                  ? replicasByBucket.get(bucket).stream()
                      .filter(replica -> bucketCounts.getOrDefault(replica, capacity) < capacity)
                      .findFirst()
                  : workers.stream()
                      .min(
                          Comparator.comparing(worker -> requireNonNull(bucketCounts.get(worker))));
          owner.ifPresent(worker -> bucketCounts.merge(worker, 1, Integer::sum));
          owners[bucket] = owner.orElse(null);
        }
      }
    }
  }
}
