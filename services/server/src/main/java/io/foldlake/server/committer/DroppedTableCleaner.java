package io.foldlake.server.committer;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.server.ServerContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Deletes the objects of dropped tables. Only the first live worker does so. */
final class DroppedTableCleaner {
  /**
   * Objects of a dropped table can still be written for a while, by owners that have not heard of
   * the drop.
   */
  private static final long QUIET_NANOS = Duration.ofMinutes(10).toNanos();

  private final ServerContext context;
  private final Map<String, Long> emptySinceNanos = new HashMap<>();

  DroppedTableCleaner(ServerContext context) {
    this.context = context;
  }

  void deleteDroppedTables() {
    ClusterView view = context.membership().getView();
    List<NodeInfo> workers = view.listLiveNodes(NodeRole.WORKER);
    if (workers.isEmpty() || !workers.getFirst().nodeId().equals(context.getLocalNodeId())) {
      return;
    }
    for (String tableId : context.coordinator().listDroppedTableIds()) {
      var hasObjects = new AtomicBoolean();
      context
          .store()
          .visitPages(
              tableId,
              page -> {
                if (!page.names().isEmpty()) {
                  hasObjects.set(true);
                  context.store().delete(page.names());
                }
              });
      long nowNanos = context.scheduler().getNanoTime();
      if (hasObjects.get() || !view.suspectedNodeIds().isEmpty()) {
        emptySinceNanos.remove(tableId);
      } else if (nowNanos - emptySinceNanos.computeIfAbsent(tableId, _ -> nowNanos)
          >= QUIET_NANOS) {
        context.coordinator().forgetDroppedTable(tableId);
        emptySinceNanos.remove(tableId);
      }
    }
  }
}
