package io.foldlake.flink.source;

import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.source.DataStreamScanProvider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;

/**
 * Runs a source that has an idle timeout in one subtask. Flink does not wait for an idle subtask,
 * so the watermark of the first of several to emit a snapshot would make the others' rows late.
 *
 * <p>The parallelism of a {@code SourceProvider} would add an exchange, and so change the operator
 * ids by which Flink restores state.
 */
record SingleReaderProvider(FoldlakeSource source) implements DataStreamScanProvider {
  @Override
  public DataStream<RowData> produceDataStream(
      ProviderContext context, StreamExecutionEnvironment environment) {
    SingleOutputStreamOperator<RowData> rows =
        environment
            .fromSource(
                source,
                WatermarkStrategy.noWatermarks(),
                context.getName(),
                InternalTypeInfo.of(source.rowType()))
            .setParallelism(1)
            .setDescription(context.getDescription());
    context.generateUid("source").ifPresent(rows::uid);
    return rows;
  }

  @Override
  public boolean isBounded() {
    return source.settings().isBatch();
  }
}
