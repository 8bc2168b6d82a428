package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.server.api.RecoveryReport;
import java.time.Duration;
import java.util.SplittableRandom;

/** Destroys or reverts the state of all coordinators under traffic. */
final class CoordinatorLoss {
  private static final int MAX_DELAY_MILLIS = 13_000;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private byte[] oldState;

  /** Copies the coordinators' state at a random time within {@code copyInterval}. */
  CoordinatorLoss(SimulatedCluster cluster, Duration copyInterval) {
    this.cluster = cluster;
    random = cluster.getLoop().getRandom();
    cluster
        .getLoop()
        .addEvent(
            random.nextLong(copyInterval.toNanos()),
            () -> oldState = cluster.getLogGroup().getState().encodeSnapshot());
  }

  /** Recovers as an operator would. */
  void loseAndRecover() {
    pauseNode();
    cluster.setAcceptsClients(false);
    cluster.replaceCoordinators();
    cluster.waitUntil("every node runs", cluster::isEveryNodeRunning);
    cluster.waitUntil("the tables are recovered", this::recoverTables);
    cluster.setAcceptsClients(true);
  }

  /** Needs no operator, so the clients continue. */
  void revertCoordinators() {
    pauseNode();
    cluster.revertCoordinators(oldState);
    cluster.waitUntil(
        "the catalog is served",
        () ->
            cluster.callGateway(
                cluster.chooseNode(), service -> !service.getCoordinator().listTables().isEmpty()));
  }

  /** A paused committer can leave a manifest that competes with its successor's. */
  private void pauseNode() {
    cluster.waitUntil("every node runs", cluster::isEveryNodeRunning);
    cluster.getClient().sleep(Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS)));
    SimulatedProcess process = cluster.chooseNode().getProcess();
    process.armFault(
        random.nextInt(1, 200),
        () -> process.pauseProcess(Duration.ofMillis(random.nextInt(20, 2000))));
    cluster.getClient().sleep(Duration.ofMillis(random.nextInt(3000)));
  }

  private boolean recoverTables() {
    try {
      for (RecoveryReport report :
          cluster.callAsOperator(
              cluster.chooseNode(), service -> service.recoverTables(false, false))) {
        if (report.tableName().equals(SimulatedTable.NAME)) {
          assertThat(report.error()).isNull();
        }
      }
      return true;
    } catch (FoldlakeException e) {
      // The storage nodes have not all registered yet.
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        return false;
      }
      throw e;
    }
  }
}
