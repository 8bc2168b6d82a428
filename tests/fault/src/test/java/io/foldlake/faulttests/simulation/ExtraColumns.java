package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.TableDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The columns of a simulated table that the history does not model, and that alterations add and
 * drop. Their values follow from a row's {@code value} and the schema in which it was staged.
 */
final class ExtraColumns {
  static final List<ColumnType> TYPES =
      List.of(
          ColumnType.of(ColumnType.Kind.FLOAT),
          new ColumnType(ColumnType.Kind.DECIMAL, 12, 2, null),
          ColumnType.of(ColumnType.Kind.STRING));

  private final int coreColumnCount;
  private final boolean replacesWholeRows;
  private final Map<Object, Integer> lastFieldIdsByValue = new HashMap<>();

  /** The core columns have the first field ids, and {@code value} is the last of them. */
  ExtraColumns(int coreColumnCount, boolean replacesWholeRows) {
    this.coreColumnCount = coreColumnCount;
    this.replacesWholeRows = replacesWholeRows;
  }

  boolean isExtra(ColumnDefinition column) {
    return column.fieldId() > coreColumnCount;
  }

  /** Returns the row to stage in {@code definition}. */
  List<Object> expandRow(TableDefinition definition, List<Object> coreRow) {
    lastFieldIdsByValue.put(coreRow.getLast(), definition.getLastFieldId());
    return definition.schema().columns().stream()
        .map(column ->
            isExtra(column)
                ? computeValue(column, coreRow.getLast())
                : coreRow.get(column.fieldId() - 1))
        .toList();
  }

  /** Returns the core columns of each row, after checking the others. */
  List<List<Object>> checkRows(TableSchema schema, RowBatch batch) {
    List<List<Object>> coreRows = new ArrayList<>();
    for (List<Object> row : ColumnValues.getRows(schema.columns(), batch)) {
      coreRows.add(
          IntStream.rangeClosed(1, coreColumnCount)
              .mapToObj(fieldId -> row.get(schema.findFieldIndex(fieldId)))
              .toList());
      Object value = coreRows.getLast().getLast();
      for (int index = 0; replacesWholeRows && index < row.size(); index++) {
        ColumnDefinition column = schema.columns().get(index);
        if (isExtra(column)) {
          assertThat(row.get(index))
              .as("%s of the row with value=%s", column, value)
              .isEqualTo(
                  column.fieldId() <= lastFieldIdsByValue.get(value)
                      ? computeValue(column, value)
                      : null);
        }
      }
    }
    return coreRows;
  }

  private static Object computeValue(ColumnDefinition column, Object value) {
    int number = value.hashCode() * column.fieldId();
    return switch (column.type().kind()) {
      case FLOAT -> number / 3f;
      case DOUBLE -> (double) (number / 3f);
      case DECIMAL -> BigDecimal.valueOf(number, 2);
      default -> "extra " + number;
    };
  }
}
