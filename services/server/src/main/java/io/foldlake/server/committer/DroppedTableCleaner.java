package io.foldlake.server.committer;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.coordinator.Catalog;
import io.foldlake.server.ServerContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Deletes the objects of dropped tables. Only the first live worker does so. */
final class DroppedTableCleaner {
  /**
   * Objects of a dropped table can still be written for a while, by owners that have not heard of
   * the drop.
   */
  private static final long QUIET_NANOS = Duration.ofMinutes(10).toNanos();

  private static final long SWEEP_INTERVAL_NANOS = Duration.ofMinutes(5).toNanos();

  private final ServerContext context;
  private final Map<String, Long> emptySinceNanos = new HashMap<>();
  private long latestSweepNanos;

  DroppedTableCleaner(ServerContext context) {
    this.context = context;
    latestSweepNanos = context.scheduler().getNanoTime();
  }

  void deleteDroppedTables() {
    ClusterView view = context.membership().getView();
    List<NodeInfo> workers = view.listLiveNodes(NodeRole.WORKER);
    if (workers.isEmpty() || !workers.getFirst().nodeId().equals(context.getLocalNodeId())) {
      return;
    }
    for (String tableId : context.coordinator().listDroppedTableIds()) {
      boolean hasObjects = deleteObjects(tableId);
      long nowNanos = context.scheduler().getNanoTime();
      if (hasObjects || !view.suspectedNodeIds().isEmpty()) {
        emptySinceNanos.remove(tableId);
      } else if (nowNanos - emptySinceNanos.computeIfAbsent(tableId, _ -> nowNanos)
          >= QUIET_NANOS) {
        context.coordinator().forgetDroppedTable(tableId);
        emptySinceNanos.remove(tableId);
      }
    }
    if (context.scheduler().getNanoTime() - latestSweepNanos >= SWEEP_INTERVAL_NANOS) {
      deleteRetiredTables();
      latestSweepNanos = context.scheduler().getNanoTime();
    }
  }

  /**
   * A removed node or an old disk can return with the objects of a forgotten table. A namespace
   * that the catalog merely lacks is kept, since it can await a recovery.
   */
  private void deleteRetiredTables() {
    Set<String> namespaces = new HashSet<>(context.store().listNodeNamespaces());
    Catalog catalog = context.coordinator().getCatalog(null);
    // A recovery imports retired ids, also one that a table of the new cluster has.
    catalog.tables().forEach(table -> namespaces.remove(table.tableId()));
    catalog.droppedNames().retiredTableIds().stream()
        .filter(namespaces::contains)
        .forEach(this::deleteObjects);
  }

  /** Returns whether the table had any. */
  private boolean deleteObjects(String tableId) {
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
    return hasObjects.get();
  }
}
