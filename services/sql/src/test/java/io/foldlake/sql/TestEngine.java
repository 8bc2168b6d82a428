package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** An engine without tables, whose query has two threads and the memory of a node with 2 GiB. */
final class TestEngine implements AutoCloseable {
  private final SystemScheduler scheduler = new SystemScheduler();
  private final SqlEngine engine;

  TestEngine(Path spillDirectory) {
    var budget = new SqlLimits.Budget(88 << 20, 256 << 20, 2);
    engine =
        new SqlEngine(
            null,
            scheduler,
            new SqlLimits(
                budget,
                spillDirectory,
                1,
                1,
                Duration.ofMinutes(1),
                ProcessMemory.UNLIMITED,
                () -> 1L << 40));
  }

  /** Returns the first column of the result. */
  List<String> readValues(String sql, QueryParameter... parameters) {
    return readRows(sql, parameters).stream().map(List::getFirst).toList();
  }

  List<List<String>> readRows(String sql, QueryParameter... parameters) {
    var sink = new CollectingSink();
    Futures.join(engine.executeQuery(null, QueryCaller.ROOT, sql, List.of(parameters), sink));
    return sink.rows;
  }

  void assertRefused(String sql, String expectedMessage, QueryParameter... parameters) {
    assertThatThrownBy(() -> readValues(sql, parameters), "%.400s", sql)
        .hasMessageContainingAll("INVALID_ARGUMENT", expectedMessage);
  }

  @Override
  public void close() {
    engine.close();
    scheduler.close();
  }
}
