package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.FoldlakeException;
import io.foldlake.server.api.TableRescale;
import io.foldlake.table.metadata.Snapshot;
import java.time.Duration;

/** Multiplies the table's bucket count at random, and retries each request until it succeeds. */
final class TableRescaler {
  private static final int MAX_FACTOR = 8;

  private final SimulatedCluster cluster;
  private final int initialCount;
  private int bucketCount;

  TableRescaler(SimulatedCluster cluster, int initialCount) {
    this.cluster = cluster;
    this.initialCount = initialCount;
    bucketCount = initialCount;
  }

  int getSplitCount() {
    return Integer.numberOfTrailingZeros(bucketCount / initialCount);
  }

  void rescaleTable() {
    var random = cluster.getLoop().getRandom();
    cluster.getClient().sleep(Duration.ofMillis(random.nextInt(2000)));
    int targetCount = Math.min(MAX_FACTOR * initialCount, bucketCount << random.nextInt(1, 3));
    while (true) {
      try {
        Snapshot head =
            cluster.callGateway(
                cluster.chooseNode(),
                service ->
                    TableRescale.rescaleTable(
                        service.openTable(SimulatedTable.NAME, null), targetCount, null));
        assertThat(head.getBuckets()).hasSize(targetCount);
        bucketCount = targetCount;
        return;
      } catch (FoldlakeException e) {
        if (!SimulatedCluster.isCausedByFault(e)) {
          throw e;
        }
        cluster.getClient().sleep(Duration.ofMillis(random.nextInt(400)));
      }
    }
  }
}
