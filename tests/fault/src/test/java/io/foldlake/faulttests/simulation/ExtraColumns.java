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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns of a simulated table that the history does not model, and that alterations add and
 * drop. Their values follow from a row's {@code value} and the schema in which it was staged. A
 * column that this schema lacks is inherited from the updated row.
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

  private final Map<String, String> expectedPredecessors = new HashMap<>();

  /** Null while only {@link #expectedPredecessors} can be inherited from. */
  private Set<InheritedValue> inheritedValues;

  private record InheritedValue(Object rowValue, ColumnDefinition column, Object actual) {}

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
        if (!isExtra(column)) {
          continue;
        }
        if (inheritedValues != null && column.fieldId() > lastFieldIdsByValue.get(value)) {
          inheritedValues.add(new InheritedValue(value, column, row.get(index)));
        } else {
          checkValue(column, value, row.get(index), expectedPredecessors);
        }
      }
    }
    return coreRows;
  }

  /** Declares that the row with {@code value} updates the one with {@code predecessor}. */
  void expectUpdate(String value, String predecessor) {
    expectedPredecessors.put(value, predecessor);
  }

  /** Leaves the columns that a row's schema lacks to {@link #checkInheritedValues}. */
  void collectInheritedValues() {
    inheritedValues = new LinkedHashSet<>();
  }

  /** {@code predecessors} maps the value of each update to that of the row that it updated. */
  void checkInheritedValues(Map<String, String> predecessors) {
    inheritedValues.forEach(
        read -> checkValue(read.column(), read.rowValue(), read.actual(), predecessors));
  }

  long countInheritedValues() {
    return inheritedValues.stream().filter(read -> read.actual() != null).count();
  }

  private void checkValue(
      ColumnDefinition column, Object rowValue, Object actual, Map<String, String> predecessors) {
    Object origin = rowValue;
    while (origin != null && column.fieldId() > lastFieldIdsByValue.get(origin)) {
      origin = predecessors.get((String) origin);
    }
    assertThat(actual)
        .as("%s of the row with value=%s", column, rowValue)
        .isEqualTo(origin == null ? null : computeValue(column, origin));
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
