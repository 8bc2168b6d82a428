package io.foldlake.format;

/**
 * One conjunct of a filter, with SQL semantics: a null matches only {@code IS_NULL}.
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
    IS_NOT_NULL
  }

  /**
   * Keeps in {@code rowIndexes[0, rowCount)} the rows of {@code values} that match, and returns
   * their number.
   */
  public int filterRows(Column values, int[] rowIndexes, int rowCount) {
    throw new UnsupportedOperationException();
  }
}
