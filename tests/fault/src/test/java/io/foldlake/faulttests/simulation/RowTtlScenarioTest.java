package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.RowExpiry;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.TableAlteration;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A second table, whose rows expire after a minute. */
class RowTtlScenarioTest {
  private static final String NAME = "sessions";
  static final int KEY_COUNT = 20;
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false),
              new ColumnDefinition(
                  2,
                  "time",
                  new ColumnType(ColumnType.Kind.TIMESTAMP, 0, 3, "UTC", List.of()),
                  true)),
          List.of(0));

  static void runTtlScenario(Consumer<Scenario> steps) {
    var definition =
        new TableDefinition(
            SCHEMA,
            2,
            TableOptions.parseOptions(Map.of("row_ttl", "1m", "row_ttl_column", "time")));
    runScenario(
        Map.of(),
        scenario -> {
          scenario.cluster.callGateway(
              scenario.cluster.chooseNode(), service -> service.createTable(NAME, definition));
          steps.accept(scenario);
        });
  }

  static <T> T callTable(Scenario scenario, Function<TableHandle, T> request) {
    return callTable(scenario, NAME, request);
  }

  private static <T> T callTable(Scenario scenario, String name, Function<TableHandle, T> request) {
    while (true) {
      try {
        return scenario.cluster.callGateway(
            scenario.cluster.chooseNode(), service -> request.apply(service.openTable(name, null)));
      } catch (FoldlakeException e) {
        if (!e.getCode().isRetryable() && e.getCode() != ErrorCode.DATA_UNAVAILABLE) {
          throw e;
        }
        scenario.cluster.getClient().sleep(Duration.ofMillis(50));
      }
    }
  }

  static void expireRows(Scenario scenario, UnaryOperator<TableHandle> decorator) {
    scenario.cluster.waitUntil(
        "a pass ends",
        () -> {
          SimulatedNode node = scenario.cluster.chooseNode();
          return scenario.cluster.callGateway(
              node,
              service -> {
                RowExpiry.expireRows(
                    decorator.apply(service.openTable(NAME, null)),
                    new RowExpiry.Environment(
                        node.getProcess(), service.getCoordinator(), _ -> {}));
                return true;
              });
        });
  }

  private static long readTimeMillis(Scenario scenario) {
    return callTable(
        scenario, table -> table.getClockSteps().convertToWallTime(table.getClusterTimeMillis()));
  }

  static void writeRow(Scenario scenario, long key, long timeMillis) {
    writeRows(scenario, NAME, new long[] {key}, timeMillis);
  }

  private static void writeRows(Scenario scenario, String name, long[] keys, long timeMillis) {
    long[] times = new long[keys.length];
    Arrays.fill(times, timeMillis);
    var rows =
        new RowBatch(
            keys.length,
            List.of(
                new LongColumn(keys.length, keys, null), new LongColumn(keys.length, times, null)));
    callTable(
        scenario,
        name,
        table -> {
          try (CommitBuilder commit = table.beginCommit(keys[0] + "-" + timeMillis, 1)) {
            commit.appendChanges(new ChangeBatch(rows, new BitSet()));
            return Futures.join(commit.submitCommit());
          }
        });
  }

  private static long countRows(Scenario scenario, String name) {
    return callTable(scenario, name, table -> table.readHead().snapshot().countLiveRows());
  }

  static List<Long> listKeys(Scenario scenario) {
    var keys =
        new RowBatch(
            KEY_COUNT,
            List.of(new LongColumn(KEY_COUNT, LongStream.range(0, KEY_COUNT).toArray(), null)));
    return callTable(
        scenario,
        table ->
            Arrays.stream(Futures.join(table.lookUpRows(null, keys)).result().requestIndexes())
                .asLongStream()
                .boxed()
                .toList());
  }

  /** Runs a pass, with {@code action} between its scan and its first commit. */
  private static void expireRowsAround(Scenario scenario, Consumer<TableHandle> action) {
    AtomicBoolean isPending = new AtomicBoolean(true);
    expireRows(
        scenario,
        table ->
            interceptCommits(
                table,
                () -> {
                  if (isPending.getAndSet(false)) {
                    action.accept(table);
                  }
                }));
    assertThat(isPending).isFalse();
  }

  private static TableHandle interceptCommits(TableHandle table, Runnable action) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("beginCommit")) {
            action.run();
          }
          return method.invoke(table, arguments);
        };
    return (TableHandle)
        Proxy.newProxyInstance(
            TableHandle.class.getClassLoader(), new Class<?>[] {TableHandle.class}, handler);
  }

  @Test
  void keepsARowThatIsRefreshedAfterTheScan() {
    runTtlScenario(scenario -> {
      LongStream.range(0, 4).forEach(key -> writeRow(scenario, key, 0));
      expireRowsAround(scenario, _ -> writeRow(scenario, 2, readTimeMillis(scenario)));
      assertThat(listKeys(scenario)).containsExactly(2L);
    });
  }

  @Test
  void deletesABatchInFewAttemptsWhileItsRowsAreRefreshed() {
    runTtlScenario(scenario -> {
      writeRows(scenario, NAME, LongStream.range(0, 2000).toArray(), 0);
      long futureMillis = readTimeMillis(scenario) + Duration.ofDays(1).toMillis();
      AtomicBoolean isDone = new AtomicBoolean();
      AtomicLong nextKey = new AtomicLong(KEY_COUNT / 2);
      List<CompletableFuture<?>> writers = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        writers.add(
            scenario.cluster.startTask(() -> {
              while (!isDone.get() && nextKey.get() < 2000) {
                writeRow(scenario, nextKey.getAndIncrement(), futureMillis);
              }
            }));
      }
      scenario.sleepSeconds(1);
      AtomicLong attemptCount = new AtomicLong();

      expireRows(scenario, table -> interceptCommits(table, attemptCount::incrementAndGet));
      isDone.set(true);
      writers.forEach(CompletableFuture::join);

      assertThat(attemptCount.get()).isBetween(2L, 3L);
      assertThat(countRows(scenario, NAME)).isEqualTo(nextKey.get() - KEY_COUNT / 2);
    });
  }

  @Test
  void runsThePassesOfManyTablesWithinTheirInterval() {
    runTtlScenario(scenario -> {
      TableDefinition definition = callTable(scenario, TableHandle::getDefinition);
      List<String> names = IntStream.range(0, 120).mapToObj(index -> NAME + index).toList();
      long timeMillis = readTimeMillis(scenario);
      for (String name : names) {
        scenario.cluster.callGateway(
            scenario.cluster.chooseNode(), service -> service.createTable(name, definition));
        writeRows(scenario, name, new long[] {1}, timeMillis);
      }

      // The TTL, one interval between passes, and one period of the schedule.
      scenario
          .cluster
          .getClient()
          .sleep(Duration.ofMillis(timeMillis + 77_000 - readTimeMillis(scenario)));

      assertThat(scenario.cluster.sumCounter("expired_rows")).isEqualTo(names.size());
    });
  }

  @Test
  void deletesNothingOnceTheOptionIsRemoved() {
    runTtlScenario(scenario -> {
      writeRow(scenario, 1, 0);
      var alteration = new TableAlteration(List.of(), new TreeMap<>(Map.of("row_ttl", "none")));
      expireRowsAround(scenario, table -> Futures.join(table.alterTable(alteration, null)));
      scenario.sleepSeconds(30);
      assertThat(listKeys(scenario)).containsExactly(1L);
    });
  }

  @Test
  void expiresRowsOfAnUnusedTableAfterARestart() {
    runTtlScenario(scenario -> {
      long nowMillis = readTimeMillis(scenario);
      var alteration = new TableAlteration(List.of(), new TreeMap<>(Map.of("row_ttl", "20m")));
      callTable(scenario, table -> Futures.join(table.alterTable(alteration, null)));
      writeRow(scenario, 1, nowMillis - Duration.ofMinutes(19).toMillis());
      writeRow(scenario, 2, nowMillis);
      scenario.sleepSeconds(80);
      assertThat(callTable(scenario, TableHandle::readState).committerNodeId()).isNull();
      scenario.cluster.cutPower();
      scenario.cluster.awaitStart();
      scenario.sleepSeconds(150);

      assertThat(scenario.cluster.sumCounter("expired_rows")).isEqualTo(1);
      assertThat(listKeys(scenario)).containsExactly(2L);
    });
  }

  @Test
  void keepsExactlyTheRefreshedRowsUnderFaults() {
    runTtlScenario(scenario -> {
      long futureMillis = readTimeMillis(scenario) + Duration.ofDays(1).toMillis();
      CompletableFuture<?> faults =
          scenario.cluster.startTask(
              () -> new FaultInjector(scenario.cluster).injectFaults(Duration.ofSeconds(20)));
      for (long key = 0; key < KEY_COUNT; key++) {
        writeRow(scenario, key, 0);
        CompletableFuture<?> pass =
            scenario.cluster.startTask(() -> expireRows(scenario, table -> table));
        if (key % 2 == 0) {
          writeRow(scenario, key, futureMillis);
        }
        pass.join();
        scenario.sleepSeconds(1);
      }
      faults.join();
      scenario.sleepSeconds(40);

      assertThat(listKeys(scenario))
          .isEqualTo(LongStream.range(0, KEY_COUNT).filter(key -> key % 2 == 0).boxed().toList());
    });
  }
}
