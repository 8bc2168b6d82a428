package io.foldlake.server;

import io.foldlake.cluster.Membership;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.rpc.RpcException;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;
import io.foldlake.store.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The services of one node that the table server runs on. */
public record ServerContext(
    Scheduler scheduler,
    Transport transport,
    Membership membership,
    Coordinator coordinator,
    ObjectStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(ServerContext.class);

  public String getLocalNodeId() {
    return membership.getLocalNode().nodeId();
  }

  /**
   * Calls a node by id. The future fails with {@link RpcException} if the view does not have the
   * node.
   */
  public <Q, R> CompletableFuture<R> callNode(
      String nodeId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    NodeInfo node =
        nodeId.equals(getLocalNodeId())
            ? membership.getLocalNode()
            : membership.getView().nodes().get(nodeId);
    return node == null
        ? CompletableFuture.failedFuture(new RpcException("unknown node=" + nodeId, null))
        : transport.call(node.address(), method, request, timeout);
  }

  /** Returns whether the coordinator misses the heartbeats of another node. */
  public boolean isSuspected(String nodeId) {
    return !nodeId.equals(getLocalNodeId())
        && membership.getView().suspectedNodeIds().contains(nodeId);
  }

  /** A recovery then knows the floors, and the consumer positions that allowed them. */
  public void tryCopyCatalog(@Nullable String tableId) {
    try {
      coordinator.copyCatalog(tableId);
    } catch (FoldlakeException e) {
      // Expiry and reads must continue on a full disk.
      LOG.info("cannot store the floors of tableId={}: {}", tableId, e.getMessage());
    }
  }
}
