package io.foldlake.flink.source;

import io.foldlake.client.Filter;
import io.foldlake.flink.rows.TypeMapping;
import java.io.Serializable;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.table.expressions.CallExpression;
import org.apache.flink.table.expressions.Expression;
import org.apache.flink.table.expressions.FieldReferenceExpression;
import org.apache.flink.table.expressions.ValueLiteralExpression;
import org.apache.flink.table.functions.BuiltInFunctionDefinitions;
import org.apache.flink.table.functions.FunctionDefinition;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.jspecify.annotations.Nullable;

/** A predicate that Foldlake evaluates exactly as Flink does, in a form for the job graph. */
record ColumnFilter(String column, String operator, @Nullable Object value)
    implements Serializable {
  private static final Map<FunctionDefinition, String> OPERATORS =
      Map.of(
          BuiltInFunctionDefinitions.EQUALS, "=",
          BuiltInFunctionDefinitions.NOT_EQUALS, "!=",
          BuiltInFunctionDefinitions.LESS_THAN, "<",
          BuiltInFunctionDefinitions.LESS_THAN_OR_EQUAL, "<=",
          BuiltInFunctionDefinitions.GREATER_THAN, ">",
          BuiltInFunctionDefinitions.GREATER_THAN_OR_EQUAL, ">=",
          BuiltInFunctionDefinitions.IS_NULL, "is_null",
          BuiltInFunctionDefinitions.IS_NOT_NULL, "is_not_null");

  /** Translates a null test of a column, or a comparison of a column with a literal. */
  static Optional<ColumnFilter> translatePredicate(Expression predicate) {
    if (!(predicate instanceof CallExpression call)) {
      return Optional.empty();
    }
    String operator = OPERATORS.get(call.getFunctionDefinition());
    List<Expression> operands = call.getChildren();
    if (operator == null || !(operands.get(0) instanceof FieldReferenceExpression field)) {
      return Optional.empty();
    }
    if (operands.size() == 1) {
      return Optional.of(new ColumnFilter(field.getName(), operator, null));
    }
    if (!(operands.get(1) instanceof ValueLiteralExpression literal)) {
      return Optional.empty();
    }
    return findValue(field.getOutputDataType().getLogicalType(), literal)
        .map(value -> new ColumnFilter(field.getName(), operator, value));
  }

  /** Leaves out floating-point values and timestamps, whose comparisons can round or convert. */
  private static Optional<?> findValue(LogicalType columnType, ValueLiteralExpression literal) {
    LogicalType literalType = literal.getOutputDataType().getLogicalType();
    if (columnType.is(LogicalTypeFamily.EXACT_NUMERIC)
        && literalType.is(LogicalTypeFamily.EXACT_NUMERIC)) {
      return literal.getValueAs(BigDecimal.class);
    }
    if (TypeMapping.isUuid(columnType)) {
      return literal.getValueAs(String.class).filter(TypeMapping::isUuidText);
    }
    if (columnType.is(LogicalTypeRoot.VARCHAR)
        && literalType.is(LogicalTypeFamily.CHARACTER_STRING)) {
      // Flink orders some strings by UTF-16 code unit, which equals byte order for ASCII literals.
      return literal.getValueAs(String.class).filter(text -> text.chars().allMatch(c -> c < 128));
    }
    if (columnType.is(LogicalTypeRoot.DATE) && literalType.is(LogicalTypeRoot.DATE)) {
      return literal.getValueAs(LocalDate.class);
    }
    return Optional.empty();
  }

  Filter toFilter() {
    return new Filter(column, operator, value);
  }
}
