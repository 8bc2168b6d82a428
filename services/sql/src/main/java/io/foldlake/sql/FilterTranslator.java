package io.foldlake.sql;

import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.Columns;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives column filters from the predicates that DuckDB's optimizer offers to one scan. DuckDB
 * still evaluates each predicate that is not accepted, so its filters may pass extra rows.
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
  private static final int AND = 50;
  private static final int OR = 51;
  private static final int CONSTANT = 75;
  private static final int FUNCTION = 141;
  private static final int COLUMN_REFERENCE = 228;

  /** The optimizer rewrites {@code LIKE 'text%'} to the first. */
  private static final Set<String> PREFIX_FUNCTIONS = Set.of("prefix", "starts_with", "^@");

  /** Covers each IN list that can become key lookups or a filter of a reduction. */
  private static final int ALWAYS_READ_CHILD_COUNT = SyntaxTrees.MAX_TOKEN_COUNT / 2;

  /** DuckDB enumerates about this many children in the time that it takes to receive one row. */
  private static final int CHILDREN_PER_ROW = 16;

  private final long pushdownInfo;
  private final long estimatedRowCount;
  private final List<ColumnDefinition> columns;
  private final @Nullable Reduction reduction;

  /** Whether the filters of the current predicate can replace it. */
  private boolean isReplaceable;

  FilterTranslator(long pushdownInfo, ProcessMessage.Source source, @Nullable Reduction reduction) {
    this.pushdownInfo = pushdownInfo;
    columns = source.columns();
    estimatedRowCount = source.estimatedRowCount();
    this.reduction = reduction;
  }

  /** Moves the replaceable predicates to the reduction, and returns filters for the others. */
  List<ColumnFilter> translatePredicates() {
    List<ColumnFilter> narrowingFilters = new ArrayList<>();
    long count = DuckDb.getLong("table_function_filter_pushdown_get_filter_count", pushdownInfo);
    for (long index = 0; index < count; index++) {
      isReplaceable = true;
      long predicate =
          DuckDb.getLong("table_function_filter_pushdown_get_filter", pushdownInfo, index);
      List<ColumnFilter> filters =
          isCheaperAsJoin(predicate) ? List.of() : translatePredicate(predicate);
      if (reduction != null && isReplaceable && !filters.isEmpty()) {
        DuckDb.callFunction("table_function_filter_pushdown_accept", pushdownInfo, index);
        reduction.acceptFilters(filters);
      } else {
        narrowingFilters.addAll(filters);
      }
    }
    return narrowingFilters;
  }

  /**
   * Each call of expression_get_child enumerates all children, so reading an IN list takes
   * quadratic time. Without a filter, DuckDB receives every row and hash-joins it with the list.
   */
  private boolean isCheaperAsJoin(long predicate) {
    long childCount = DuckDb.getLong("expression_get_child_count", predicate);
    return getExpressionType(predicate) == IN
        && childCount > ALWAYS_READ_CHILD_COUNT
        && childCount * childCount / CHILDREN_PER_ROW > estimatedRowCount;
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
      case FUNCTION -> translatePrefix(predicate);
      case AND -> translateConjunction(getChildren(predicate));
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
    isReplaceable = false;
    return Stream.concat(
            createFilters(Operator.GREATER_OR_EQUAL, children.subList(0, 2)).stream(),
            createFilters(Operator.LESS_OR_EQUAL, List.of(children.getFirst(), children.get(2)))
                .stream())
        .toList();
  }

  /** The strings with a prefix are a range, since both sides order strings by code point. */
  private List<ColumnFilter> translatePrefix(long call) {
    if (!PREFIX_FUNCTIONS.contains(getFunctionName(call))) {
      return List.of();
    }
    List<ColumnFilter> filters =
        new ArrayList<>(createFilters(Operator.GREATER_OR_EQUAL, getChildren(call)));
    if (filters.isEmpty()) {
      return filters;
    }
    ColumnFilter lowerBound = filters.getFirst();
    ColumnDefinition column = lowerBound.column();
    String upperBound =
        findUpperBound(
            String.valueOf(ColumnValues.getValue(column.type(), lowerBound.operands(), 0)));
    if (upperBound != null) {
      filters.add(
          new ColumnFilter(
              column, Operator.LESS, ColumnValues.buildColumn(column.type(), List.of(upperBound))));
    }
    return filters;
  }

  /** Returns the least string above all that start with {@code prefix}, if there is one. */
  private static @Nullable String findUpperBound(String prefix) {
    int[] codePoints = prefix.codePoints().toArray();
    for (int index = codePoints.length - 1; index >= 0; index--) {
      if (codePoints[index] < Character.MAX_CODE_POINT) {
        int next = codePoints[index] + 1;
        codePoints[index] = next == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : next;
        return new String(codePoints, 0, index + 1);
      }
    }
    return null;
  }

  /** Occurs inside a disjunction. An operand without a filter only lets extra rows pass. */
  private List<ColumnFilter> translateConjunction(List<Long> children) {
    isReplaceable = false;
    return children.stream().flatMap(child -> translatePredicate(child).stream()).toList();
  }

  /** Returns the alternative values of each column that every operand compares for equality. */
  private List<ColumnFilter> translateDisjunction(List<Long> children) {
    Map<ColumnDefinition, List<Column>> operandsByColumn = new LinkedHashMap<>();
    for (int index = 0; index < children.size(); index++) {
      Map<ColumnDefinition, Column> equalities = new LinkedHashMap<>();
      translatePredicate(children.get(index)).stream()
          .filter(FilterTranslator::isEquality)
          .forEach(filter -> equalities.putIfAbsent(filter.column(), filter.operands()));
      if (index == 0) {
        equalities.keySet().forEach(column -> operandsByColumn.put(column, new ArrayList<>()));
      }
      operandsByColumn.keySet().retainAll(equalities.keySet());
      if (operandsByColumn.isEmpty()) {
        return List.of();
      }
      operandsByColumn.forEach((column, operands) -> operands.add(equalities.get(column)));
    }
    return operandsByColumn.entrySet().stream()
        .map(entry ->
            new ColumnFilter(
                entry.getKey(),
                Operator.IN,
                Columns.concatenateColumns(entry.getValue().toArray(Column[]::new))))
        .toList();
  }

  static boolean isEquality(ColumnFilter filter) {
    return filter.operator() == Operator.EQUAL || filter.operator() == Operator.IN;
  }

  /** Returns an equivalent filter if {@code children} are a column and constants of its type. */
  private List<ColumnFilter> createFilters(Operator operator, List<Long> children) {
    ColumnDefinition column = findColumn(children.getFirst());
    if (column == null) {
      return List.of();
    }
    long unitFactor = SqlTypes.getUnitFactor(column.type());
    String typeName = getTypeName(children.getFirst());
    List<Object> operands = new ArrayList<>();
    boolean isRounded = false;
    for (long child : children.subList(1, children.size())) {
      if (getExpressionType(child) != CONSTANT || !getTypeName(child).equals(typeName)) {
        return List.of();
      }
      try (DuckDb.Handle value =
          DuckDb.createHandle("value", "expression_constant_get_value", child)) {
        Object operand =
            SqlTypes.readValue(unitFactor == 1 ? column.type() : SqlTypes.INSTANT, value.address());
        if (operand == null
            || (operand instanceof Number number && Double.isNaN(number.doubleValue()))) {
          return List.of();
        }
        isRounded |= unitFactor != 1 && (Long) operand % unitFactor != 0;
        operands.add(unitFactor == 1 ? operand : Math.floorDiv((Long) operand, unitFactor));
      }
    }
    Operator equivalent = convertOperator(column.type(), operator, isRounded);
    return equivalent == null
        ? List.of()
        : List.of(
            new ColumnFilter(
                column, equivalent, ColumnValues.buildColumn(column.type(), operands)));
  }

  /**
   * Returns the operator that keeps the rows that {@code operator} keeps in DuckDB.
   *
   * @param isRounded whether an operand was rounded down to the unit of a timestamp column
   */
  private static @Nullable Operator convertOperator(
      ColumnType type, Operator operator, boolean isRounded) {
    if (isRounded) {
      return switch (operator) {
        case LESS, LESS_OR_EQUAL -> Operator.LESS_OR_EQUAL;
        case GREATER, GREATER_OR_EQUAL -> Operator.GREATER;
        default -> null;
      };
    }
    // DuckDB orders NaN above every number.
    return switch (operator) {
      case GREATER -> type.isFloatingPoint() ? Operator.NOT_LESS_OR_EQUAL : operator;
      case GREATER_OR_EQUAL -> type.isFloatingPoint() ? Operator.NOT_LESS : operator;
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
    if (reduction == null) {
      return columns.get((int) index);
    }
    isReplaceable &= reduction.isFilterColumn((int) index);
    return reduction.findTableColumn((int) index);
  }

  private static int getExpressionType(long expression) {
    return (int) DuckDb.getLong("expression_get_type", expression);
  }

  private static String getFunctionName(long call) {
    try (DuckDb.Handle name = DuckDb.createHandle("qname", "expression_function_get_qname", call)) {
      return DuckDb.getString(
          "qname_get_part",
          name.address(),
          DuckDb.getLong("qname_get_part_count", name.address()) - 1);
    }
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
