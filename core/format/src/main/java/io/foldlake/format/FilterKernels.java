package io.foldlake.format;

import io.foldlake.common.KeyHash;
import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnType.Kind;
import java.util.Arrays;

/** Evaluates a {@link ColumnFilter}. */
final class FilterKernels {
  // The outcomes of a comparison, as bits of a mask.
  private static final int LESS = 1;
  private static final int EQUAL = 2;
  private static final int GREATER = 4;
  private static final int UNORDERED = 8;

  private static final int MAX_LINEAR_SEARCH_OPERANDS = 8;

  private FilterKernels() {}

  static int filterRows(ColumnFilter filter, Column values, int[] rowIndexes, int rowCount) {
    Operator operator = filter.operator();
    long[] validity = values.validity();
    int count = rowCount;
    if (validity != null || operator == Operator.IS_NULL) {
      int inversion = operator == Operator.IS_NULL ? 1 : 0;
      count = 0;
      for (int index = 0; index < rowCount; index++) {
        int row = rowIndexes[index];
        rowIndexes[count] = row;
        count += (int) Bitmaps.getBit(validity, row) ^ inversion;
      }
    }
    if (operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL) {
      return count;
    }
    DictionaryCodes codes = values.codes();
    if (codes != null) {
      BytesColumn entries = codes.dictionary().getEntries();
      if (entries.rowCount() <= count) {
        return filterByCodes(filter, entries, codes.values(), rowIndexes, count);
      }
    }
    if (operator == Operator.IN) {
      return filterByMembership(filter, values, rowIndexes, count);
    }
    Kind kind = filter.column().type().kind();
    Column operands = filter.operands();
    int outcomes = getMatchingOutcomes(operator);
    int matchCount = 0;
    if (values instanceof LongColumn longs && !isFloatingPoint(kind)) {
      long[] data = longs.values();
      long operand = ((LongColumn) operands).values()[0];
      for (int index = 0; index < count; index++) {
        int row = rowIndexes[index];
        rowIndexes[matchCount] = row;
        matchCount += (outcomes >>> (Integer.signum(Long.compare(data[row], operand)) + 1)) & 1;
      }
      return matchCount;
    }
    if (values instanceof LongColumn longs && kind == Kind.DOUBLE) {
      double operand = Double.longBitsToDouble(((LongColumn) operands).values()[0]);
      return filterDoubles(longs.values(), operand, outcomes, rowIndexes, count);
    }
    for (int index = 0; index < count; index++) {
      int row = rowIndexes[index];
      rowIndexes[matchCount] = row;
      matchCount += (compareValues(kind, values, row, operands, 0) & outcomes) != 0 ? 1 : 0;
    }
    return matchCount;
  }

  /** Evaluates the filter once for each dictionary entry, and decodes no value. */
  private static int filterByCodes(
      ColumnFilter filter, BytesColumn entries, char[] codes, int[] rowIndexes, int rowCount) {
    int[] matchingCodes = new int[entries.rowCount()];
    Arrays.setAll(matchingCodes, code -> code);
    byte[] matchesByCode = new byte[matchingCodes.length];
    int codeCount = filterRows(filter, entries, matchingCodes, matchingCodes.length);
    for (int index = 0; index < codeCount; index++) {
      matchesByCode[matchingCodes[index]] = 1;
    }
    int matchCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rowIndexes[index];
      rowIndexes[matchCount] = row;
      matchCount += matchesByCode[codes[row]];
    }
    return matchCount;
  }

  /** Tests whether each value is in a range of integers that have the order of the doubles. */
  private static int filterDoubles(
      long[] data, double operand, int outcomes, int[] rowIndexes, int rowCount) {
    // An operator that matches NaN is the complement of one that does not.
    int inversion = (outcomes & UNORDERED) != 0 ? 1 : 0;
    int rangeOutcomes = inversion == 1 ? ~outcomes : outcomes;
    long key = convertToOrderedKey(Double.doubleToRawLongBits(operand));
    long infinity = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    long strictness = (rangeOutcomes & EQUAL) != 0 ? 0 : 1;
    long lowest = (rangeOutcomes & LESS) != 0 ? -infinity : key + strictness;
    long highest = (rangeOutcomes & GREATER) != 0 ? infinity : key - strictness;
    if (Double.isNaN(operand) || lowest > highest) {
      return inversion * rowCount;
    }
    int matchCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rowIndexes[index];
      rowIndexes[matchCount] = row;
      int order = Long.compareUnsigned(highest - lowest, convertToOrderedKey(data[row]) - lowest);
      matchCount += (~order >>> 31) ^ inversion;
    }
    return matchCount;
  }

  /** Maps both zeros to 0, and NaN beyond the infinities. */
  private static long convertToOrderedKey(long bits) {
    long sign = bits >> 63;
    return ((bits & Long.MAX_VALUE) ^ sign) - sign;
  }

  private static int filterByMembership(
      ColumnFilter filter, Column values, int[] rowIndexes, int rowCount) {
    Kind kind = filter.column().type().kind();
    Column operands = filter.operands();
    int operandCount = operands.rowCount();
    // Chains of operand indexes plus 1 by hash; a short list is a single chain.
    int mask =
        operandCount <= MAX_LINEAR_SEARCH_OPERANDS
            ? 0
            : 2 * Integer.highestOneBit(operandCount) - 1;
    int[] heads = new int[mask + 1];
    int[] links = new int[operandCount];
    for (int operand = 0; operand < operandCount; operand++) {
      int slot = (int) hashValue(kind, operands, operand) & mask;
      links[operand] = heads[slot];
      heads[slot] = operand + 1;
    }
    int matchCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rowIndexes[index];
      int link = heads[mask == 0 ? 0 : (int) hashValue(kind, values, row) & mask];
      while (link != 0 && compareValues(kind, values, row, operands, link - 1) != EQUAL) {
        link = links[link - 1];
      }
      rowIndexes[matchCount] = row;
      matchCount += link != 0 ? 1 : 0;
    }
    return matchCount;
  }

  static boolean canMatchRange(ColumnFilter filter, Column bounds, int lowerRow, int upperRow) {
    if (filter.operator() == Operator.IS_NULL || filter.operator() == Operator.IS_NOT_NULL) {
      return filter.operator() == Operator.IS_NOT_NULL;
    }
    Kind kind = filter.column().type().kind();
    int outcomes = getMatchingOutcomes(filter.operator());
    for (int operand = 0; operand < filter.operands().rowCount(); operand++) {
      int lower = compareValues(kind, bounds, lowerRow, filter.operands(), operand);
      int upper = compareValues(kind, bounds, upperRow, filter.operands(), operand);
      int possible =
          lower
              | upper
              | (lower == LESS && upper == GREATER ? EQUAL : 0)
              | (isFloatingPoint(kind) ? UNORDERED : 0);
      if ((possible & outcomes) != 0) {
        return true;
      }
    }
    return false;
  }

  private static int getMatchingOutcomes(Operator operator) {
    return switch (operator) {
      case EQUAL, IN -> EQUAL;
      case NOT_EQUAL -> LESS | GREATER | UNORDERED;
      case LESS -> LESS;
      case LESS_OR_EQUAL -> LESS | EQUAL;
      case GREATER -> GREATER;
      case GREATER_OR_EQUAL -> GREATER | EQUAL;
      case NOT_LESS -> GREATER | EQUAL | UNORDERED;
      case NOT_LESS_OR_EQUAL -> GREATER | UNORDERED;
      case IS_NULL, IS_NOT_NULL ->
          throw new IllegalArgumentException("operator=" + operator + " is not a comparison");
    };
  }

  private static int compareValues(
      Kind kind, Column left, int leftRow, Column right, int rightRow) {
    int order;
    if (left instanceof BytesColumn leftBytes) {
      BytesColumn rightBytes = (BytesColumn) right;
      order =
          kind == Kind.DECIMAL
              ? leftBytes.data()[leftBytes.offsets()[leftRow]]
                  - rightBytes.data()[rightBytes.offsets()[rightRow]]
              : 0;
      if (order == 0) {
        order = leftBytes.compareValue(leftRow, rightBytes, rightRow);
      }
    } else {
      long leftValue = ((LongColumn) left).values()[leftRow];
      long rightValue = ((LongColumn) right).values()[rightRow];
      if (isFloatingPoint(kind)) {
        double leftNumber = decodeNumber(kind, leftValue);
        double rightNumber = decodeNumber(kind, rightValue);
        return (leftNumber < rightNumber ? LESS : 0)
            | (leftNumber == rightNumber ? EQUAL : 0)
            | (leftNumber > rightNumber ? GREATER : 0)
            | (Double.isNaN(leftNumber) || Double.isNaN(rightNumber) ? UNORDERED : 0);
      }
      order = Long.compare(leftValue, rightValue);
    }
    return 1 << (Integer.signum(order) + 1);
  }

  private static long hashValue(Kind kind, Column column, int row) {
    return switch (column) {
      case BytesColumn bytes ->
          KeyHash.hashBytes(bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1]);
      case LongColumn longs ->
          KeyHash.hashLong(
              isFloatingPoint(kind) && decodeNumber(kind, longs.values()[row]) == 0
                  ? 0
                  : longs.values()[row]);
    };
  }

  private static boolean isFloatingPoint(Kind kind) {
    return kind == Kind.FLOAT || kind == Kind.DOUBLE;
  }

  private static double decodeNumber(Kind kind, long bits) {
    return kind == Kind.FLOAT ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
  }
}
