package io.foldlake.monitoring;

import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.TableAudit;
import io.foldlake.server.api.TableService;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Asks the committers of all tables for their disk usage and the objects that the store lacks. */
final class TableAuditSurvey {
  private static final int BATCH_TABLE_COUNT = 32;

  /** After this time, the remaining committers are asked only for what they already know. */
  private static final long REFRESH_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private TableAuditSurvey() {}

  /** Returns the answers by table id. A committer that does not answer counts as finding none. */
  static Map<String, TableAudit> surveyTables(
      Scheduler scheduler, TableService service, List<TableState> tables, boolean isRefreshed) {
    Map<String, TableAudit> answers = new HashMap<>();
    long startNanos = scheduler.getNanoTime();
    for (List<TableState> batch :
        tables.stream().gather(Gatherers.windowFixed(BATCH_TABLE_COUNT)).toList()) {
      long elapsedNanos = scheduler.getNanoTime() - startNanos;
      if (elapsedNanos > TIMEOUT_NANOS) {
        break;
      }
      Map<String, CompletableFuture<TableAudit>> calls = new HashMap<>();
      for (TableState table : batch) {
        calls.put(
            table.tableId(),
            service
                .auditTable(table, isRefreshed && elapsedNanos < REFRESH_TIMEOUT_NANOS)
                .exceptionally(_ -> TableAudit.NONE));
      }
      calls.forEach((tableId, call) -> answers.put(tableId, Futures.join(call)));
    }
    return answers;
  }
}
