package io.foldlake.flink.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.data.utils.JoinedRowData;
import org.apache.flink.table.data.utils.ProjectedRowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.IntType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;

/**
 * Keeps a key that moves between statements. The new row can arrive before the retraction of the
 * old one, so each retraction is followed by the other statements' rows of its key. The last field
 * of an input row is the index of its statement.
 */
@SuppressWarnings("NullAway.Init")
final class StatementMergeOperator extends AbstractStreamOperator<RowData>
    implements OneInputStreamOperator<RowData, RowData> {
  private static final long serialVersionUID = 1;

  private final RowDataSerializer serializer;
  private final int[] columnIndexes;

  /** At most one row of each statement, in the order of arrival. */
  private transient ListState<RowData> liveRows;

  private StatementMergeOperator(RowType indexedType) {
    serializer = new RowDataSerializer(indexedType);
    columnIndexes = IntStream.range(0, indexedType.getFieldCount() - 1).toArray();
  }

  static DataStream<RowData> addOperator(
      StreamExecutionEnvironment environment,
      List<Transformation<RowData>> statements,
      SinkSettings settings,
      ProviderContext provider) {
    List<LogicalType> fieldTypes = new ArrayList<>(settings.rowType().getChildren());
    fieldTypes.add(new IntType());
    RowType indexedType = RowType.of(fieldTypes.toArray(LogicalType[]::new));
    List<Transformation<RowData>> inputs = new ArrayList<>();
    for (Transformation<RowData> statement : statements) {
      int index = inputs.size();
      Transformation<RowData> indexed =
          new DataStream<>(environment, statement)
              .<RowData>map(
                  row -> new JoinedRowData(row.getRowKind(), row, GenericRowData.of(index)),
                  InternalTypeInfo.of(indexedType))
              .name("StatementIndex")
              .getTransformation();
      indexed.setParallelism(statement.getParallelism(), statement.isParallelismConfigured());
      provider
          .generateUid("foldlake-statement-index")
          .ifPresent(uid -> indexed.setUid(uid + "-" + index));
      inputs.add(indexed);
    }
    SingleOutputStreamOperator<RowData> merged =
        ChangeOrder.partitionByKey(
                new DataStream<>(environment, new UnionTransformation<>(inputs)), settings)
            .transform(
                "StatementMerge",
                InternalTypeInfo.of(settings.rowType()),
                new StatementMergeOperator(indexedType));
    provider.generateUid("foldlake-statement-merge").ifPresent(merged::uid);
    return merged;
  }

  @Override
  public void open() throws Exception {
    liveRows = getRuntimeContext().getListState(new ListStateDescriptor<>("live-rows", serializer));
  }

  @Override
  public void processElement(StreamRecord<RowData> element) throws Exception {
    RowData change = element.getValue();
    List<RowData> rows = new ArrayList<>();
    liveRows.get().forEach(rows::add);
    rows.removeIf(row -> getStatementIndex(row) == getStatementIndex(change));
    emitRow(change);
    if (RowDataUtil.isRetractMsg(change)) {
      rows.forEach(this::emitRow);
    } else {
      rows.add(serializer.toBinaryRow(change).copy());
    }
    liveRows.update(rows);
  }

  private int getStatementIndex(RowData row) {
    return row.getInt(columnIndexes.length);
  }

  private void emitRow(RowData row) {
    output.collect(new StreamRecord<>(ProjectedRowData.from(columnIndexes).replaceRow(row)));
  }
}
