package io.foldlake.flink.source;

import java.io.IOException;
import java.util.Optional;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;

/**
 * The last checkpoint of a job in which an asynchronous operator stored rows of a source with
 * {@code scan.stop-snapshot-id}. The job manager keeps it, and an operator reports before it
 * acknowledges the checkpoint, so the value is final when a source learns of the checkpoint's
 * completion. The same holds for the last checkpoint whose barrier could overtake such rows.
 */
public final class PendingRows {
  private static final String AGGREGATE_PREFIX = "foldlake-pending-rows-";
  private static final String UNALIGNED_PREFIX = "foldlake-unaligned-checkpoint-";
  private static final long NO_CHECKPOINT = -1;

  private static final class MaxFunction implements AggregateFunction<Long, Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public Long createAccumulator() {
      return NO_CHECKPOINT;
    }

    @Override
    public Long add(Long value, Long accumulator) {
      return Math.max(value, accumulator);
    }

    @Override
    public Long getResult(Long accumulator) {
      return accumulator;
    }

    @Override
    public Long merge(Long first, Long second) {
      return Math.max(first, second);
    }
  }

  private PendingRows() {}

  /** Returns the id of the table that {@code source} reads, if it has a stop snapshot. */
  public static Optional<String> findStoppingTableId(Source<?, ?, ?> source) {
    return (source instanceof SingleReaderSource single ? single.source() : source)
                instanceof FoldlakeSource scan
            && scan.settings().stopSnapshotId() != null
        ? Optional.of(scan.table().tableId())
        : Optional.empty();
  }

  public static void reportCheckpoint(RuntimeContext context, String tableId, long checkpointId)
      throws IOException {
    updateLastCheckpoint(context, AGGREGATE_PREFIX + tableId, checkpointId);
  }

  public static void reportUnalignedCheckpoint(
      RuntimeContext context, String tableId, long checkpointId) throws IOException {
    updateLastCheckpoint(context, UNALIGNED_PREFIX + tableId, checkpointId);
  }

  /** Returns whether {@code checkpointId} or a later checkpoint has pending rows of the table. */
  static boolean hasPendingRows(RuntimeContext context, String tableId, long checkpointId)
      throws IOException {
    return updateLastCheckpoint(context, AGGREGATE_PREFIX + tableId, NO_CHECKPOINT) >= checkpointId;
  }

  /** Returns whether {@code checkpointId} or a later checkpoint was reported as unaligned. */
  static boolean isUnaligned(RuntimeContext context, String tableId, long checkpointId)
      throws IOException {
    return updateLastCheckpoint(context, UNALIGNED_PREFIX + tableId, NO_CHECKPOINT) >= checkpointId;
  }

  private static long updateLastCheckpoint(
      RuntimeContext context, String aggregateName, long checkpointId) throws IOException {
    return ((StreamingRuntimeContext) context)
        .getGlobalAggregateManager()
        .updateGlobalAggregate(aggregateName, checkpointId, new MaxFunction());
  }
}
