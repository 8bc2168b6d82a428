package io.foldlake.benchmarks.faults;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.NodeStatistics;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The roles of the nodes in the traffic of one table.
 *
 * @param commitCounts by node id, the commits that it acknowledged as a gateway during the sample
 */
public record NodeRoles(
    String leader, String committer, List<String> bucketOwners, Map<String, Long> commitCounts) {
  public static NodeRoles readRoles(FoldlakeClient client, Table table, Duration sampleDuration)
      throws InterruptedException {
    Map<String, Long> startCounts = readCommitCounts(client);
    Thread.sleep(sampleDuration);
    Map<String, Long> commitCounts = readCommitCounts(client);
    commitCounts.replaceAll((nodeId, count) -> count - startCounts.getOrDefault(nodeId, 0L));
    TableDescription description = table.describeTable();
    return new NodeRoles(
        requireNonNull(client.describeCluster().leader()),
        requireNonNull(description.committer()),
        description.bucketOwners(),
        commitCounts);
  }

  private static Map<String, Long> readCommitCounts(FoldlakeClient client) {
    Map<String, Long> counts = new TreeMap<>();
    for (NodeStatistics node : client.describeNodes()) {
      counts.put(node.id(), node.counters().getOrDefault("acknowledged_commits", 0L));
    }
    return counts;
  }

  /** Returns a node with {@code role}, and with as few other roles as possible. */
  public String selectNode(Fault.Role role) {
    Comparator<String> byCentralRoles =
        Comparator.<String, Boolean>comparing(committer::equals).thenComparing(leader::equals);
    return switch (role) {
      case LEADER -> leader;
      case COMMITTER -> committer;
      case OWNER ->
          Collections.min(bucketOwners, byCentralRoles.thenComparingLong(this::getCommitCount));
      case GATEWAY ->
          Collections.min(
              commitCounts.keySet(),
              Comparator.comparing((String nodeId) -> getCommitCount(nodeId) == 0)
                  .thenComparing(byCentralRoles)
                  .thenComparingLong(nodeId -> -getCommitCount(nodeId)));
    };
  }

  public String describeNode(String nodeId) {
    return "%s leader=%b committer=%b owner=%b gateway=%b"
        .formatted(
            nodeId,
            nodeId.equals(leader),
            nodeId.equals(committer),
            bucketOwners.contains(nodeId),
            getCommitCount(nodeId) > 0);
  }

  private long getCommitCount(String nodeId) {
    return commitCounts.getOrDefault(nodeId, 0L);
  }
}
