package io.foldlake.flink.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
import org.apache.flink.types.RowKind;

/**
 * Keeps a key that moves between statements. The new row can arrive before the retraction of the
 * old one, so each retraction is followed by the other statements' rows of its key. The last field
 * of an input row is the id of its statement.
 */
@SuppressWarnings("NullAway.Init")
final class StatementMergeOperator extends AbstractStreamOperator<RowData>
    implements OneInputStreamOperator<RowData, RowData> {
  private static final long serialVersionUID = 1;

  private final RowDataSerializer serializer;
  private final int[] columnIndexes;
  private final RowDataSerializer valueSerializer;
  private final List<Integer> statementIds;

  /** At most one row of each statement, in the order of arrival. */
  private transient ListState<RowData> liveRows;

  private StatementMergeOperator(RowType indexedType, RowType rowType, List<Integer> statementIds) {
    this.statementIds = statementIds;
    valueSerializer = new RowDataSerializer(rowType);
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
    List<Integer> statementIds = computeStatementIds(statements);
    List<Transformation<RowData>> inputs = new ArrayList<>();
    for (Transformation<RowData> statement : statements) {
      int index = inputs.size();
      int statementId = statementIds.get(index);
      Transformation<RowData> indexed =
          new DataStream<>(environment, statement)
              .<RowData>map(
                  row -> new JoinedRowData(row.getRowKind(), row, GenericRowData.of(statementId)),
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
                new StatementMergeOperator(indexedType, settings.rowType(), statementIds));
    provider.generateUid("foldlake-statement-merge").ifPresent(merged::uid);
    return merged;
  }

  /**
   * Returns a distinct hash of each statement's operators. Ids are negative, since the state of
   * 9376b3e5 has the statement's index in the same field.
   */
  private static List<Integer> computeStatementIds(List<Transformation<RowData>> statements) {
    List<Integer> ids = new ArrayList<>();
    for (Transformation<RowData> statement : statements) {
      int id = hashPlan(new PlanNode(statement)) | Integer.MIN_VALUE;
      while (ids.contains(id)) {
        id = (id + 1) | Integer.MIN_VALUE;
      }
      ids.add(id);
    }
    return ids;
  }

  private static int hashPlan(PlanNode node) {
    int hash = node.getDescription().hashCode();
    for (PlanNode input : node.getInputs()) {
      hash = 31 * hash + hashPlan(input);
    }
    return hash;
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
    findReplacedRow(rows, change).ifPresent(index -> rows.remove(index));
    emitRow(change);
    if (RowDataUtil.isRetractMsg(change)) {
      rows.forEach(this::emitRow);
    } else {
      rows.add(serializer.toBinaryRow(change).copy());
    }
    liveRows.update(rows);
  }

  /**
   * Returns the index in {@code rows} of the row that {@code change} replaces or retracts. A
   * restored row whose id is not in {@code statementIds} can belong to any statement.
   */
  private OptionalInt findReplacedRow(List<RowData> rows, RowData change) {
    int statementId = getStatementId(change);
    Predicate<RowData> hasSameId = row -> getStatementId(row) == statementId;
    Predicate<RowData> hasSameIndex =
        row -> getStatementId(row) == statementIds.indexOf(statementId);
    Predicate<RowData> hasUnknownId = row -> !statementIds.contains(getStatementId(row));
    Predicate<RowData> isRetracted =
        row ->
            RowDataUtil.isRetractMsg(change)
                && serializeValues(row).equals(serializeValues(change));
    return Stream.of(
            hasSameId,
            hasSameIndex.and(isRetracted),
            hasUnknownId.and(isRetracted),
            hasSameIndex,
            hasUnknownId.and(row -> getStatementId(row) < 0))
        .flatMapToInt(
            rule -> IntStream.range(0, rows.size()).filter(index -> rule.test(rows.get(index))))
        .findFirst();
  }

  private RowData serializeValues(RowData row) {
    RowData values =
        valueSerializer.toBinaryRow(ProjectedRowData.from(columnIndexes).replaceRow(row)).copy();
    values.setRowKind(RowKind.INSERT);
    return values;
  }

  private int getStatementId(RowData row) {
    return row.getInt(columnIndexes.length);
  }

  private void emitRow(RowData row) {
    output.collect(new StreamRecord<>(ProjectedRowData.from(columnIndexes).replaceRow(row)));
  }
}
