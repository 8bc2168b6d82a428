package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryAdmissionTest {
  private static final String ENDLESS_QUERY = "SELECT sum(range) FROM range(1000000000000000)";

  private record StartedQuery(CompletableFuture<?> outcome, CollectingSink sink) {
    StartedQuery awaitExecution() {
      CompletableFuture.anyOf(sink.schema, outcome).join();
      return this;
    }

    List<String> awaitValues() {
      Futures.join(outcome);
      return sink.values;
    }
  }

  @TempDir private Path spillDirectory;
  private final SystemScheduler scheduler = new SystemScheduler();
  private SqlEngine engine;

  @AfterEach
  void closeEngine() {
    engine.close();
    scheduler.close();
  }

  private void createEngine(int slotCount, int maxQueuedCount) {
    engine =
        new SqlEngine(
            null,
            scheduler,
            new SqlLimits(
                new SqlLimits.Budget(64 << 20, 256 << 20, 1),
                spillDirectory,
                slotCount,
                maxQueuedCount,
                Duration.ofMinutes(5),
                ProcessMemory.UNLIMITED,
                () -> 1L << 40));
  }

  private StartedQuery startQuery(String tokenName, String sql) {
    var sink = new CollectingSink();
    return new StartedQuery(
        engine.executeQuery(null, new QueryCaller(tokenName, false), sql, List.of(), sink), sink);
  }

  private List<StartedQuery> startEndlessQueries(String tokenName, int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> startQuery(tokenName, ENDLESS_QUERY).awaitExecution())
        .toList();
  }

  @Test
  void runsShortQueriesBesideMoreLongQueriesThanSlots() {
    createEngine(4, 100);
    List<StartedQuery> longQueries = startEndlessQueries("a", 6);
    for (int number = 0; number < 20; number++) {
      assertThat(startQuery("a", "SELECT " + number).awaitValues()).containsExactly("" + number);
    }
    assertThat(longQueries).noneMatch(query -> query.outcome().isDone());
  }

  @Test
  void returnsEachRowOnceAfterPreemptionsForResultSize() throws InterruptedException {
    createEngine(4, 100);
    List<StartedQuery> longQueries = startEndlessQueries("a", 3);
    StartedQuery large = startQuery("a", "FROM range(600000) ORDER BY random()");
    while (engine.getCounters().get("sql_finished_queries") < 2) {
      Thread.sleep(10);
    }
    assertThat(large.sink().firstBatch).isNotDone();
    longQueries.getFirst().outcome().cancel(false);
    assertThat(large.awaitValues().stream().mapToInt(Integer::parseInt).sorted().toArray())
        .isEqualTo(IntStream.range(0, 600_000).toArray());
  }

  @Test
  void returnsCompleteResultsWhileTrialsArePreemptedAndPromoted() {
    createEngine(4, 100);
    List<StartedQuery> longQueries = startEndlessQueries("a", 2);
    List<StartedQuery> mediumQueries =
        IntStream.range(0, 8)
            .mapToObj(_ -> startQuery("b", "FROM range(100000000) WHERE range % 2000 = 0"))
            .toList();
    while (!mediumQueries.getLast().outcome().isDone()) {
      assertThat(startQuery("c", "SELECT 1").awaitValues()).containsExactly("1");
    }
    List<String> expectedValues =
        IntStream.range(0, 50_000).mapToObj(index -> "" + index * 2000).toList();
    mediumQueries.forEach(query -> assertThat(query.awaitValues()).isEqualTo(expectedValues));
    assertThat(longQueries).noneMatch(query -> query.outcome().isDone());
  }

  /** A median cannot spill, and these 5 million values need more than one share of 64 MiB. */
  @Test
  void givesTheMemoryOfIdleSlotsToOneQuery() {
    createEngine(4, 100);
    String median = "SELECT median(range) FROM range(5000001)";
    assertThat(startQuery("a", median).awaitValues()).containsExactly("2500000.0");
    assertThatThrownBy(
            () -> startQuery("a", "SELECT median(range) FROM range(50000000)").awaitValues())
        .hasMessageStartingWith("LIMIT_EXCEEDED");

    List<StartedQuery> longQueries = startEndlessQueries("a", 2);
    assertThatThrownBy(() -> startQuery("b", median).awaitValues())
        .hasMessageContainingAll("LIMIT_EXCEEDED", "run it alone");
    assertThat(longQueries).noneMatch(query -> query.outcome().isDone());
  }

  @Test
  void admitsTheTokenNameWithFewestRunningQueries() {
    createEngine(2, 100);
    List<StartedQuery> running = startEndlessQueries("a", 2);
    startQuery("a", ENDLESS_QUERY);
    StartedQuery later = startQuery("b", ENDLESS_QUERY);
    running.getFirst().outcome().cancel(false);
    later.awaitExecution();
    assertThat(engine.listQueries(QueryCaller.ROOT))
        .map(status -> status.tokenName() + " " + status.state())
        .containsExactlyInAnyOrder("a running", "a queued", "b running");
  }

  @Test
  void refusesTheTokenNameThatFillsTheQueue() {
    createEngine(1, 2);
    StartedQuery running = startQuery("a", ENDLESS_QUERY).awaitExecution();
    StartedQuery first = startQuery("a", "SELECT 1");
    StartedQuery second = startQuery("a", "SELECT 2");
    StartedQuery other = startQuery("b", "SELECT 3");
    assertThatThrownBy(second::awaitValues).hasMessageStartingWith("BACKPRESSURE");
    running.outcome().cancel(false);
    assertThat(other.awaitValues()).containsExactly("3");
    assertThat(first.awaitValues()).containsExactly("1");
  }
}
