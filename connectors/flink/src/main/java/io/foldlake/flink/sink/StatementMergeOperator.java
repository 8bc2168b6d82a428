package io.foldlake.flink.sink;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.types.RowKind;

/**
 * Keeps a key that moves between two statements which Flink has merged into one sink. The new row
 * can arrive before the retraction of the old one, so each retraction is followed by the rows that
 * the key still has.
 */
@SuppressWarnings("NullAway.Init")
final class StatementMergeOperator extends AbstractStreamOperator<RowData>
    implements OneInputStreamOperator<RowData, RowData> {
  private static final long serialVersionUID = 1;

  private final RowDataSerializer serializer;
  private transient ListState<RowData> liveRows;

  private StatementMergeOperator(RowDataSerializer serializer) {
    this.serializer = serializer;
  }

  static SingleOutputStreamOperator<RowData> addOperator(
      DataStream<RowData> input, SinkSettings settings) {
    return ChangeOrder.partitionByKey(input, settings)
        .transform(
            "StatementMerge",
            input.getType(),
            new StatementMergeOperator(new RowDataSerializer(settings.rowType())));
  }

  @Override
  public void open() throws Exception {
    liveRows = getRuntimeContext().getListState(new ListStateDescriptor<>("live-rows", serializer));
  }

  @Override
  public void processElement(StreamRecord<RowData> element) throws Exception {
    boolean isRetraction = RowDataUtil.isRetractMsg(element.getValue());
    RowData row = serializer.toBinaryRow(element.getValue()).copy();
    row.setRowKind(RowKind.INSERT);
    output.collect(element);
    if (!isRetraction) {
      liveRows.add(row);
      return;
    }
    List<RowData> rows = new ArrayList<>();
    liveRows.get().forEach(rows::add);
    if (!rows.isEmpty()) {
      // The before-image of a row with a nondeterministic column equals no row.
      rows.remove(Math.max(0, rows.indexOf(row)));
      liveRows.update(rows);
      rows.forEach(remaining -> output.collect(new StreamRecord<>(serializer.copy(remaining))));
    }
  }
}
