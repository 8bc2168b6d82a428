package io.foldlake.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.ColumnChange;
import io.foldlake.table.metadata.TableAlteration;
import io.foldlake.table.metadata.TableDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Alters a model table at random. Its core columns are only renamed and widened; the extra ones are
 * also added and dropped. An extra value follows from the row's value, which rises with each write
 * and so tells whether the column existed.
 */
final class ExtraColumns {
  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.of(Kind.INT8),
          ColumnType.of(Kind.FLOAT),
          new ColumnType(Kind.DECIMAL, 8, 2, null),
          ColumnType.of(Kind.STRING));

  private final int coreColumnCount;
  private final Map<Integer, Long> firstValuesByFieldId = new ConcurrentHashMap<>();

  ExtraColumns(int coreColumnCount) {
    this.coreColumnCount = coreColumnCount;
  }

  /** Returns the schema with an extra column in front, whose drop moves the key columns. */
  TableSchema prependColumn(TableSchema core) {
    ColumnDefinition extra =
        new ColumnDefinition(coreColumnCount + 1, "leading", TYPES.get(1), true);
    return core.withColumns(Stream.concat(Stream.of(extra), core.columns().stream()).toList());
  }

  /** Applies one random change, which the rows from {@code nextValue} on are written with. */
  TableDefinition alterDefinition(
      TableDefinition definition, int snapshotId, long nextValue, SplittableRandom random) {
    TableSchema schema = definition.schema();
    ColumnDefinition column = schema.columns().get(random.nextInt(schema.columns().size()));
    String newName = "added" + snapshotId;
    ColumnChange change =
        switch (random.nextInt(6)) {
          case 0 -> ColumnChange.renameColumn(column.name(), newName);
          case 1, 2 ->
              ColumnChange.widenColumn(
                  column.name(), widenType(column.type(), schema.getKeyColumns().contains(column)));
          default ->
              column.fieldId() > coreColumnCount && random.nextBoolean()
                  ? ColumnChange.dropColumn(column.name())
                  : ColumnChange.addColumn(newName, TYPES.get(random.nextInt(TYPES.size())));
        };
    if (change.operation() == ColumnChange.Operation.ADD_COLUMN) {
      firstValuesByFieldId.put(definition.getLastFieldId() + 1, nextValue);
    }
    TableDefinition altered = TableAlteration.of(change).applyTo(definition, snapshotId, 0);
    assertThat(altered.revertColumnsTo(snapshotId - 1L).schema()).isEqualTo(schema);
    return TableDefinition.decodeDefinition(altered.encodeDefinition());
  }

  private static ColumnType widenType(ColumnType type, boolean isKey) {
    return switch (type.kind()) {
      case INT8 -> ColumnType.of(Kind.INT16);
      case INT16, INT32 -> ColumnType.of(Kind.INT64);
      case FLOAT -> ColumnType.of(Kind.DOUBLE);
      case DECIMAL ->
          new ColumnType(
              Kind.DECIMAL,
              Math.min(type.precision() + 10, isKey && type.isStoredAsLong() ? 18 : 38),
              type.scale(),
              null);
      default -> type;
    };
  }

  /** Returns the row of {@code schema} whose core columns, by field id, are {@code coreRow}. */
  List<Object> expandRow(TableSchema schema, List<Object> coreRow) {
    List<Object> row = new ArrayList<>();
    for (ColumnDefinition column : schema.columns()) {
      row.add(
          column.fieldId() <= coreColumnCount
              ? coreRow.get(column.fieldId() - 1)
              : computeValue(column, (Long) coreRow.getFirst()));
    }
    return row;
  }

  List<Object> selectCoreRow(TableSchema schema, List<Object> row) {
    return IntStream.rangeClosed(1, coreColumnCount)
        .mapToObj(fieldId -> row.get(schema.findFieldIndex(fieldId)))
        .toList();
  }

  /** Returns the value of an extra column in the row that has {@code rowValue}. */
  Object computeValue(ColumnDefinition column, long rowValue) {
    if (rowValue < firstValuesByFieldId.getOrDefault(column.fieldId(), 0L) || rowValue % 7 == 0) {
      return null;
    }
    byte number = (byte) (rowValue * column.fieldId());
    return switch (column.type().kind()) {
      case FLOAT -> number / 3f;
      case DOUBLE -> (double) (number / 3f);
      case DECIMAL -> BigDecimal.valueOf(number, 2);
      case STRING -> "extra " + number;
      default -> (long) number;
    };
  }
}
