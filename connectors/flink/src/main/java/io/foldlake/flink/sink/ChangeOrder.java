package io.foldlake.flink.sink;

import java.util.List;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.table.connector.Projection;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.utils.ProjectedRowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * Keeps the changes of a key in order on their way to the sink. Between operators of different
 * parallelism, as behind a union, Flink distributes rows round-robin unless the plan has an
 * exchange.
 */
final class ChangeOrder {
  private ChangeOrder() {}

  /**
   * Sets the parallelism to 1 from each round-robin edge to the next exchange or to {@code step}.
   */
  static void removeRoundRobinEdges(Transformation<?> step, int defaultParallelism) {
    if (new PlanNode(step).isSource()) {
      return;
    }
    for (Transformation<?> input : step.getInputs()) {
      removeRoundRobinEdges(input, defaultParallelism);
      if (!(step instanceof PartitionTransformation || input instanceof PartitionTransformation)
          && getParallelism(input, defaultParallelism)
              != getParallelism(step, defaultParallelism)) {
        step.setParallelism(1);
      }
    }
  }

  static KeyedStream<RowData, RowData> partitionByKey(
      DataStream<RowData> input, RowType rowType, List<String> primaryKey) {
    int[] keyIndexes = primaryKey.stream().mapToInt(rowType::getFieldIndex).toArray();
    RowType keyType = (RowType) Projection.of(keyIndexes).project(rowType);
    RowDataSerializer keySerializer = new RowDataSerializer(keyType);
    return input.<RowData>keyBy(
        row -> {
          RowData key =
              keySerializer.toBinaryRow(ProjectedRowData.from(keyIndexes).replaceRow(row)).copy();
          key.setRowKind(RowKind.INSERT);
          return key;
        },
        InternalTypeInfo.of(keyType));
  }

  private static int getParallelism(Transformation<?> step, int defaultParallelism) {
    return step.getParallelism() > 0 ? step.getParallelism() : defaultParallelism;
  }
}
