package io.foldlake.server.committer;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the gateways that clients prefer for small commits to a table. They are few, because
 * every owner fetches from each of them for every snapshot, and are the nodes with the most time to
 * spare, because every owner waits for the slowest.
 */
final class CommitGateways {
  private static final int MIN_GATEWAY_COUNT = 8;
  private static final int NODES_PER_GATEWAY = 4;

  private CommitGateways() {}

  /**
   * Returns some of {@code candidates}, or none if they are few. One of {@code current} stays while
   * it is not in the slowest quarter.
   *
   * @param ownerNanos the prepare times of the nodes that own buckets
   */
  static List<String> selectGateways(
      List<String> current, List<String> candidates, Map<String, Long> ownerNanos) {
    if (candidates.size() <= MIN_GATEWAY_COUNT) {
      return List.of();
    }
    int gatewayCount = Math.max(MIN_GATEWAY_COUNT, candidates.size() / NODES_PER_GATEWAY);
    List<String> fastest =
        candidates.stream()
            .sorted(Comparator.comparing(nodeId -> ownerNanos.getOrDefault(nodeId, 0L)))
            .limit(Math.max(gatewayCount, candidates.size() * 3 / 4))
            .toList();
    return Stream.concat(current.stream().filter(fastest::contains), fastest.stream())
        .distinct()
        .limit(gatewayCount)
        .toList();
  }
}
