package io.foldlake.sql;

import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.Columns;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives column filters from the predicates that DuckDB's optimizer offers to one scan. DuckDB
 * still evaluates every predicate, so a filter may pass extra rows but must never drop a match.
 */
final class FilterTranslator {
  // Values of DUCKDB_V2_EXPRESSION_TYPE.
  private static final int IS_NULL = 14;
  private static final int IS_NOT_NULL = 15;
  private static final int EQUAL = 25;
  private static final int NOT_EQUAL = 26;
  private static final int LESS = 27;
  private static final int GREATER = 28;
  private static final int LESS_OR_EQUAL = 29;
  private static final int GREATER_OR_EQUAL = 30;
  private static final int IN = 35;
  private static final int BETWEEN = 38;
  private static final int OR = 51;
  private static final int CONSTANT = 75;
  private static final int COLUMN_REFERENCE = 228;

  private final long pushdownInfo;
  private final List<ColumnDefinition> columns;

  FilterTranslator(long pushdownInfo, List<ColumnDefinition> columns) {
    this.pushdownInfo = pushdownInfo;
    this.columns = columns;
  }

  List<ColumnFilter> translatePredicates() {
    return LongStream.range(
            0, DuckDb.getLong("table_function_filter_pushdown_get_filter_count", pushdownInfo))
        .mapToObj(index ->
            translatePredicate(
                DuckDb.getLong("table_function_filter_pushdown_get_filter", pushdownInfo, index)))
        .flatMap(List::stream)
        .toList();
  }

  private List<ColumnFilter> translatePredicate(long predicate) {
    return switch (getExpressionType(predicate)) {
      case IS_NULL -> createFilters(Operator.IS_NULL, getChildren(predicate));
      case IS_NOT_NULL -> createFilters(Operator.IS_NOT_NULL, getChildren(predicate));
      case IN -> createFilters(Operator.IN, getChildren(predicate));
      case EQUAL -> translateComparison(predicate, Operator.EQUAL, Operator.EQUAL);
      case NOT_EQUAL -> translateComparison(predicate, Operator.NOT_EQUAL, Operator.NOT_EQUAL);
      case LESS -> translateComparison(predicate, Operator.LESS, Operator.GREATER);
      case GREATER -> translateComparison(predicate, Operator.GREATER, Operator.LESS);
      case LESS_OR_EQUAL ->
          translateComparison(predicate, Operator.LESS_OR_EQUAL, Operator.GREATER_OR_EQUAL);
      case GREATER_OR_EQUAL ->
          translateComparison(predicate, Operator.GREATER_OR_EQUAL, Operator.LESS_OR_EQUAL);
      case BETWEEN -> translateRange(getChildren(predicate));
      case OR -> translateDisjunction(getChildren(predicate));
      default -> List.of();
    };
  }

  private List<ColumnFilter> translateComparison(
      long predicate, Operator operator, Operator mirroredOperator) {
    List<Long> children = getChildren(predicate);
    return getExpressionType(children.getFirst()) == CONSTANT
        ? createFilters(mirroredOperator, children.reversed())
        : createFilters(operator, children);
  }

  /** The optimizer also joins strict bounds into a BETWEEN, so both are taken as inclusive. */
  private List<ColumnFilter> translateRange(List<Long> children) {
    return Stream.concat(
            createFilters(Operator.GREATER_OR_EQUAL, children.subList(0, 2)).stream(),
            createFilters(Operator.LESS_OR_EQUAL, List.of(children.getFirst(), children.get(2)))
                .stream())
        .toList();
  }

  /** Translates alternative values of one column. */
  private List<ColumnFilter> translateDisjunction(List<Long> children) {
    List<ColumnFilter> alternatives = new ArrayList<>();
    for (long child : children) {
      List<ColumnFilter> filters = translatePredicate(child);
      if (filters.isEmpty() || !isEquality(filters.getFirst())) {
        return List.of();
      }
      alternatives.add(filters.getFirst());
    }
    if (alternatives.stream().map(ColumnFilter::column).distinct().count() != 1) {
      return List.of();
    }
    Column operands =
        Columns.concatenateColumns(
            alternatives.stream().map(ColumnFilter::operands).toArray(Column[]::new));
    return List.of(new ColumnFilter(alternatives.getFirst().column(), Operator.IN, operands));
  }

  static boolean isEquality(ColumnFilter filter) {
    return filter.operator() == Operator.EQUAL || filter.operator() == Operator.IN;
  }

  /** Returns a filter if {@code children} are a column and constants of its type, else none. */
  private List<ColumnFilter> createFilters(Operator operator, List<Long> children) {
    ColumnDefinition column = findColumn(children.getFirst());
    Operator safeOperator = column == null ? null : findSafeOperator(column.type(), operator);
    if (column == null || safeOperator == null) {
      return List.of();
    }
    String typeName = getTypeName(children.getFirst());
    List<Object> operands = new ArrayList<>();
    for (long child : children.subList(1, children.size())) {
      if (getExpressionType(child) != CONSTANT || !getTypeName(child).equals(typeName)) {
        return List.of();
      }
      try (DuckDb.Handle value =
          DuckDb.createHandle("value", "expression_constant_get_value", child)) {
        Object operand = SqlTypes.readValue(column.type(), value.address());
        if (operand == null
            || (operand instanceof Number number && Double.isNaN(number.doubleValue()))) {
          return List.of();
        }
        operands.add(operand);
      }
    }
    return List.of(
        new ColumnFilter(column, safeOperator, ColumnValues.buildColumn(column.type(), operands)));
  }

  /** Returns an operator that keeps every row that {@code operator} keeps in DuckDB. */
  private static @Nullable Operator findSafeOperator(ColumnType type, Operator operator) {
    if (type.kind() == ColumnType.Kind.FLOAT || type.kind() == ColumnType.Kind.DOUBLE) {
      // DuckDB orders NaN above every number, while a column filter never matches it.
      return operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL
          ? null
          : operator;
    }
    if (SqlTypes.getUnitFactor(type) == 1) {
      return operator;
    }
    // The operand is rounded down to the column's unit.
    return switch (operator) {
      case NOT_EQUAL -> null;
      case LESS -> Operator.LESS_OR_EQUAL;
      default -> operator;
    };
  }

  private @Nullable ColumnDefinition findColumn(long expression) {
    if (getExpressionType(expression) != COLUMN_REFERENCE) {
      return null;
    }
    long index =
        DuckDb.getLong(
            "table_function_filter_pushdown_get_column_index",
            pushdownInfo,
            DuckDb.getLong("expression_column_ref_get_index", expression));
    return columns.get(Math.toIntExact(index));
  }

  private static int getExpressionType(long expression) {
    return (int) DuckDb.getLong("expression_get_type", expression);
  }

  private static String getTypeName(long expression) {
    try (DuckDb.Handle type =
        DuckDb.createHandle("logical_type", "expression_get_return_type", expression)) {
      return DuckDb.formatType(type.address());
    }
  }

  private static List<Long> getChildren(long expression) {
    return LongStream.range(0, DuckDb.getLong("expression_get_child_count", expression))
        .mapToObj(index -> DuckDb.getLong("expression_get_child", expression, index))
        .toList();
  }
}
