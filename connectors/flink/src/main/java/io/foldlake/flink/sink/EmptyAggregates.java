package io.foldlake.flink.sink;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.flink.table.types.logical.LogicalTypeRoot;

/**
 * Gives an aggregate without GROUP BY the row that it has for no input, which Flink omits in
 * streaming mode. Every job begins without input, so the row is added only where no operator can
 * fail on its zeros and nulls.
 */
final class EmptyAggregates {
  private static final Pattern FUNCTION_CALL = Pattern.compile("([\\w$]+?)(?:_RETRACT)?\\(");
  private static final Set<String> AGGREGATE_NAMES =
      Set.of(
          "GroupAggregate", "GlobalGroupAggregate", "COUNT", "SUM", "$SUM0", "MIN", "MAX", "AVG");
  private static final Set<String> CALC_NAMES =
      Set.of(
          "Calc",
          "CAST",
          "COALESCE",
          "IFNULL",
          "CASE",
          "NULL",
          "DECIMAL",
          "CHAR",
          "VARCHAR",
          "TIMESTAMP");

  private EmptyAggregates() {}

  /** {@code requiredIndexes} are the columns of {@code input} in which the sink refuses null. */
  static void addEmptyRows(PlanNode input, List<Integer> requiredIndexes) {
    visitNode(input, requiredIndexes.stream().allMatch(index -> isNeverNull(input, index)));
  }

  /** The casts to the sink's types make every column nullable, so this looks behind them. */
  private static boolean isNeverNull(PlanNode node, int columnIndex) {
    if (node.isSource() || columnIndex >= node.getColumnTypes().size()) {
      return false;
    }
    if (!node.getColumnTypes().get(columnIndex).isNullable()) {
      return true;
    }
    int inputIndex = node.traceColumn(columnIndex);
    return inputIndex == PlanNode.DERIVED_COLUMN
        ? node.isLiteral(columnIndex)
        : isNeverNull(node.getInputs().get(0), inputIndex);
  }

  private static void visitNode(PlanNode node, boolean acceptsEmptyRow) {
    if (node.isSource()) {
      return;
    }
    if (hasKnownEmptyRow(node)) {
      // Several sinks of a statement set can share the aggregate, and each must accept the row.
      EmptyRowFactory factory =
          node.getOperatorFactory() instanceof EmptyRowFactory shared
              ? shared
              : new EmptyRowFactory(node.getOperatorFactory(), node.getColumnTypes());
      factory.addConsumer(acceptsEmptyRow);
      node.setOperatorFactory(factory);
    }
    boolean cannotFail =
        node.hasKind("ConstraintEnforcer", "Exchange", "SinkMaterializer")
            || (node.hasKind("Calc")
                && !node.getDescription().contains(" / ")
                && callsOnly(node, CALC_NAMES));
    node.getInputs().forEach(input -> visitNode(input, acceptsEmptyRow && cannotFail));
  }

  private static boolean hasKnownEmptyRow(PlanNode node) {
    return node.hasKind("GroupAggregate", "GlobalGroupAggregate")
        && !node.getDescription().contains("groupBy=[")
        && callsOnly(node, AGGREGATE_NAMES)
        && node.getColumnTypes().stream()
            .allMatch(type -> type.isNullable() || type.is(LogicalTypeRoot.BIGINT));
  }

  private static boolean callsOnly(PlanNode node, Set<String> names) {
    return FUNCTION_CALL
        .matcher(node.getDescription())
        .results()
        .allMatch(call -> names.contains(call.group(1)));
  }
}
