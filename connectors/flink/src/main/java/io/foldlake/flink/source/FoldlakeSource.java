package io.foldlake.flink.source;

import io.foldlake.flink.TableReference;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.DynamicParallelismInference;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot, and in streaming mode the changes after it, with one split for each bucket.
 *
 * @param fieldIds the field id of each column of {@code rowType}, by name
 * @param hasIdleTimeout whether it runs as a {@link SingleReaderSource}
 * @param submissionSnapshot the start of a job without state, or null if the enumerator chooses it
 */
record FoldlakeSource(
    TableReference table,
    int bucketCount,
    RowType rowType,
    Map<String, Integer> fieldIds,
    List<ColumnFilter> filters,
    @Nullable WatermarkStrategy<RowData> watermarkStrategy,
    boolean hasIdleTimeout,
    ScanSettings settings,
    @Nullable SubmissionSnapshot submissionSnapshot)
    implements Source<RowData, BucketSplit, EnumeratorState>, DynamicParallelismInference {

  @Override
  public Boundedness getBoundedness() {
    return settings.isBatch() ? Boundedness.BOUNDED : Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public int inferParallelism(Context context) {
    return Math.min(bucketCount, context.getParallelismInferenceUpperBound());
  }

  @Override
  public SourceReader<RowData, BucketSplit> createReader(SourceReaderContext context) {
    return new BucketReader(this, context);
  }

  @Override
  public SplitEnumerator<BucketSplit, EnumeratorState> createEnumerator(
      SplitEnumeratorContext<BucketSplit> context) {
    return new BucketEnumerator(this, context, null);
  }

  @Override
  public SplitEnumerator<BucketSplit, EnumeratorState> restoreEnumerator(
      SplitEnumeratorContext<BucketSplit> context, EnumeratorState state) {
    try {
      return new BucketEnumerator(this, context, state);
    } catch (RuntimeException e) {
      return new FailedEnumerator(e);
    }
  }

  @Override
  public SimpleVersionedSerializer<BucketSplit> getSplitSerializer() {
    return new StateSerializer<>(
        1, BucketSplit::writeSplit, (input, version) -> BucketSplit.readSplit(input));
  }

  @Override
  public SimpleVersionedSerializer<EnumeratorState> getEnumeratorCheckpointSerializer() {
    return new StateSerializer<>(
        EnumeratorState.VERSION, EnumeratorState::writeState, EnumeratorState::readState);
  }

  int hashFilters() {
    return filters.stream()
        .map(filter -> filter.column() + filter.operator() + filter.value())
        .sorted()
        .toList()
        .hashCode();
  }
}
