package io.foldlake.flink.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.foldlake.client.Table;
import io.foldlake.flink.ConnectionSettings;
import io.foldlake.flink.TableReference;
import io.foldlake.integration.FlinkTestCluster;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.types.logical.RowType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the calls of the enumerator's worker thread at chosen points. */
@ExtendWith(FlinkTestCluster.Resolver.class)
class FlinkEnumeratorTest {
  private final Queue<Callable<?>> workerCalls = new ArrayDeque<>();
  private final FlinkTestCluster cluster;

  FlinkEnumeratorTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  @SuppressWarnings("unchecked")
  private BucketEnumerator createEnumerator(Table table) {
    var connection = new ConnectionSettings(cluster.getEndpoints(), null, null, true);
    return new BucketEnumerator(
        new FoldlakeSource(
            new TableReference(connection, table.getName(), table.getTableId(), 0),
            1,
            new RowType(List.of()),
            Map.of(),
            List.of(),
            null,
            false,
            ScanSettings.parseOptions(new Configuration(), /* isBatch= */ false),
            null),
        Reflection.newProxy(
            SplitEnumeratorContext.class,
            (_, _, arguments) -> workerCalls.add((Callable<?>) arguments[0])),
        null);
  }

  @Test
  void recordsFinishedScanAtOnceAndRepeatsFailedUnpin() throws Exception {
    Table table =
        cluster.client.createTable(
            "enumerated",
            new Schema(List.of(Field.notNullable("id", new ArrowType.Int(32, true)))),
            List.of("id"),
            1,
            Map.of("snapshot_retention", "1s"));
    long snapshotId = cluster.commitRows(table.getName(), List.of(1));
    var finishedScan =
        new BucketEnumerator.CheckpointedSplits(
            List.of(new BucketSplit(0, snapshotId, false, 0)), false);
    try (BucketEnumerator enumerator = createEnumerator(table)) {
      cluster.commitRows(table.getName(), List.of(2));
      assertThat(enumerator.snapshotState(1).isScanning()).isTrue();
      enumerator.handleSourceEvent(0, finishedScan);
      assertThat(enumerator.snapshotState(2).isScanning()).isFalse();

      Thread.currentThread().interrupt();
      try {
        assertThatThrownBy(workerCalls.remove()::call).hasStackTraceContaining("unpinSnapshot");
      } finally {
        Thread.interrupted();
      }
      assertThat(enumerator.snapshotState(3).isScanning()).isFalse();
      enumerator.handleSourceEvent(0, finishedScan);
      workerCalls.remove().call();
      FlinkTestCluster.awaitExpiry(table, snapshotId);
    }
  }
}
