package io.foldlake.sql;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.sql.ParameterUse.Role;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The type in which a client is asked to send a parameter, and the conversion of such a value to
 * the type of the equal literal. The JDBC driver converts every value to the declared type without
 * a range check, and sends a timestamp as milliseconds whatever the declared unit.
 *
 * @param typeName the type that the statement converts the value to
 * @param isSentAsDouble whether the parameter schema has a double in place of that type
 * @param isCompared whether the value is only compared or counts rows
 * @param isDecimalOperand whether a decimal result can depend on every digit of the value
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY) // A statement handle holds thousands of them.
public record ParameterDeclaration(
    String typeName,
    boolean isSentAsDouble,
    boolean isCompared,
    boolean isDecimalOperand,
    ParameterAmbiguity ambiguity) {
  private static final ColumnType DOUBLE = ColumnType.of(Kind.DOUBLE);

  /** Every decimal number of this many digits is the shortest decimal of its nearest double. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  /** A smaller fraction is written with an exponent, which makes a literal a double. */
  private static final int MAX_LITERAL_SCALE = 18;

  /**
   * Declares a number as a double, the only type in which the driver accepts every numeric setter
   * and keeps a fraction, unless a double cannot hold the values that the parameter must match.
   */
  static ParameterDeclaration declareParameter(ParameterUse use, LargeValueProbe probe) {
    ColumnType type = SqlTypes.parseTypeName(use.typeName());
    boolean isNumber =
        switch (type.kind()) {
          case BOOLEAN, STRING, BINARY, DATE, TIMESTAMP, TIME, UUID -> false;
          default -> true;
        };
    boolean hasLargeValues =
        exceedsDouble(type) && (use.role() == Role.CAST || probe.hasLargeValues(use.columnNames()));
    // Arrow has no integer of 128 bits, and the driver would wrap such a value into one of 64.
    boolean isHugeInteger = use.typeName().equals("HUGEINT");
    return new ParameterDeclaration(
        SqlTypes.getTypeName(type),
        isNumber && (isHugeInteger || !hasLargeValues),
        !hasLargeValues && (use.role() == Role.COMPARISON || use.role() == Role.ROW_COUNT),
        isNumber
            && use.role() == Role.OTHER
            && (type.kind() == Kind.DECIMAL || probe.hasDecimalColumn(use.columnNames())),
        use.ambiguity());
  }

  /** Returns the type in the parameter schema. */
  public ColumnType createTransferType() {
    if (isSentAsDouble) {
      return DOUBLE;
    }
    ColumnType type = SqlTypes.parseTypeName(typeName);
    return switch (type.kind()) {
      case TIMESTAMP -> new ColumnType(Kind.TIMESTAMP, 0, 3, type.timeZone());
      case DECIMAL ->
          new ColumnType(Kind.DECIMAL, ArrowTypes.MAX_DECIMAL_PRECISION, type.scale(), null);
      case TIME, UUID -> SqlTypes.STRING;
      default -> type;
    };
  }

  /** Returns whether {@code type} has distinct values with the same nearest double. */
  static boolean exceedsDouble(ColumnType type) {
    return type.kind() == Kind.INT64
        || (type.kind() == Kind.DECIMAL && type.precision() > DOUBLE_DIGIT_COUNT);
  }

  /** Returns the magnitude below which a double identifies each value of an exact numeric type. */
  static BigDecimal getExactLimit(ColumnType type) {
    return type.kind() == Kind.DECIMAL && exceedsDouble(type)
        ? BigDecimal.ONE.scaleByPowerOfTen(DOUBLE_DIGIT_COUNT - type.scale())
        : BigDecimal.valueOf(1L << 53);
  }

  /**
   * Returns the parameter for a {@code ColumnValues} object of {@link #createTransferType}. Throws
   * INVALID_ARGUMENT if the client may have rounded it in a way that changes the result, or if the
   * value can stand for literals with different results.
   */
  public QueryParameter convertValue(String name, @Nullable Object value) {
    ColumnType inferredType = SqlTypes.parseTypeName(typeName);
    ColumnType transferType = createTransferType();
    if (value == null) {
      return QueryParameter.createParameter(inferredType, null);
    }
    ambiguity.checkValue(name, value);
    if (transferType.kind() == Kind.TIMESTAMP) {
      var literalType =
          new ColumnType(
              Kind.TIMESTAMP, 0, Math.max(6, inferredType.scale()), inferredType.timeZone());
      return new QueryParameter(
          SqlTypes.getTypeName(literalType), SqlTypes.formatValue(transferType, value));
    }
    if (!(value instanceof Double number) || inferredType.kind() == Kind.DOUBLE) {
      return QueryParameter.createParameter(transferType, value);
    }
    if (inferredType.kind() == Kind.FLOAT) {
      float rounded = number.floatValue();
      return Float.isFinite(rounded) && rounded != 0
          ? QueryParameter.createParameter(inferredType, rounded)
          : QueryParameter.createParameter(DOUBLE, number);
    }
    checkNotRounded(name, inferredType, number);
    return createNumericLiteral(name, number);
  }

  private void checkNotRounded(String name, ColumnType inferredType, double number) {
    BigDecimal limit = getExactLimit(inferredType);
    // No compared value is as large, so all numbers that round to this one give the same result.
    boolean isBeyondColumn =
        isCompared && (!exceedsDouble(inferredType) || Math.abs(number) >= 0x1p63);
    if (Double.isFinite(number) && Math.abs(number) >= limit.doubleValue() && !isBeyondColumn) {
      throw FoldlakeException.invalidArgument(
          "parameter=%s has value=%s, which was sent as a DOUBLE and may be rounded from"
              + " magnitude=%s on; write the parameter as ?::%s",
          name,
          number,
          limit.toPlainString(),
          inferredType.kind() == Kind.DECIMAL
              ? "DECIMAL(38," + inferredType.scale() + ")"
              : Math.abs(number) < 0x1p63 ? "BIGINT" : "DECIMAL(38,0)");
    }
  }

  private QueryParameter createNumericLiteral(String name, double number) {
    if (!(Math.abs(number) <= 0x1p63)) {
      return QueryParameter.createParameter(DOUBLE, number);
    }
    if (number == Math.rint(number)) {
      return QueryParameter.createParameter(
          ColumnType.of(number == (int) number ? Kind.INT32 : Kind.INT64), (long) number);
    }
    BigDecimal decimal = BigDecimal.valueOf(number).stripTrailingZeros();
    if (number == (float) number && decimal.compareTo(new BigDecimal(number)) != 0) {
      // The client has widened a float, such as 4.1 to 4.099999904632568.
      decimal = new BigDecimal(Float.toString((float) number)).stripTrailingZeros();
    }
    if (isDecimalOperand && decimal.precision() > DOUBLE_DIGIT_COUNT) {
      throw FoldlakeException.invalidArgument(
          "parameter=%s has value=%s, which was sent as a DOUBLE and may be a rounded decimal;"
              + " write the parameter as ?::DECIMAL(38,scale) or ?::DOUBLE",
          name, number);
    }
    if (decimal.scale() > MAX_LITERAL_SCALE) {
      return QueryParameter.createParameter(DOUBLE, number);
    }
    int precision = Math.max(decimal.precision(), decimal.scale() + 1);
    return QueryParameter.createParameter(
        new ColumnType(Kind.DECIMAL, precision, decimal.scale(), null), decimal);
  }
}
