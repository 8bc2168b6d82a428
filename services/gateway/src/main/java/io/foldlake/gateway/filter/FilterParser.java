package io.foldlake.gateway.filter;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnValues;
import io.foldlake.gateway.call.JsonRequest;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts the {@code filter} of a scan or a change stream to conjuncts on the columns' own types.
 */
final class FilterParser {
  private static final int MAX_CONJUNCT_COUNT = 1024;

  private FilterParser() {}

  static List<ColumnFilter> parseFilters(
      Function<String, ColumnDefinition> columnsByName, List<JsonNode> conjuncts) {
    if (conjuncts.size() > MAX_CONJUNCT_COUNT) {
      throw FoldlakeException.limitExceeded(
          "filter has conjunct_count=%d; limit=%d", conjuncts.size(), MAX_CONJUNCT_COUNT);
    }
    return conjuncts.stream().map(conjunct -> parseConjunct(columnsByName, conjunct)).toList();
  }

  private static ColumnFilter parseConjunct(
      Function<String, ColumnDefinition> columnsByName, JsonNode conjunct) {
    if (!conjunct.isArray() || conjunct.size() < 2 || conjunct.size() > 3) {
      throw FoldlakeException.invalidArgument(
          "filter element=%.200s is not [column, operator, value]", conjunct);
    }
    ColumnDefinition column =
        columnsByName.apply(JsonRequest.readString("filter column", conjunct.get(0)));
    Operator operator = parseOperator(JsonRequest.readString("filter operator", conjunct.get(1)));
    JsonNode value = conjunct.path(2);
    return switch (operator) {
      case IS_NULL, IS_NOT_NULL -> {
        if (conjunct.hasNonNull(2) && !value.booleanValue()) {
          throw FoldlakeException.invalidArgument(
              "filter element=%.200s has a value, but a null test takes none", conjunct);
        }
        yield createFilter(column, operator, List.of());
      }
      case IN -> {
        if (!value.isArray()) {
          throw FoldlakeException.invalidArgument(
              "filter element=%.200s needs an array of values", conjunct);
        }
        yield createFilter(
            column,
            operator,
            value
                .valueStream()
                .map(element -> FilterLiteral.parseLiteral(column, element))
                .filter(FilterLiteral::isExact)
                .map(FilterLiteral::floor)
                .toList());
      }
      default -> createComparison(column, operator, FilterLiteral.parseLiteral(column, value));
    };
  }

  /**
   * Replaces a literal that the type cannot hold with its neighbor, so that the same rows match.
   */
  private static ColumnFilter createComparison(
      ColumnDefinition column, Operator operator, FilterLiteral literal) {
    if (literal.isExact()) {
      return createFilter(column, operator, List.of(requireNonNull(literal.floor())));
    }
    if (operator == Operator.NOT_EQUAL) {
      return createFilter(column, Operator.IS_NOT_NULL, List.of());
    }
    if ((operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL)
        && literal.floor() != null) {
      return createFilter(column, Operator.LESS_OR_EQUAL, List.of(literal.floor()));
    }
    if ((operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL)
        && literal.ceiling() != null) {
      return createFilter(column, Operator.GREATER_OR_EQUAL, List.of(literal.ceiling()));
    }
    return createFilter(column, Operator.IN, List.of());
  }

  private static ColumnFilter createFilter(
      ColumnDefinition column, Operator operator, List<? extends @Nullable Object> operands) {
    return new ColumnFilter(column, operator, ColumnValues.buildColumn(column.type(), operands));
  }

  private static Operator parseOperator(String name) {
    return switch (name) {
      case "=" -> Operator.EQUAL;
      case "!=" -> Operator.NOT_EQUAL;
      case "<" -> Operator.LESS;
      case "<=" -> Operator.LESS_OR_EQUAL;
      case ">" -> Operator.GREATER;
      case ">=" -> Operator.GREATER_OR_EQUAL;
      case "in" -> Operator.IN;
      case "is_null" -> Operator.IS_NULL;
      case "is_not_null" -> Operator.IS_NOT_NULL;
      default ->
          throw FoldlakeException.invalidArgument(
              "filter operator=%s is not one of =, !=, <, <=, >, >=, in, is_null and is_not_null",
              name);
    };
  }
}
