package io.foldlake.format;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/**
 * One conjunct of a filter, with SQL semantics: a null matches only {@code IS_NULL}. Floating-point
 * values compare as in IEEE 754: -0.0 equals 0.0, and NaN matches no comparison but {@code
 * NOT_EQUAL}, {@code NOT_LESS} and {@code NOT_LESS_OR_EQUAL}.
 *
 * @param operands non-null values in the column's representation: none for the null tests, any
 *     number for {@code IN}, else one
 */
public record ColumnFilter(ColumnDefinition column, Operator operator, Column operands) {
  /** A comparison. */
  public enum Operator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    IN,
    IS_NULL,
    IS_NOT_NULL,
    /** {@code GREATER_OR_EQUAL} in an order whose greatest value is NaN. */
    NOT_LESS,
    /** {@code GREATER} in an order whose greatest value is NaN. */
    NOT_LESS_OR_EQUAL
  }

  /** The form of a filter in a message. */
  public record Message(ColumnDefinition column, Operator operator, RowBatch operands) {}

  @JsonValue
  public Message encodeFilter() {
    return new Message(column, operator, new RowBatch(operands.rowCount(), List.of(operands)));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ColumnFilter decodeFilter(Message message) {
    return new ColumnFilter(
        message.column(), message.operator(), message.operands().columns().getFirst());
  }

  /**
   * Keeps in {@code rowIndexes[0, rowCount)} the rows of {@code values} that match, and returns
   * their number.
   */
  public int filterRows(Column values, int[] rowIndexes, int rowCount) {
    return FilterKernels.filterRows(this, values, rowIndexes, rowCount);
  }

  /**
   * Returns whether a non-null value between rows {@code lowerRow} and {@code upperRow} of {@code
   * bounds}, inclusive, can match. For floating-point types the bounds need not cover NaN.
   */
  public boolean canMatchRange(Column bounds, int lowerRow, int upperRow) {
    return FilterKernels.canMatchRange(this, bounds, lowerRow, upperRow);
  }
}
