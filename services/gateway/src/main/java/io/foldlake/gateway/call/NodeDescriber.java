package io.foldlake.gateway.call;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/** What a gateway reports about node processes. Descriptions are maps that serialize to JSON. */
public interface NodeDescriber {
  Map<String, Object> describeLocalNode();

  /** Returns a description of every reachable node. Can block. */
  List<Map<String, Object>> describeAllNodes();

  /** Returns the problems of the cluster and the consumers that the caller may see. Can block. */
  Object diagnoseCluster();

  /** Returns whether this node has recently reached the coordinator. Does not block. */
  default boolean isConnected() {
    return true;
  }

  /** Returns the id of this node. Does not block. */
  default String getLocalNodeId() {
    return "";
  }

  /**
   * Returns whether clients should wait for this gateway. A node that reaches the coordinator can
   * still be suspected, as when it reaches no other node. Does not block.
   */
  default boolean canServeClients() {
    return isConnected() && !getSuspectedNodeIds().contains(getLocalNodeId());
  }

  /** Returns the ids of the nodes whose heartbeats the coordinator misses. Does not block. */
  default Collection<String> getSuspectedNodeIds() {
    return List.of();
  }
}
