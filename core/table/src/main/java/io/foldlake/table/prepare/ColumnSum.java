package io.foldlake.table.prepare;

import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.common.ErrorCode;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the incoming values of one column to their bases. A sum of only nulls is null. */
final class ColumnSum {
  private final MergePlan plan;
  private final ColumnDefinition column;
  private final ColumnType.Kind kind;
  private final Column incoming;
  private final Column[] oldColumns;

  ColumnSum(MergePlan plan, int columnIndex) {
    this.plan = plan;
    column = plan.schema.columns().get(columnIndex);
    kind = column.type().kind();
    incoming = plan.incoming.rows().rows().columns().get(columnIndex);
    oldColumns = RowBatch.getColumns(plan.oldRows.sources(), columnIndex);
  }

  /** Throws {@link CommitRefusedException} if a sum is outside the type's range or not finite. */
  Column buildColumn() {
    return incoming instanceof LongColumn longs ? sumLongs(longs) : sumWideDecimals();
  }

  private Column sumLongs(LongColumn longs) {
    long maxValue =
        switch (kind) {
          case INT8 -> Byte.MAX_VALUE;
          case INT16 -> Short.MAX_VALUE;
          case INT32 -> Integer.MAX_VALUE;
          case DECIMAL -> BigInteger.TEN.pow(column.type().precision()).longValueExact() - 1;
          default -> Long.MAX_VALUE;
        };
    long minValue = kind == ColumnType.Kind.DECIMAL ? -maxValue : -maxValue - 1;
    long[] sums = new long[plan.outputCount];
    long[] validity = Bitmaps.allocateBits(plan.outputCount);
    // A null is 0, which is also the bit pattern of the floating-point 0.
    long sum = 0;
    boolean hasValue = false;
    for (int output = 0; output < sums.length; output++) {
      int source = plan.baseSources[output];
      if (source != MergePlan.PREVIOUS_OUTPUT) {
        hasValue = source >= 0 && !oldColumns[source].isNull(plan.baseRows[output]);
        sum = hasValue ? ((LongColumn) oldColumns[source]).values()[plan.baseRows[output]] : 0;
      }
      for (int row = plan.firstRows[output]; row <= plan.lastRows[output]; row++) {
        if (!longs.isNull(row)) {
          sum = addValue(output, sum, longs.values()[row]);
          hasValue = true;
          if (sum < minValue || sum > maxValue) {
            throw createOverflowRefusal(output);
          }
        }
      }
      sums[output] = sum;
      validity[output >>> 6] |= hasValue ? 1L << output : 0;
    }
    return new LongColumn(sums.length, sums, Bitmaps.normalizeValidity(validity, sums.length));
  }

  private long addValue(int output, long sum, long value) {
    if (kind == ColumnType.Kind.DOUBLE) {
      double result = Double.longBitsToDouble(sum) + Double.longBitsToDouble(value);
      if (Double.isFinite(result)) {
        return Double.doubleToRawLongBits(result);
      }
    } else if (kind == ColumnType.Kind.FLOAT) {
      float result = Float.intBitsToFloat((int) sum) + Float.intBitsToFloat((int) value);
      if (Float.isFinite(result)) {
        return Float.floatToRawIntBits(result);
      }
    } else {
      long result = sum + value;
      if (((sum ^ result) & (value ^ result)) >= 0) {
        return result;
      }
    }
    throw createOverflowRefusal(output);
  }

  private Column sumWideDecimals() {
    List<@Nullable BigDecimal> sums = new ArrayList<>(plan.outputCount);
    BigDecimal sum = null;
    for (int output = 0; output < plan.outputCount; output++) {
      int source = plan.baseSources[output];
      if (source != MergePlan.PREVIOUS_OUTPUT) {
        sum = source >= 0 ? getDecimal(oldColumns[source], plan.baseRows[output]) : null;
      }
      for (int row = plan.firstRows[output]; row <= plan.lastRows[output]; row++) {
        BigDecimal value = getDecimal(incoming, row);
        if (value != null) {
          sum = sum == null ? value : sum.add(value);
          if (sum.precision() > column.type().precision()) {
            throw createOverflowRefusal(output);
          }
        }
      }
      sums.add(sum);
    }
    return ColumnValues.buildColumn(column.type(), sums);
  }

  private @Nullable BigDecimal getDecimal(Column values, int row) {
    return (BigDecimal) ColumnValues.getValue(column.type(), values, row);
  }

  private CommitRefusedException createOverflowRefusal(int output) {
    return plan.createRefusal(
        output,
        ErrorCode.INVALID_ARGUMENT,
        "the sum of column=%s would not be a finite value of type=%s"
            .formatted(column.name(), ArrowTypes.formatType(column.type())));
  }
}
