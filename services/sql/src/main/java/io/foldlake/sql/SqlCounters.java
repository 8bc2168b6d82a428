package io.foldlake.sql;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The cumulative counters of the queries of one node. */
final class SqlCounters {
  final LongAdder startedQueries = new LongAdder();
  final LongAdder finishedQueries = new LongAdder();
  final LongAdder inputRows = new LongAdder();
  final LongAdder lookedUpKeys = new LongAdder();

  Map<String, Long> getValues() {
    return Map.of(
        "sql_started_queries", startedQueries.sum(),
        "sql_finished_queries", finishedQueries.sum(),
        "sql_input_rows", inputRows.sum(),
        "sql_looked_up_keys", lookedUpKeys.sum());
  }
}
