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
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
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
    while (true) {
      try {
        return scenario.cluster.callGateway(
            scenario.cluster.chooseNode(), service -> request.apply(service.openTable(NAME, null)));
      } catch (FoldlakeException e) {
        if (!e.getCode().isRetryable() && e.getCode() != ErrorCode.DATA_UNAVAILABLE) {
          throw e;
        }
        scenario.cluster.getClient().sleep(Duration.ofMillis(50));
      }
    }
  }

  private static long readTimeMillis(Scenario scenario) {
    return callTable(
        scenario, table -> table.getClockSteps().convertToWallTime(table.getClusterTimeMillis()));
  }

  static void writeRow(Scenario scenario, long key, long timeMillis) {
    var rows =
        new RowBatch(
            1,
            List.of(
                new LongColumn(1, new long[] {key}, null),
                new LongColumn(1, new long[] {timeMillis}, null)));
    callTable(
        scenario,
        table -> {
          try (CommitBuilder commit = table.beginCommit(key + "-" + timeMillis, 1)) {
            commit.appendChanges(new ChangeBatch(rows, new BitSet()));
            return Futures.join(commit.submitCommit());
          }
        });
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
    callTable(
        scenario,
        table -> {
          InvocationHandler handler =
              (_, method, arguments) -> {
                if (method.getName().equals("beginCommit") && isPending.getAndSet(false)) {
                  action.accept(table);
                }
                return method.invoke(table, arguments);
              };
          RowExpiry.expireRows(
              (TableHandle)
                  Proxy.newProxyInstance(
                      TableHandle.class.getClassLoader(),
                      new Class<?>[] {TableHandle.class},
                      handler),
              _ -> {});
          return true;
        });
    assertThat(isPending).isFalse();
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
            scenario.cluster.startTask(() ->
                callTable(
                    scenario,
                    table -> {
                      RowExpiry.expireRows(table, _ -> {});
                      return true;
                    }));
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
