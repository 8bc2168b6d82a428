package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.server.api.CommitTimes;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jumps of the wall clocks expire nothing, and leave the times of snapshots right. */
class ClockScenarioTest {
  private static final Map<String, String> RETENTION =
      Map.of(
          "writer_retention", "90s",
          "snapshot_retention", "90s",
          "changelog_retention", "90s",
          "consumer_max_lag", "90s");

  /** The client's time before and after a commit. */
  private record Interval(long startMillis, long endMillis) {}

  private final Map<Long, Interval> commitIntervals = new TreeMap<>();
  private Scenario scenario;

  @ParameterizedTest
  @CsvSource({"3,31,false", "4,31,false", "4,-31,false", "4,31,true", "4,-31,true"})
  void survivesATemporaryJump(int nodeCount, int offsetDays, boolean isRestarted) {
    runSteps(() -> {
      shiftClocks(nodeCount, Duration.ofDays(offsetDays));
      if (isRestarted) {
        restartNodes(Duration.ofSeconds(5));
      }
      scenario.sleepSeconds(6);
      commitRow();
      assertNothingExpired();
      if (nodeCount < scenario.cluster.getNodes().size()) {
        assertSnapshotTimes(0);
      }
      scenario.sleepSeconds(7);
      shiftClocks(nodeCount, Duration.ZERO);
      scenario.sleepSeconds(4);
      commitRow();
      assertNothingExpired();
      // The outage and the jump of one restart cannot be told apart.
      assertSnapshotTimes(isRestarted ? 10_000 : 0);
    });
  }

  @Test
  void followsALastingJumpAndExpiresInRealTime() {
    runSteps(() -> {
      Duration offset = Duration.ofDays(31);
      shiftClocks(4, offset);
      scenario.cluster.getClient().shiftClock(offset.toMillis());
      scenario.sleepSeconds(1);
      commitRow();
      assertSnapshotTimes(0);
      scenario.sleepSeconds(75);
      assertNothingExpired();

      scenario.sleepSeconds(20);
      commitRow();
      scenario.runTableTask(TableHandle::expireSnapshots);
      assertThat(scenario.readState().changelogFloor()).isPositive();
      assertFailure(ErrorCode.SEQUENCE_GAP, () -> scenario.commitSequence(2, put(1, "b")));
    });
  }

  @Test
  void countsNoOutageOfAllNodesButKeepsSnapshotTimes() {
    runSteps(() -> {
      restartNodes(Duration.ofMinutes(2));
      commitRow();
      assertNothingExpired();
      assertSnapshotTimes(0);
    });
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void ignoresTheTimeOfANodeThatWasPausedDuringAnOutage(boolean returnsDuringElection) {
    runSteps(() -> {
      List<SimulatedNode> nodes = scenario.cluster.getNodes();
      nodes.getLast().getProcess().pauseProcess(Duration.ofSeconds(140));
      nodes.subList(0, 3).forEach(node -> node.crashNode(true, Duration.ofMinutes(2)));
      scenario.sleepSeconds(128);
      scenario.sendCommit(nodes.getFirst(), null, 0, put(3, "after the outage"));
      scenario.cluster.waitUntil(
          "the node continues",
          () -> {
            if (returnsDuringElection) {
              scenario.cluster.getLogGroup().deposeLeader();
            }
            return !nodes.getLast().getProcess().isPaused();
          });
      scenario.sleepSeconds(5);
      commitRow();
      assertNothingExpired();
      assertSnapshotTimes(0);
    });
  }

  @Test
  void continuesTheTimeOfAnIdleClusterUnderANewLeader() {
    runSteps(() -> {
      scenario.sleepSeconds(50);
      for (SimulatedNode node : scenario.cluster.getNodes()) {
        node.crashNode(false, Duration.ofSeconds(1));
        scenario.sleepSeconds(4);
      }
      commitRow();
      assertSnapshotTimes(0);
      assertThat(scenario.queryTable(TableHandle::getClockSteps).steps()).isEmpty();
    });
  }

  @Test
  void reportsNoPastTimeAsFutureWhileTheClusterTimeLags() {
    runSteps(() -> {
      shiftClocks(3, Duration.ofMinutes(1));
      long pastMillis = scenario.cluster.getClient().getCurrentTimeMillis() + 30_000;
      Function<TableHandle, Long> findSnapshot =
          table -> CommitTimes.findSnapshotAt(table, table.readHead().state(), pastMillis);
      assertFailure(
          ErrorCode.TEMPORARILY_REFUSED,
          () ->
              scenario.cluster.callGateway(
                  scenario.cluster.getNodes().getFirst(),
                  service -> findSnapshot.apply(service.openTable(SimulatedTable.NAME, null))));
      shiftClocks(4, Duration.ofMinutes(1));
      scenario.sleepSeconds(4);
      assertThat(scenario.<Long>queryTable(findSnapshot)).isEqualTo(3);
    });
  }

  @Test
  void continuesTheTimeAfterAllCoordinatorsAreLost() {
    runSteps(() -> {
      restartNodes(Duration.ofMinutes(2));
      commitRow();
      new CoordinatorLoss(scenario.cluster, Duration.ofSeconds(1)).loseAndRecover();
      scenario.sleepSeconds(1);
      commitRow();
      assertNothingExpired();
      assertSnapshotTimes(0);
    });
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void continuesTheTimeAfterAllCoordinatorsAreReverted(boolean hasOutage) {
    runSteps(() -> {
      byte[] oldState = scenario.cluster.getLogGroup().getState().encodeSnapshot();
      if (hasOutage) {
        restartNodes(Duration.ofMinutes(2));
        commitRow();
      }
      scenario.sleepSeconds(30);
      commitRow();
      scenario.cluster.revertCoordinators(oldState);
      scenario.sleepSeconds(5);
      commitRow();
      assertNothingExpired();
      assertSnapshotTimes(0);
    });
  }

  private void runSteps(Runnable steps) {
    runScenario(
        RETENTION,
        started -> {
          scenario = started;
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.setConsumer(tableId, "reader", 0));
          scenario.commitSequence(1, put(1, "a"));
          scenario.commitSequence(2, put(1, "b"));
          commitRow();
          steps.run();
        });
  }

  private void shiftClocks(int nodeCount, Duration offset) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.subList(0, nodeCount).forEach(node -> node.shiftClock(offset));
  }

  private void restartNodes(Duration downtime) {
    scenario.cluster.getNodes().forEach(node -> node.crashNode(true, downtime));
    scenario.cluster.getClient().sleep(downtime.plusSeconds(4));
  }

  private void commitRow() {
    long startMillis = scenario.cluster.getClient().getCurrentTimeMillis();
    long snapshotId = scenario.commitRows(put(2, "at " + startMillis));
    commitIntervals.put(
        snapshotId, new Interval(startMillis, scenario.cluster.getClient().getCurrentTimeMillis()));
  }

  private void assertNothingExpired() {
    scenario.runTableTask(TableHandle::expireSnapshots);
    assertThat(scenario.readState().snapshotFloor()).isZero();
    assertThat(scenario.commitSequence(2, put(1, "b")).isDuplicate()).isTrue();
  }

  /** Heartbeats carry the time, so it can also be wrong by their delay. */
  private void assertSnapshotTimes(long maxErrorMillis) {
    commitIntervals.forEach((snapshotId, interval) -> {
      long timeMillis =
          scenario.queryTable(table -> {
            table.readHead();
            return table.getClockSteps().convertToWallTime(table.getTimestampMillis(snapshotId));
          });
      assertThat(timeMillis)
          .as("the time of snapshotId=%d", snapshotId)
          .isBetween(
              interval.startMillis() - maxErrorMillis - 20,
              interval.endMillis() + maxErrorMillis + 20);
    });
  }
}
