package io.foldlake.server;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.api.RowExpiry;
import io.foldlake.server.api.TableService;
import io.foldlake.server.committer.CommitterChoice;
import io.foldlake.table.metadata.RowTtl;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the {@link RowExpiry} of the tables that this worker commits, or would commit. It learns
 * of a TTL when a committer loads the head, for which an idle table gets a term in each interval.
 */
final class RowExpirySchedule {
  private static final Logger LOG = LoggerFactory.getLogger(RowExpirySchedule.class);
  private static final int MAX_RUNNING_COUNT = 4;

  private final ServerContext context;
  private final TableRegistry registry;
  private final TableService tables;
  private final ServerCounters counters;
  private final Map<String, Pass> passesByTableId = new HashMap<>();

  private record Pass(long startMillis, CompletableFuture<?> completion) {}

  RowExpirySchedule(
      ServerContext context, TableRegistry registry, TableService tables, ServerCounters counters) {
    this.context = context;
    this.registry = registry;
    this.tables = tables;
    this.counters = counters;
  }

  /** Starts the passes that have been due longest. Does not block. One task at a time calls it. */
  void startDuePasses() {
    ClusterView view = context.membership().getView();
    passesByTableId.keySet().retainAll(view.tables().keySet());
    long runningCount =
        passesByTableId.values().stream().filter(pass -> !pass.completion().isDone()).count();
    List<String> tableIds =
        registry.listTables().stream()
            .filter(table -> isDue(view, table))
            .map(LocalTable::tableId)
            .sorted(
                Comparator.comparing(
                    passesByTableId::get,
                    Comparator.nullsFirst(Comparator.comparingLong(Pass::startMillis))))
            .limit(MAX_RUNNING_COUNT - runningCount)
            .toList();
    for (String tableId : tableIds) {
      passesByTableId.put(
          tableId, new Pass(context.membership().getClusterTimeMillis(), startPass(tableId)));
    }
  }

  private boolean isDue(ClusterView view, LocalTable table) {
    RowTtl ttl = table.snapshotLog().findRowTtl();
    TableAssignment assignment = view.tables().get(table.tableId());
    if (ttl == null
        || assignment == null
        || !context
            .getLocalNodeId()
            .equals(
                CommitterChoice.findNode(view, table.tableId(), assignment.committerNodeId()))) {
      return false;
    }
    Pass last = passesByTableId.get(table.tableId());
    return last == null
        || last.completion().isCompletedExceptionally()
        || (last.completion().isDone()
            && context.membership().getClusterTimeMillis() - last.startMillis()
                >= ttl.getPassIntervalMillis());
  }

  private CompletableFuture<?> startPass(String tableId) {
    return CompletableFuture.runAsync(
            () ->
                RowExpiry.expireRows(
                    tables.openTable(context.coordinator().getTable(tableId)),
                    counters::recordExpiredRows),
            context.scheduler().getExecutor(WorkClass.BACKGROUND))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            LOG.info(
                "the row expiry of tableId={} will run again: {}", tableId, failure.getMessage());
          }
        });
  }
}
