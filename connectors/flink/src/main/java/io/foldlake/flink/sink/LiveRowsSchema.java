package io.foldlake.flink.sink;

import static java.util.Objects.requireNonNull;

import io.foldlake.flink.UnrecoverableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.KeyedStateStore;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.runtime.state.KeyedStateBackend;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.utils.JoinedRowData;
import org.apache.flink.table.data.utils.ProjectedRowData;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.IntType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeParser;

/**
 * Records the columns of the rows that {@link StatementMergeOperator} stores, and migrates the rows
 * when a job restores them with other columns. A serializer could not do that: the heap backend
 * keeps restored rows as the previous serializer has read them.
 */
final class LiveRowsSchema {
  private static final String ROW_TYPE = "row-type";
  private static final String MIGRATION_COUNT = "migration-count";
  private static final String STATEMENT_IDS = "statement-ids";
  private static final String IS_ALIGNED = "is-aligned";

  private final BroadcastState<String, String> state;
  private final String tableName;
  private final List<String> columnNames;
  private final String sortedStatementIds;
  private final String sortedLegacyIds;

  /** Each column is named by its field id, which a rename keeps. The statement's id is last. */
  private final RowType rowType;

  private int migrationCount;

  LiveRowsSchema(
      OperatorStateStore store,
      RowType storedType,
      SinkSettings settings,
      List<Integer> statementIds,
      List<Integer> legacyIds)
      throws Exception {
    state =
        store.getBroadcastState(
            new MapStateDescriptor<>("live-rows-schema", Types.STRING, Types.STRING));
    tableName = settings.table().name();
    columnNames = storedType.getFieldNames();
    sortedStatementIds = statementIds.stream().sorted().toList().toString();
    sortedLegacyIds = legacyIds.stream().sorted().toList().toString();
    List<RowType.RowField> fields = new ArrayList<>();
    for (RowType.RowField column : storedType.getFields()) {
      int fieldId =
          requireNonNull(
              settings.fieldIds().get(column.getName()),
              () -> "table=%s has no column=%s".formatted(tableName, column.getName()));
      fields.add(new RowType.RowField(String.valueOf(fieldId), column.getType()));
    }
    fields.add(new RowType.RowField("statement", new IntType()));
    rowType = new RowType(fields);
  }

  /** Returns the keyed state of the rows, with the columns of this job. */
  ListState<RowData> openRows(KeyedStateStore store, KeyedStateBackend<?> backend)
      throws Exception {
    if (!state.contains(ROW_TYPE)) {
      return store.getListState(createDescriptor(rowType));
    }
    migrationCount = Integer.parseInt(state.get(MIGRATION_COUNT));
    if (state.get(ROW_TYPE).equals(rowType.asSerializableString())) {
      return store.getListState(createDescriptor(rowType));
    }
    RowType restoredType =
        (RowType) LogicalTypeParser.parse(state.get(ROW_TYPE), getClass().getClassLoader());
    checkMigration(restoredType);
    return migrateRows(store, backend, restoredType);
  }

  /**
   * @param isAligned whether the checkpoint is known to have no in-flight rows
   */
  void snapshotSchema(boolean isAligned) throws Exception {
    state.putAll(
        Map.of(
            ROW_TYPE, rowType.asSerializableString(),
            MIGRATION_COUNT, String.valueOf(migrationCount),
            STATEMENT_IDS, sortedStatementIds,
            IS_ALIGNED, String.valueOf(isAligned)));
  }

  private void checkMigration(RowType restoredType) throws Exception {
    for (int index = 0; index < columnNames.size(); index++) {
      RowType.RowField field = rowType.getFields().get(index);
      int restoredIndex = restoredType.getFieldIndex(field.getName());
      if (restoredIndex >= 0 && !restoredType.getTypeAt(restoredIndex).equals(field.getType())) {
        throw createRestoreError(
            "column=%s has type=%s, but type=%s in the state; rebuild the table with a new job"
                .formatted(
                    columnNames.get(index),
                    field.getType(),
                    restoredType.getTypeAt(restoredIndex)));
      }
    }
    if (!Boolean.parseBoolean(state.get(IS_ALIGNED))) {
      throw createRestoreError(
          "the checkpoint can be unaligned, with in-flight rows of the previous columns; restore a"
              + " savepoint, or rebuild the table with a new job");
    }
    // The columns can change the id of every statement, and one could then replace another's row.
    if (!Set.copyOf(restoredType.getFieldNames()).equals(Set.copyOf(rowType.getFieldNames()))
        && !List.of(sortedStatementIds, sortedLegacyIds).contains(state.get(STATEMENT_IDS))) {
      throw createRestoreError(
          "the plans of the statements have changed too; restore the previous statements with NULL"
              + " in each added column and edit them at the next savepoint, or rebuild the table"
              + " with a new job");
    }
  }

  private UnrecoverableException createRestoreError(String reason) {
    return new UnrecoverableException(
        "The statements into table=%s cannot restore their state after its columns changed: %s"
            .formatted(tableName, reason));
  }

  /** Moves the rows to a state with another name, since a state keeps its row type. */
  private ListState<RowData> migrateRows(
      KeyedStateStore store, KeyedStateBackend<?> backend, RowType restoredType) throws Exception {
    ListStateDescriptor<RowData> restoredDescriptor = createDescriptor(restoredType);
    migrationCount++;
    ListState<RowData> rows = store.getListState(createDescriptor(rowType));
    RowDataSerializer serializer = new RowDataSerializer(rowType);
    RowData nullField = new GenericRowData(1);
    ProjectedRowData projection =
        ProjectedRowData.from(
            rowType.getFieldNames().stream()
                .mapToInt(restoredType::getFieldIndex)
                .map(index -> index < 0 ? restoredType.getFieldCount() : index)
                .toArray());
    backend.applyToAllKeys(
        VoidNamespace.INSTANCE,
        VoidNamespaceSerializer.INSTANCE,
        restoredDescriptor,
        (key, restoredRows) -> {
          for (RowData row : restoredRows.get()) {
            projection.replaceRow(new JoinedRowData(row.getRowKind(), row, nullField));
            rows.add(serializer.toBinaryRow(projection).copy());
          }
          restoredRows.clear();
        });
    return rows;
  }

  private ListStateDescriptor<RowData> createDescriptor(RowType type) {
    return new ListStateDescriptor<>(
        migrationCount == 0 ? "live-rows" : "live-rows-" + migrationCount,
        new RowDataSerializer(type));
  }
}
