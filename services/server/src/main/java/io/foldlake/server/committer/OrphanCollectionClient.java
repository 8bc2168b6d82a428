package io.foldlake.server.committer;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.Membership;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.rpc.RpcException;
import io.foldlake.rpc.Transport;
import io.foldlake.server.protocol.CommitterProtocol;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Lets a storage node ask a table's committer for an orphan collection. */
public record OrphanCollectionClient(Transport transport, Membership membership) {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  /** Completes at once if the view has no table with {@code tableId}. Does not block. */
  public CompletableFuture<?> collectOrphans(String tableId) {
    ClusterView view = membership.getView();
    TableAssignment table = view.tables().get(tableId);
    if (table == null) {
      return CompletableFuture.completedFuture(null);
    }
    String nodeId = CommitterChoice.findNode(view, tableId, table.committerNodeId());
    return nodeId == null
        ? CompletableFuture.failedFuture(new RpcException("no worker is alive", null))
        : transport.call(
            Objects.requireNonNull(view.nodes().get(nodeId)).address(),
            CommitterProtocol.COLLECT_ORPHANS,
            new CommitterProtocol.CollectionRequest(tableId, membership.getLocalNode().nodeId()),
            CALL_TIMEOUT);
  }
}
