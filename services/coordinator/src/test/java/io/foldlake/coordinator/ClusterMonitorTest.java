package io.foldlake.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.coordinator.CoordinatorProtocol.Heartbeat;
import io.foldlake.coordinator.CoordinatorProtocol.InheritedTime;
import io.foldlake.coordinator.CoordinatorProtocol.ViewUpdate;
import io.foldlake.coordinator.state.Command;
import io.foldlake.coordinator.state.CoordinatorState;
import io.foldlake.coordinator.state.LogEntry;
import io.foldlake.rpc.NodeVersion;
import io.foldlake.runtime.ClockSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterMonitorTest {
  private final CoordinatorState state = new CoordinatorState();
  private long nanoTime;

  private ClusterMonitor createMonitor(int nodeCount, String previousLeaderAddress) {
    for (int index = 0; index < nodeCount; index++) {
      applyCommand(
          new Command.RegisterNode(
              new NodeInfo(
                  "n" + index, "host:" + index, null, List.of(NodeRole.WORKER), "host", false)));
    }
    return new ClusterMonitor(
        new ReplicatedLog.Leadership("cluster", 1, state, previousLeaderAddress, 0),
        3,
        new LeaderClock(() -> nanoTime, 4_500));
  }

  private void applyCommand(Command command) {
    state.applyEntry(new LogEntry(0, null, command)).requireSuccess();
  }

  private CompletableFuture<ViewUpdate> sendHeartbeat(
      ClusterMonitor monitor, String nodeId, String... suspectedNodeIds) {
    return monitor.receiveHeartbeat(
        new Heartbeat(
            1,
            nodeId,
            "host:" + nodeId.substring(1),
            state.getViewVersion(),
            0,
            List.of(suspectedNodeIds),
            null,
            false,
            0,
            null,
            false,
            0,
            false,
            NodeVersion.LOCAL,
            PeerMonitor.PeerReport.NONE));
  }

  private static Set<String> advanceTicks(ClusterMonitor monitor, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      if (monitor.advanceTick()) {
        monitor.suspectSilentNodes();
      }
    }
    return monitor.getStatus("leader").view().suspectedNodeIds();
  }

  @Test
  void suspectsPreviousLeaderAfter3TicksAndOtherNodesAfter12() {
    ClusterMonitor monitor = createMonitor(3, "host:0");
    assertThat(advanceTicks(monitor, 2)).isEmpty();
    assertThat(advanceTicks(monitor, 1)).containsExactly("n0");
    var _ = sendHeartbeat(monitor, "n2");
    assertThat(advanceTicks(monitor, 8)).containsExactly("n0");
    assertThat(advanceTicks(monitor, 1)).containsExactly("n0", "n1");
    var _ = sendHeartbeat(monitor, "n0");
    assertThat(advanceTicks(monitor, 3)).containsExactly("n1", "n2");
  }

  @Test
  void waits50TicksOnlyWhileManyHeartbeatsAreLate() {
    ClusterMonitor monitor = createMonitor(1, null);
    for (int round = 0; round < 5; round++) {
      var _ = sendHeartbeat(monitor, "n0");
      assertThat(advanceTicks(monitor, 12)).containsExactly("n0");
    }
    var _ = sendHeartbeat(monitor, "n0");
    assertThat(advanceTicks(monitor, 49)).isEmpty();
    assertThat(advanceTicks(monitor, 1)).containsExactly("n0");
    advanceTicks(monitor, 250);
    var _ = sendHeartbeat(monitor, "n0");
    assertThat(advanceTicks(monitor, 12)).containsExactly("n0");
  }

  @Test
  void inheritsSuspicionsOnlyOfNodesThatItHasNotHeard() {
    ClusterMonitor monitor = createMonitor(3, null);
    var _ = sendHeartbeat(monitor, "n1");
    var _ = sendHeartbeat(monitor, "n0", "n0", "n1", "n2");
    assertThat(advanceTicks(monitor, 0)).containsExactly("n2");
  }

  @Test
  void ignoresAnInheritedTimeFromBeforeAChangeOfTheClock() {
    ClusterMonitor monitor = createMonitor(3, null);
    long earlierVersion = state.getVersion();
    applyCommand(new Command.ImportClock(4_500, ClockSteps.NONE));

    monitor.observeInheritedTime(new InheritedTime(0, earlierVersion, 90_000, true));
    assertThat(monitor.getClock().getTimeMillis()).isEqualTo(4_500);
    monitor.observeInheritedTime(new InheritedTime(0, state.getVersion(), 6_000, true));
    assertThat(monitor.getClock().getTimeMillis()).isEqualTo(6_000);
  }

  /** Sends a heartbeat that is answered at once. */
  private void reportWallClock(ClusterMonitor monitor, int nodeIndex, long wallClockMillis) {
    assertThat(
            monitor.receiveHeartbeat(
                new Heartbeat(
                    1,
                    "n" + nodeIndex,
                    "host:" + nodeIndex,
                    state.getViewVersion(),
                    -1,
                    List.of(),
                    null,
                    false,
                    wallClockMillis,
                    null,
                    true,
                    0,
                    false,
                    NodeVersion.LOCAL,
                    PeerMonitor.PeerReport.NONE)))
        .isCompleted();
  }

  @Test
  void storesNoStepForTheHeartbeatsThatAStalledLeaderReceivesLate() {
    ClusterMonitor monitor = createMonitor(1, null);
    for (long delayMillis : new long[] {3000, 0, 0, 3000, 3000, 3000, 0, 0}) {
      long wallClockMillis = 4_500 + nanoTime / 1_000_000;
      nanoTime += delayMillis * 1_000_000;
      reportWallClock(monitor, 0, wallClockMillis);
      assertThat(monitor.followWallClocks()).isNull();
    }

    for (int round = 0; round < 6; round++) {
      nanoTime += 400_000_000;
      reportWallClock(monitor, 0, 4_500 + nanoTime / 1_000_000 - 3000);
    }
    assertThat(monitor.followWallClocks())
        .extracting(ClockSteps::getOffsetMillis)
        .isEqualTo(-3000L);
  }

  @Test
  void takesClusterTimeFromMedianOfMostNodes() {
    ClusterMonitor monitor = createMonitor(5, null);
    long[] wallClockMillis = {9_000_000, 5_002, 5_000, 0, 5_001};
    List<Long> times = new ArrayList<>();
    for (int index = 0; index < wallClockMillis.length; index++) {
      // The second follows an answer, which bounds its delay.
      reportWallClock(monitor, index, wallClockMillis[index]);
      reportWallClock(monitor, index, wallClockMillis[index]);
      assertThat(monitor.followWallClocks()).isNull();
      times.add(monitor.createUpdate(0, 0).clusterTimeMillis());
    }
    assertThat(times).containsExactly(4_500L, 4_500L, 5_002L, 5_000L, 5_001L);
    nanoTime += 7_000_000;
    assertThat(monitor.getClock().getTimeMillis()).isEqualTo(5_008);
  }

  @Test
  void answersHeldHeartbeatWithOnlyTheChange() {
    ClusterMonitor monitor = createMonitor(3, null);
    CompletableFuture<ViewUpdate> response = sendHeartbeat(monitor, "n0");
    assertThat(response).isNotDone();
    applyCommand(new Command.SetNodeDraining("n1", true));
    monitor.publishChanges();
    assertThat(response.resultNow().delta().changedNodes())
        .extracting(NodeInfo::nodeId)
        .containsExactly("n1");
    assertThat(response.resultNow().delta().placement()).isNull();
    assertThat(response.resultNow().suspectedNodeIds()).isNull();
  }

  @Test
  void spreadsResponsesOfLargeClusterOverOneInterval() {
    ClusterMonitor monitor = createMonitor(1_000, null);
    List<CompletableFuture<ViewUpdate>> responses =
        IntStream.range(0, 1_000).mapToObj(index -> sendHeartbeat(monitor, "n" + index)).toList();
    applyCommand(new Command.CreateTable("t", "orders", new byte[0], false));
    monitor.publishChanges();
    advanceTicks(monitor, 1);
    assertThat(responses.stream().filter(CompletableFuture::isDone).count()).isBetween(200L, 300L);
    advanceTicks(monitor, 3);
    assertThat(responses)
        .allMatch(response -> response.resultNow().delta().changedTables().size() == 1);
  }
}
