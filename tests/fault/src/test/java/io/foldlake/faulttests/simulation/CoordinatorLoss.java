package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.server.recovery.RecoveryReport;
import java.time.Duration;
import java.util.SplittableRandom;

/** Destroys the state of all coordinators under traffic, and recovers as an operator would. */
final class CoordinatorLoss {
  /** Long enough for a copy of the catalog that is complete. */
  private static final Duration COPY_DELAY = Duration.ofSeconds(13);

  private final SimulatedCluster cluster;
  private final SplittableRandom random;

  CoordinatorLoss(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getLoop().getRandom();
  }

  /** Returns the id of the latest recovered snapshot. */
  long loseAndRecover() {
    cluster.waitUntil("every node runs", cluster::isEveryNodeRunning);
    cluster.getClient().sleep(COPY_DELAY);
    // A paused committer can leave a manifest that competes with its successor's.
    SimulatedProcess process = cluster.chooseNode().getProcess();
    process.armFault(
        random.nextInt(1, 200),
        () -> process.pauseProcess(Duration.ofMillis(random.nextInt(20, 2000))));
    cluster.getClient().sleep(Duration.ofMillis(random.nextInt(3000)));

    cluster.setAcceptsClients(false);
    cluster.replaceCoordinators();
    cluster.waitUntil("every node runs", cluster::isEveryNodeRunning);
    cluster.waitUntil("the tables are recovered", this::recoverTables);
    long snapshotId =
        cluster.getLogGroup().getState().listTables().stream()
            .filter(table -> table.tableName().equals(SimulatedTable.NAME))
            .findAny()
            .orElseThrow(() -> new AssertionError("the recovery did not find the table"))
            .headSnapshotId();
    cluster.setAcceptsClients(true);
    return snapshotId;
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
