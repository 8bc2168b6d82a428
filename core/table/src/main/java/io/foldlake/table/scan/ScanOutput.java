package io.foldlake.table.scan;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import java.util.List;

/**
 * One column of the result of a {@link ScanPlan}.
 *
 * @param columnIndex the table's column that it derives from; unused for {@code ROW_COUNT}
 */
public record ScanOutput(Function function, int columnIndex) {
  public static final ScanOutput ROW_COUNT = new ScanOutput(Function.ROW_COUNT, 0);

  private static final int SUM_PRECISION = 38;

  public ColumnType getType(List<ColumnDefinition> tableColumns) {
    return function.getResultType(tableColumns.get(columnIndex).type());
  }

  /** Aggregates ignore nulls, and but for the counts are null for a group without a value. */
  public enum Function {
    VALUE,
    /** A timestamp, rounded down to its hour in UTC. */
    HOUR,
    /** A timestamp, rounded down to its day in UTC. */
    DAY,
    ROW_COUNT,
    COUNT,
    SUM,
    /** The sum in units of the column's last digit. */
    UNSCALED_SUM,
    /** NaN is the greatest floating-point value. */
    MIN,
    MAX;

    public boolean isAggregate() {
      return compareTo(ROW_COUNT) >= 0;
    }

    public boolean acceptsType(ColumnType type) {
      return switch (this) {
        case VALUE, ROW_COUNT, COUNT -> true;
        case HOUR, DAY -> type.kind() == Kind.TIMESTAMP;
        case SUM -> UNSCALED_SUM.acceptsType(type) || type.isFloatingPoint();
        case UNSCALED_SUM ->
            switch (type.kind()) {
              case INT8, INT16, INT32, INT64, DECIMAL -> type.isStoredAsLong();
              default -> false;
            };
        case MIN, MAX -> type.isStoredAsLong();
      };
    }

    public ColumnType getResultType(ColumnType type) {
      return switch (this) {
        case VALUE, HOUR, DAY, MIN, MAX -> type;
        case ROW_COUNT, COUNT -> ColumnType.of(Kind.INT64);
        case SUM, UNSCALED_SUM ->
            type.isFloatingPoint()
                ? ColumnType.of(Kind.DOUBLE)
                : new ColumnType(Kind.DECIMAL, SUM_PRECISION, this == SUM ? type.scale() : 0, null);
      };
    }
  }
}
