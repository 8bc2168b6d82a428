package io.foldlake.flink.sink;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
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
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key that moves between statements. The new row can arrive before the retraction of the
 * old one, so each retraction is followed by the other statements' rows of its key. The last field
 * of an input row is the id of its statement.
 */
@SuppressWarnings("NullAway.Init")
final class StatementMergeOperator extends AbstractStreamOperator<RowData>
    implements OneInputStreamOperator<RowData, RowData> {
  private static final long serialVersionUID = 1;

  /**
   * An input of the merge.
   *
   * @param rowType the columns as the statement declares its table
   * @param needsChainBreak whether no operator of the merge may be chained to {@code rows}
   */
  record Statement(Transformation<RowData> rows, RowType rowType, boolean needsChainBreak) {}

  private final RowType storedType;
  private final SinkSettings settings;
  private final RowDataSerializer serializer;
  private final int[] columnIndexes;

  /** The index in a stored row of each field of an output row. */
  private final int[] outputIndexes;

  private final RowDataSerializer valueSerializer;
  private final List<Integer> statementIds;

  /**
   * The id of each statement in the state of 5e43f8cd, which depends on the sink's column names.
   */
  private final List<Integer> legacyIds;

  /** Reads the version of a stored row. Null if the table has no version column. */
  private final RowData.@Nullable FieldGetter versionGetter;

  /**
   * At most one row of each statement, in the order of arrival. A retraction stays while the key
   * has a row of an unknown statement, to record that this row is not its statement's.
   */
  private transient ListState<RowData> liveRows;

  private transient StatementHistory history;
  private transient LiveRowsSchema schema;

  private StatementMergeOperator(
      RowType indexedType,
      RowType storedType,
      SinkSettings settings,
      List<Integer> statementIds,
      List<Integer> legacyIds) {
    this.storedType = storedType;
    this.settings = settings;
    this.statementIds = statementIds;
    this.legacyIds = legacyIds;
    valueSerializer = new RowDataSerializer(storedType);
    serializer = new RowDataSerializer(indexedType);
    columnIndexes = IntStream.range(0, storedType.getFieldCount()).toArray();
    outputIndexes =
        settings.rowType().getFieldNames().stream().mapToInt(storedType::getFieldIndex).toArray();
    if (settings.versionFieldIndex() < 0) {
      versionGetter = null;
    } else {
      int versionIndex = outputIndexes[settings.versionFieldIndex()];
      versionGetter = RowData.createFieldGetter(storedType.getTypeAt(versionIndex), versionIndex);
    }
  }

  /**
   * @param settings those of the writer that receives the result
   */
  static DataStream<RowData> addOperator(
      StreamExecutionEnvironment environment,
      List<Statement> statements,
      SinkSettings settings,
      ProviderContext provider) {
    RowType storedType = deriveStoredType(statements);
    List<LogicalType> fieldTypes = new ArrayList<>(storedType.getChildren());
    fieldTypes.add(new IntType());
    RowType indexedType = RowType.of(fieldTypes.toArray(LogicalType[]::new));
    List<Integer> statementIds =
        computeStatementIds(
            statements,
            node -> node.getNameIndependentDescription(false),
            node -> node.getNameIndependentDescription(true));
    List<Integer> legacyIds =
        computeStatementIds(
            statements, PlanNode::getSinkIndependentDescription, PlanNode::getStableDescription);
    List<Transformation<RowData>> inputs = new ArrayList<>();
    for (Statement statement : statements) {
      int index = inputs.size();
      int statementId = statementIds.get(index);
      Transformation<RowData> rows = statement.rows();
      Transformation<RowData> indexed =
          new DataStream<>(environment, rows)
              .map(
                  createRowMapper(statement.rowType(), storedType, statementId),
                  InternalTypeInfo.of(indexedType))
              .name("StatementIndex")
              .getTransformation();
      indexed.setParallelism(rows.getParallelism(), rows.isParallelismConfigured());
      provider
          .generateUid("foldlake-statement-index")
          .ifPresent(uid -> indexed.setUid(uid + "-" + index));
      if (statement.needsChainBreak()) {
        startNewChain(indexed);
      }
      inputs.add(indexed);
    }
    SingleOutputStreamOperator<RowData> merged =
        ChangeOrder.partitionByKey(
                new DataStream<>(environment, new UnionTransformation<>(inputs)),
                storedType,
                settings.primaryKey())
            .transform(
                "StatementMerge",
                InternalTypeInfo.of(settings.rowType()),
                new StatementMergeOperator(
                    indexedType, storedType, settings, statementIds, legacyIds));
    provider.generateUid("foldlake-statement-merge").ifPresent(merged::uid);
    return merged;
  }

  static void startNewChain(Transformation<?> operator) {
    ((PhysicalTransformation<?>) operator).setChainingStrategy(ChainingStrategy.HEAD);
  }

  /** Returns the declared type if all statements have the same, or else all columns by name. */
  private static RowType deriveStoredType(List<Statement> statements) {
    RowType firstType = statements.get(0).rowType();
    if (statements.stream().map(Statement::rowType).allMatch(firstType::equals)) {
      return firstType;
    }
    Map<String, RowType.RowField> fields = new TreeMap<>();
    for (Statement statement : statements) {
      statement.rowType().getFields().forEach(field -> fields.put(field.getName(), field));
    }
    return new RowType(List.copyOf(fields.values()));
  }

  /** Maps a row to {@code storedType} and {@code statementId}. An undeclared column is null. */
  private static MapFunction<RowData, RowData> createRowMapper(
      RowType rowType, RowType storedType, int statementId) {
    int idIndex = rowType.getFieldCount();
    int[] fieldIndexes =
        IntStream.concat(
                storedType.getFieldNames().stream()
                    .mapToInt(rowType::getFieldIndex)
                    .map(index -> index < 0 ? idIndex + 1 : index),
                IntStream.of(idIndex))
            .toArray();
    return row ->
        ProjectedRowData.from(fieldIndexes)
            .replaceRow(
                new JoinedRowData(row.getRowKind(), row, GenericRowData.of(statementId, null)));
  }

  /**
   * Returns a distinct hash of each statement's operators. Ids are negative, since the state of
   * 9376b3e5 has the statement's index in the same field.
   */
  private static List<Integer> computeStatementIds(
      List<Statement> statements,
      Function<PlanNode, String> describeWithoutNulls,
      Function<PlanNode, String> describeWithNulls) {
    List<PlanNode> plans = statements.stream().map(Statement::rows).map(PlanNode::new).toList();
    List<Integer> hashes =
        plans.stream().map(plan -> hashPlan(plan, describeWithoutNulls)).toList();
    List<Integer> ids = new ArrayList<>();
    for (int index = 0; index < plans.size(); index++) {
      int hash = hashes.get(index);
      if (Collections.frequency(hashes, hash) > 1) {
        // These statements can differ in the sink columns that they omit.
        hash = hashPlan(plans.get(index), describeWithNulls);
      }
      int id = hash | Integer.MIN_VALUE;
      while (ids.contains(id)) {
        id = (id + 1) | Integer.MIN_VALUE;
      }
      ids.add(id);
    }
    return ids;
  }

  private static int hashPlan(PlanNode node, Function<PlanNode, String> describeNode) {
    int hash = describeNode.apply(node).hashCode();
    for (PlanNode input : node.getInputs()) {
      hash = 31 * hash + hashPlan(input, describeNode);
    }
    return hash;
  }

  @Override
  public void open() throws Exception {
    liveRows = schema.openRows(getKeyedStateStore(), getKeyedStateBackend());
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    history =
        new StatementHistory(
            context.getOperatorStateStore(), statementIds, this::upgradeStatementId);
    schema =
        new LiveRowsSchema(
            context.getOperatorStateStore(), storedType, settings, statementIds, legacyIds);
  }

  @Override
  public OperatorSnapshotFutures snapshotState(
      long checkpointId, long timestamp, CheckpointOptions options, CheckpointStreamFactory factory)
      throws Exception {
    schema.snapshotSchema(
        options.getCheckpointType().isSavepoint()
            || !CheckpointingOptions.isUnalignedCheckpointEnabled(
                getContainingTask().getJobConfiguration()));
    return super.snapshotState(checkpointId, timestamp, options, factory);
  }

  @Override
  public void processElement(StreamRecord<RowData> element) throws Exception {
    RowData change = element.getValue();
    List<RowData> rows = new ArrayList<>();
    liveRows.get().forEach(rows::add);
    rows.removeIf(row -> history.isRemoved(getStatementId(row)));
    emitRow(change);
    OptionalInt replacedIndex = findReplacedRow(rows, change);
    if (replacedIndex.isPresent()) {
      RowData replacedRow = rows.get(replacedIndex.getAsInt());
      if (!isLateRow(change, replacedRow)) {
        rows.remove(replacedIndex.getAsInt());
      } else if (!isUnknown(replacedRow)) {
        return;
      }
    }
    boolean hasUnknownRow =
        rows.stream().anyMatch(row -> isUnknown(row) && RowDataUtil.isAccumulateMsg(row));
    if (RowDataUtil.isRetractMsg(change)) {
      rows.stream().filter(RowDataUtil::isAccumulateMsg).forEach(this::emitRow);
    }
    if (hasUnknownRow || RowDataUtil.isAccumulateMsg(change)) {
      rows.add(serializer.toBinaryRow(change).copy());
    }
    if (!hasUnknownRow) {
      rows.removeIf(RowDataUtil::isRetractMsg);
    }
    liveRows.update(rows);
  }

  /** Returns whether the version column makes the table ignore {@code change} after {@code row}. */
  private boolean isLateRow(RowData change, RowData row) {
    if (versionGetter == null
        || RowDataUtil.isRetractMsg(change)
        || RowDataUtil.isRetractMsg(row)) {
      return false;
    }
    Object version = versionGetter.getFieldOrNull(change);
    Object storedVersion = versionGetter.getFieldOrNull(row);
    // The sink refuses a row without a version.
    return version != null
        && storedVersion != null
        && !VersionResetOperator.selectHigher(version, storedVersion).equals(version);
  }

  private boolean isUnknown(RowData row) {
    return !statementIds.contains(getStatementId(row));
  }

  /**
   * Returns the index in {@code rows} of the row that {@code change} replaces or retracts. A
   * restored row whose id is not in {@code statementIds} can be of the statement before an edit.
   */
  private OptionalInt findReplacedRow(List<RowData> rows, RowData change) {
    int statementId = getStatementId(change);
    Predicate<RowData> hasSameId = row -> getStatementId(row) == statementId;
    Predicate<RowData> hasSameIndex =
        row -> getStatementId(row) == statementIds.indexOf(statementId);
    Predicate<RowData> canBeOwnRow =
        row ->
            isUnknown(row)
                && RowDataUtil.isAccumulateMsg(row)
                && !history.haveRunTogether(getStatementId(row), statementId);
    Predicate<RowData> isRetracted =
        row ->
            RowDataUtil.isRetractMsg(change)
                && serializeValues(row).equals(serializeValues(change));
    return Stream.of(
            hasSameId,
            hasSameIndex.and(isRetracted),
            canBeOwnRow.and(isRetracted),
            hasSameIndex,
            canBeOwnRow.and(row -> getStatementId(row) < 0))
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
    return upgradeStatementId(row.getInt(columnIndexes.length));
  }

  private int upgradeStatementId(int storedId) {
    int index = statementIds.contains(storedId) ? -1 : legacyIds.indexOf(storedId);
    return index < 0 ? storedId : statementIds.get(index);
  }

  private void emitRow(RowData row) {
    output.collect(new StreamRecord<>(ProjectedRowData.from(outputIndexes).replaceRow(row)));
  }
}
