package io.foldlake.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The registration of one node.
 *
 * @param address the node-to-node address, {@code host:port}
 * @param endpoint the Arrow Flight URI of a gateway
 * @param isDraining whether an operator asked to move data and work off the node. In the view of a
 *     {@link Membership}, it is also set for a node that is stopping, whose data stays
 */
public record NodeInfo(
    String nodeId,
    String address,
    @Nullable String endpoint,
    List<NodeRole> roles,
    String failureDomain,
    boolean isDraining) {

  public NodeInfo markDraining() {
    return new NodeInfo(nodeId, address, endpoint, roles, failureDomain, true);
  }
}
