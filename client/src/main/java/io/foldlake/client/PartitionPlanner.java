package io.foldlake.client;

import io.foldlake.client.ChangelogPartition.Assignment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Divides the changelog files of a reader among the gateways of the nodes that write them. */
final class PartitionPlanner {
  private PartitionPlanner() {}

  /**
   * Returns assignments that include every bucket once. Any gateway gets the files of the owners
   * that the client cannot reach, and those of the owners without {@code selectedBuckets} go with
   * another partition.
   */
  static List<Assignment> planPartitions(
      BucketLocator.Locations locations,
      @Nullable List<Integer> selectedBuckets,
      Function<String, @Nullable Gateway> findGateway) {
    List<String> owners = locations.changelogNodes();
    Set<Integer> selected = selectedBuckets == null ? null : new HashSet<>(selectedBuckets);
    Map<String, Optional<Gateway>> gateways = new LinkedHashMap<>();
    for (int bucket = 0; bucket < owners.size(); bucket++) {
      if (selected == null || selected.contains(bucket)) {
        gateways.computeIfAbsent(
            owners.get(bucket), nodeId -> Optional.ofNullable(findGateway.apply(nodeId)));
      }
    }
    if (gateways.values().stream().allMatch(Optional::isEmpty)) {
      return List.of(Assignment.ALL_FILES);
    }
    Optional<Gateway> first = gateways.values().iterator().next();
    Map<Optional<Gateway>, List<Integer>> groups = new LinkedHashMap<>();
    for (int bucket = 0; bucket < owners.size(); bucket++) {
      groups
          .computeIfAbsent(
              gateways.getOrDefault(owners.get(bucket), first), unused -> new ArrayList<>())
          .add(bucket);
    }
    return groups.entrySet().stream()
        .map(group -> new Assignment(group.getKey().orElse(null), group.getValue()))
        .toList();
  }
}
