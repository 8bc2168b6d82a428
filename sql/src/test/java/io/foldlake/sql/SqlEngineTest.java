package io.foldlake.sql;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The guards and limits, on statements that read no table. */
@Timeout(120)
class SqlEngineTest {
  private static final String ENDLESS_QUERY =
      "SELECT sum(hash(range)) FROM range(1000000000000000)";
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  private final SystemScheduler scheduler = new SystemScheduler();

  /** Collects the first column. */
  private static final class CollectingSink implements ResultSink {
    final List<String> values = new ArrayList<>();
    final CompletableFuture<Schema> schema = new CompletableFuture<>();
    CompletableFuture<?> readiness = CompletableFuture.completedFuture(null);

    @Override
    public void sendSchema(Schema resultSchema) {
      schema.complete(resultSchema);
    }

    @Override
    public CompletableFuture<?> sendBatch(VectorSchemaRoot batch) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        values.add(String.valueOf(batch.getVector(0).getObject(row)));
      }
      return readiness;
    }
  }

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  private SqlEngine createEngine(Duration timeout) {
    return new SqlEngine(
        null, scheduler, new SqlLimits(64 << 20, 2, 1, 1, timeout, ProcessMemory.UNLIMITED));
  }

  private static List<String> runQuery(SqlEngine engine, String sql, QueryParameter... parameters) {
    var sink = new CollectingSink();
    Futures.join(engine.executeQuery(null, sql, List.of(parameters), sink));
    return sink.values;
  }

  @Test
  void refusesFilesNetworkAndSettings(@TempDir Path directory) throws IOException {
    Path input = Files.writeString(directory.resolve("input.csv"), "value\n1\n");
    Path output = directory.resolve("output.csv");
    try (SqlEngine engine = createEngine(LONG_TIMEOUT);
        var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url = "http://127.0.0.1:" + listener.getLocalPort();
      assertThat(runQuery(engine, "SELECT 1")).containsExactly("1");
      for (String sql :
          List.of(
              "FROM read_csv('" + input + "')",
              "FROM '" + input + "'",
              "FROM system.main.\"READ_TEXT\"('" + input + "')",
              "SELECT (SELECT count(*) FROM glob('" + directory + "/*'))",
              "DESCRIBE FROM read_csv('" + input + "')",
              "FROM '" + url + "/rows.parquet'",
              "COPY (SELECT 1) TO '" + output + "'",
              "EXPLAIN ANALYZE COPY (SELECT 1) TO '" + output + "'",
              "ATTACH '" + output + "'",
              "INSTALL httpfs FROM '" + url + "'",
              "SET threads = 1",
              "SELECT 1; SET threads = 1",
              "SELECT 1; SELECT 2",
              "CREATE TABLE shared AS SELECT 1",
              "EXPLAIN ANALYZE CREATE TABLE shared AS SELECT 1",
              "FROM enable_logging()",
              "FROM query('FROM enable_logging()')",
              "PRAGMA enable_profiling",
              "",
              "SELECT " + "(".repeat(100))) {
        assertThatThrownBy(() -> runQuery(engine, sql), "%.80s", sql)
            .hasMessageStartingWith("INVALID_ARGUMENT");
      }
      assertThat(
              runQuery(
                  engine,
                  "SELECT concat_ws(',', current_setting('threads'), current_setting('enable_external_access'), current_setting('lock_configuration'))"))
          .containsExactly("2,false,true");
      assertThatThrownBy(() -> runQuery(engine, "SELECT " + "(".repeat(100_000)))
          .hasMessageContaining("bracket_depth=100000");
      assertThat(output).doesNotExist();
      listener.setSoTimeout(1);
      assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void passesParametersAsValues() {
    try (SqlEngine engine = createEngine(LONG_TIMEOUT)) {
      assertThat(
              runQuery(
                  engine,
                  "SELECT $2 || $1",
                  new QueryParameter("VARCHAR", "'; --"),
                  new QueryParameter("BIGINT", "7")))
          .containsExactly("7'; --");
      assertThat(runQuery(engine, "SELECT coalesce(?, 3)", QueryParameter.UNTYPED_NULL))
          .containsExactly("3");
      assertThatThrownBy(() -> runQuery(engine, "SELECT ?"))
          .hasMessageContaining("parameter_count=1");
      assertThat(
              Futures.join(
                      engine.describeQuery(null, "SELECT ? FROM range(9) WHERE range = ?", null))
                  .parameterSchema()
                  .getFields())
          .hasSize(2);
    }
  }

  @Test
  void refusesQueryAboveMemoryLimitAndRunsTheNext() {
    try (SqlEngine engine = createEngine(LONG_TIMEOUT)) {
      assertThatThrownBy(
              () -> runQuery(engine, "SELECT count(DISTINCT range) FROM range(1000000000)"))
          .hasMessageStartingWith("LIMIT_EXCEEDED");
      assertThat(runQuery(engine, "SELECT count(*) FROM range(5)")).containsExactly("5");
    }
  }

  @Test
  void refusesFunctionCallsWithOversizedResults() {
    try (SqlEngine engine = createEngine(LONG_TIMEOUT)) {
      for (String call :
          List.of(
              "repeat('x', 600000000)",
              "REPEAT([1], 100000 + range)",
              "('x').repeat(100000)",
              "main.repeat('x', 100000)",
              "lpad('x', 100000, 'y')",
              "rpad('x', 100000, 'y')",
              "bitstring('1', 100000)",
              "list_resize([1], 100000)",
              "array_resize([1], 100000, 1)",
              "range(100000)",
              "generate_series(-100000, range)",
              "range(100000, 0, -1)",
              "range(DATE '2027-01-01', DATE '2027-01-03', INTERVAL 1 SECOND)",
              "printf('%100000d', 1)",
              "printf('%*d', 100000, 1)",
              "format('{:>100000}', 1)",
              "format('{:>{}}', 1, 100000)")) {
        assertThatThrownBy(() -> runQuery(engine, "SELECT " + call + " FROM range(2)"), call)
            .hasMessageStartingWith("LIMIT_EXCEEDED: the result is too large");
      }
      for (String qualifier : List.of("system", "SYSTEM.main")) {
        assertThatThrownBy(() -> runQuery(engine, "SELECT " + qualifier + ".repeat('x', 100000)"))
            .hasMessageContaining("catalog=system");
      }
    }
  }

  @Test
  void runsBoundedFunctionsWithinTheirLimits() {
    try (SqlEngine engine = createEngine(LONG_TIMEOUT)) {
      Map.ofEntries(
              entry("strlen(repeat('xy', 8192))", "16384"),
              entry("repeat([1], 2)", "[1, 1]"),
              entry("repeat(NULL::VARCHAR, 2) IS NULL", "true"),
              entry("lpad('7', 3, '0') || rpad('7', '2', '0')", "00770"),
              entry("bitstring('1', 3)", "001"),
              entry("list_resize([1], 2, 0)", "[1, 0]"),
              entry("[x * 2 FOR x IN range(3)]", "[0, 2, 4]"),
              entry("generate_series(1000000, 3000000, 2000000)", "[1000000, 3000000]"),
              entry("len(range(DATE '2027-01-01', DATE '2037-01-01', INTERVAL 1 DAY))", "3653"),
              entry("len(range(now(), now() + INTERVAL 1 YEAR, '1 month'))", "12"),
              entry("printf('%s %05.1f 123456', 'a', 1.5)", "a 001.5 123456"),
              entry("format('{} {:,} 123456', 'a', 1234)", "a 1,234 123456"),
              entry("(SELECT count(*) FROM generate_series(1, 100000))", "100000"))
          .forEach((call, expected) ->
              assertThat(runQuery(engine, "SELECT (" + call + ")::VARCHAR"))
                  .as(call)
                  .containsExactly(expected));
      assertThat(runQuery(engine, "SELECT repeat('x', ?)", new QueryParameter("BIGINT", "2")))
          .containsExactly("xx");
      assertThat(runQuery(engine, "SELECT lpad('x', ?, 'y')", new QueryParameter("DOUBLE", "2")))
          .containsExactly("yx");
    }
  }

  @Test
  void failsOnlyQueriesDuringWhichTheProcessGrewToItsLimit() {
    long limitBytes = 1 << 30;
    var residentBytes = new AtomicLong(limitBytes / 2);
    var process = new ProcessMemory(residentBytes::get, limitBytes);
    try (var engine =
        new SqlEngine(null, scheduler, new SqlLimits(64 << 20, 2, 1, 1, LONG_TIMEOUT, process))) {
      var sink = new CollectingSink();
      var running = engine.executeQuery(null, ENDLESS_QUERY, List.of(), sink);
      sink.schema.join();
      residentBytes.set(limitBytes);
      assertThatThrownBy(() -> Futures.join(running))
          .hasMessageStartingWith("LIMIT_EXCEEDED")
          .hasMessageContaining("resident_bytes=" + limitBytes);
      assertThat(runQuery(engine, "SELECT count(hash(range)) FROM range(30000000)"))
          .containsExactly("30000000");
    }
  }

  @Test
  void boundsQueueAndCancelsQueries() {
    try (SqlEngine engine = createEngine(LONG_TIMEOUT)) {
      var runningSink = new CollectingSink();
      var running = engine.executeQuery(null, ENDLESS_QUERY, List.of(), runningSink);
      runningSink.schema.join();
      var queuedSink = new CollectingSink();
      var queued = engine.executeQuery(null, "SELECT 2", List.of(), queuedSink);
      assertThatThrownBy(() -> runQuery(engine, "SELECT 3")).hasMessageStartingWith("BACKPRESSURE");
      running.cancel(false);
      queued.join();
      assertThat(queuedSink.values).containsExactly("2");
      assertThat(
              Futures.join(engine.describeQuery(null, ENDLESS_QUERY, null))
                  .resultSchema()
                  .getFields())
          .hasSize(1);
    }
  }

  @Test
  void stopsQueryAtTimeoutWhenClientDoesNotRead() throws InterruptedException {
    try (SqlEngine engine = createEngine(Duration.ofSeconds(2))) {
      var sink = new CollectingSink();
      sink.readiness = new CompletableFuture<>();
      assertThatThrownBy(() ->
              Futures.join(engine.executeQuery(null, "FROM range(1000000000000)", List.of(), sink)))
          .hasMessageContaining("timeout_ms=2000");
      while (engine.getCounters().get("sql_finished_queries") == 0) {
        Thread.sleep(10);
      }
      assertThat(sink.values.size()).isLessThanOrEqualTo(8192);
    }
  }
}
