package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.functions.AsyncScalarFunction;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;

/** A stop at a snapshot in a job whose other statement needs unaligned checkpoints. */
public class FlinkAlignedCheckpointFailureTest extends StoppedJobFixture {
  public static final class IdentityFunction extends AsyncScalarFunction {
    private static final long serialVersionUID = 1;

    public void eval(CompletableFuture<Integer> result, Integer value) {
      result.complete(value);
    }
  }

  /** Declines aligned checkpoints. Flink counts that as it does an expiry, which needs timing. */
  private static final class DecliningOperator extends AbstractStreamOperator<Integer>
      implements OneInputStreamOperator<Row, Integer> {
    private static final long serialVersionUID = 1;

    private final boolean recoversAfterUnalignedCheckpoint;
    private boolean hasDeclined;
    private boolean hasRecovered;

    DecliningOperator(boolean recoversAfterUnalignedCheckpoint) {
      this.recoversAfterUnalignedCheckpoint = recoversAfterUnalignedCheckpoint;
    }

    @Override
    public void processElement(StreamRecord<Row> element) {}

    @Override
    public OperatorSnapshotFutures snapshotState(
        long checkpointId,
        long timestamp,
        CheckpointOptions options,
        CheckpointStreamFactory factory)
        throws Exception {
      OperatorSnapshotFutures snapshot =
          super.snapshotState(checkpointId, timestamp, options, factory);
      if (options.needsChannelState()) {
        hasRecovered = hasDeclined && recoversAfterUnalignedCheckpoint;
      } else if (!hasRecovered && !options.getCheckpointType().isSavepoint()) {
        hasDeclined = true;
        snapshot.setKeyedStateRawFuture(
            new FutureTask<>(() -> {
              throw new IOException("Declined aligned checkpoint_id=" + checkpointId);
            }));
      }
      return snapshot;
    }
  }

  FlinkAlignedCheckpointFailureTest(FlinkTestCluster cluster) {
    super(cluster);
    tables.createTemporarySystemFunction("copy_value", IdentityFunction.class);
    enableUnalignedCheckpoints();
  }

  @Test
  void reachesStopWithoutAlignedCheckpointIfOperatorIsChainedToSource() throws Exception {
    checkStop(
        "SELECT id, copy_value(weight) FROM %s",
        new DecliningOperator(/* recoversAfterUnalignedCheckpoint= */ false));
  }

  @Test
  void retriesFailedAlignedCheckpointAfterUnalignedCheckpoint() throws Exception {
    checkStop(
        "SELECT copy_value(MAX(id)), weight FROM %s GROUP BY weight",
        new DecliningOperator(/* recoversAfterUnalignedCheckpoint= */ true));
  }

  private void checkStop(String query, DecliningOperator operator) throws InterruptedException {
    StreamTableEnvironment streams = (StreamTableEnvironment) tables;
    tables.executeSql(
        "CREATE TEMPORARY TABLE generated_rows (id INT)"
            + " WITH ('connector' = 'datagen', 'rows-per-second' = '100')");
    tables.executeSql(
        "CREATE TEMPORARY TABLE discarded_rows (id INT) WITH ('connector' = 'blackhole')");
    streams.createTemporaryView(
        "declining",
        streams
            .toDataStream(tables.from("generated_rows"))
            .transform("declining", Types.INT, operator));
    runJob(
        ("EXECUTE STATEMENT SET BEGIN INSERT INTO %s %s ON CONFLICT DO DEDUPLICATE;"
                + " INSERT INTO discarded_rows SELECT * FROM declining; END")
            .formatted(
                sinkName,
                query.formatted("consumed /*+ OPTIONS('scan.stop-snapshot-id' = '1') */")));
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
  }
}
