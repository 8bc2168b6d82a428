package io.foldlake.flink.source;

import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SupportsSplitReassignmentOnRecovery;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.table.data.RowData;

/**
 * Reads all buckets of a source that has an idle timeout in subtask 0. Flink does not wait for an
 * idle subtask, so the watermark of the first of several to emit a snapshot would make the others'
 * rows late.
 *
 * <p>The other subtasks stay idle. At a lower parallelism than the next operator's, Flink would
 * distribute the changes of a key among that operator's subtasks.
 */
record SingleReaderSource(FoldlakeSource source)
    implements Source<RowData, BucketSplit, EnumeratorState>, SupportsSplitReassignmentOnRecovery {
  @Override
  public Boundedness getBoundedness() {
    return source.getBoundedness();
  }

  @Override
  public SourceReader<RowData, BucketSplit> createReader(SourceReaderContext context) {
    return source.createReader(context);
  }

  @Override
  public SplitEnumerator<BucketSplit, EnumeratorState> createEnumerator(
      SplitEnumeratorContext<BucketSplit> context) {
    return source.createEnumerator(context);
  }

  @Override
  public SplitEnumerator<BucketSplit, EnumeratorState> restoreEnumerator(
      SplitEnumeratorContext<BucketSplit> context, EnumeratorState state) {
    return source.restoreEnumerator(context, state);
  }

  @Override
  public SimpleVersionedSerializer<BucketSplit> getSplitSerializer() {
    return source.getSplitSerializer();
  }

  @Override
  public SimpleVersionedSerializer<EnumeratorState> getEnumeratorCheckpointSerializer() {
    return source.getEnumeratorCheckpointSerializer();
  }
}
