package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.WRITER_ID;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.Futures;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More active tables than the nodes have slots for rounds. */
class ManyTablesScenarioTest {
  private static final int TABLE_COUNT = 240;

  /** Returns the names of new tables that have the commit of sequence 1. */
  private static List<String> createTables(SimulatedCluster cluster, int tableCount) {
    List<String> names = IntStream.range(0, tableCount).mapToObj(index -> "table" + index).toList();
    for (String name : names) {
      cluster.callGateway(
          cluster.chooseNode(),
          service -> service.createTable(name, TABLE.createDefinition(2, Map.of())));
    }
    startTasks(cluster, names, name -> commitSequence(cluster, name, 1)).join();
    return names;
  }

  private static CompletableFuture<?> startTasks(
      SimulatedCluster cluster, List<String> names, Consumer<String> task) {
    return CompletableFuture.allOf(
        names.stream()
            .map(name -> cluster.startTask(() -> task.accept(name)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static <T> T queryTable(
      SimulatedCluster cluster, String name, Function<TableHandle, T> request) {
    AtomicReference<T> result = new AtomicReference<>();
    cluster.waitUntil(
        "table=" + name + " answers",
        () -> {
          result.set(
              cluster.callGateway(
                  cluster.chooseNode(), service -> request.apply(service.openTable(name, null))));
          return true;
        });
    return result.get();
  }

  private static long commitSequence(SimulatedCluster cluster, String name, long sequence) {
    List<History.Operation> rows = List.of(put(sequence, name + "/" + sequence));
    return queryTable(
            cluster,
            name,
            table -> Futures.join(TABLE.submitCommit(table, WRITER_ID, sequence, rows)))
        .snapshotId();
  }

  /** Holds the head updates of all tables but the scenario's own, and returns their number. */
  private static AtomicInteger holdHeadUpdates(Scenario scenario, CompletableFuture<?> release) {
    String exemptTableId = scenario.readState().tableId();
    AtomicInteger heldCount = new AtomicInteger();
    scenario.cluster.setInterceptor(call -> {
      if (call.getMethodName().equals("updateHead") && !call.arguments[0].equals(exemptTableId)) {
        heldCount.incrementAndGet();
        release.join();
      }
      return call.invokeMethod();
    });
    return heldCount;
  }

  @Test
  void boundsRoundsAndCombinesTheirHeadUpdates() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedCluster cluster = scenario.cluster;
          List<String> names = createTables(cluster, TABLE_COUNT);
          var release = new CompletableFuture<Void>();
          AtomicInteger heldCount = holdHeadUpdates(scenario, release);
          var commits =
              startTasks(
                  cluster,
                  names,
                  name -> assertThat(commitSequence(cluster, name, 2)).isEqualTo(2));
          scenario.sleepSeconds(3);

          assertThat(heldCount).as("32 rounds on each of four nodes with two cores").hasValue(128);
          long firstVersion = cluster.getLogGroup().getState().getVersion();
          release.complete(null);
          commits.join();
          assertThat(cluster.getLogGroup().getState().getVersion() - firstVersion)
              .isLessThan(TABLE_COUNT / 2);
        });
  }

  @Test
  void commitsWhileStalledRoundsOutnumberSlots() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedCluster cluster = scenario.cluster;
          List<String> names = createTables(cluster, 80);
          var release = new CompletableFuture<Void>();
          AtomicInteger heldCount = holdHeadUpdates(scenario, release);
          var commits = startTasks(cluster, names, name -> commitSequence(cluster, name, 2));
          var load =
              new OpenLoopLoad(
                  cluster,
                  Duration.ofMillis(100),
                  key -> scenario.tryCommit(cluster.chooseNode(), put(key, "a")));

          assertThat(load.measureGoodput(30)).isEqualTo(1);
          assertThat(heldCount).hasValue(names.size());
          release.complete(null);
          commits.join();
        });
  }

  @Test
  void answersEachTableWithItsOwnSnapshotWhileMessagesAndLeadersFail() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedCluster cluster = scenario.cluster;
          List<String> names = createTables(cluster, TABLE_COUNT);
          cluster.getNetwork().setFaultProbability(0.01);
          var writers =
              startTasks(
                  cluster,
                  names,
                  name -> {
                    for (long sequence = 2; sequence <= 10; sequence++) {
                      long snapshotId = commitSequence(cluster, name, sequence);
                      List<History.Change> changes =
                          queryTable(
                              cluster,
                              name,
                              table -> {
                                table.readHead();
                                return TABLE.readChanges(table, snapshotId);
                              });
                      assertThat(changes)
                          .extracting(History.Change::value)
                          .containsExactly(name + "/" + sequence);
                    }
                  });
          for (int crashCount = 0; crashCount < 2; crashCount++) {
            scenario.sleepSeconds(2);
            assertThat(writers).isNotDone();
            cluster.waitUntil(
                "a coordinator leads",
                () -> cluster.getLeader() != null && cluster.getLeader().isServing());
            cluster.getLeader().crashNode(true, Duration.ofSeconds(1));
          }
          cluster.getNetwork().setFaultProbability(0);
          writers.join();
        });
  }
}
