package io.foldlake.gateway.sql;

import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.sql.ParameterDeclaration;
import io.foldlake.sql.ParameterDeclaration.Role;
import io.foldlake.sql.QueryParameter;
import java.math.BigDecimal;
import java.util.UUID;

/**
 * The types in which Arrow's JDBC driver is asked to send parameters, and the conversion of such a
 * value to the type of the equal literal. The driver converts every value to the declared type
 * without a range check, and sends a timestamp as milliseconds whatever the declared unit.
 */
final class JdbcParameters {
  /** Every decimal number of this many digits is the shortest decimal of its nearest double. */
  static final int DOUBLE_DIGIT_COUNT = 15;

  private static final ColumnType DOUBLE = ColumnType.of(Kind.DOUBLE);

  /** A smaller fraction is written with an exponent, which makes a literal a double. */
  private static final int MAX_LITERAL_SCALE = 18;

  private JdbcParameters() {}

  /**
   * Declares a number as a double, the only type in which the driver accepts every numeric setter
   * and keeps a fraction, unless it is cast to a type that a double cannot hold.
   */
  static ColumnType selectTransferType(ParameterDeclaration declaration) {
    ColumnType type = declaration.parseType();
    // Arrow has no integer of 128 bits, and the driver would wrap such a value into one of 64.
    boolean isWideCast =
        declaration.role() == Role.CAST
            && exceedsDouble(type)
            && !declaration.typeName().equals("HUGEINT");
    return switch (type.kind()) {
      case BOOLEAN, STRING, BINARY, DATE -> type;
      case TIMESTAMP -> new ColumnType(Kind.TIMESTAMP, 0, 3, type.timeZone());
      case TIME, UUID -> ColumnType.of(Kind.STRING);
      case DECIMAL ->
          isWideCast
              ? new ColumnType(Kind.DECIMAL, ArrowTypes.MAX_DECIMAL_PRECISION, type.scale(), null)
              : DOUBLE;
      default -> isWideCast ? type : DOUBLE;
    };
  }

  /** Returns whether {@code type} has distinct values with the same nearest double. */
  private static boolean exceedsDouble(ColumnType type) {
    return type.kind() == Kind.INT64
        || (type.kind() == Kind.DECIMAL && type.precision() > DOUBLE_DIGIT_COUNT);
  }

  /**
   * Returns the parameter for a {@code ColumnValues} object of {@link #selectTransferType}. Throws
   * INVALID_ARGUMENT if the value can stand for literals with different results.
   */
  static QueryParameter convertValue(String name, ParameterDeclaration declaration, Object value) {
    ColumnType type = declaration.parseType();
    QueryParameter received =
        QueryParameter.createParameter(selectTransferType(declaration), value);
    if (type.kind() == Kind.TIMESTAMP) {
      checkDeterminedType(name, declaration, "?::TIMESTAMP or ?::TIMESTAMPTZ");
      var literalType =
          new ColumnType(Kind.TIMESTAMP, 0, Math.max(6, type.scale()), type.timeZone());
      return new QueryParameter(QueryParameter.getTypeName(literalType), received.text());
    }
    if (!(value instanceof Double number) || type.kind() == Kind.DOUBLE) {
      return received;
    }
    if (type.kind() == Kind.FLOAT) {
      float rounded = number.floatValue();
      return Float.isFinite(rounded) && rounded != 0
          ? QueryParameter.createParameter(type, rounded)
          : received;
    }
    checkNotRounded(name, declaration, number);
    return createNumericLiteral(name, declaration, number);
  }

  private static void checkDeterminedType(
      String name, ParameterDeclaration declaration, String casts) {
    if (declaration.role() == Role.OVERLOAD_ARGUMENT) {
      throw JdbcGuard.createRefusal(
          "does not send the type of parameter=" + name + ", on which the result depends",
          "write it with a cast such as " + casts);
    }
  }

  private static void checkNotRounded(
      String name, ParameterDeclaration declaration, double number) {
    ColumnType type = declaration.parseType();
    double limit =
        type.kind() == Kind.DECIMAL && exceedsDouble(type)
            ? Math.pow(10, DOUBLE_DIGIT_COUNT - type.scale())
            : 0x1p53;
    // No compared value is as large, so all numbers that round to this one give the same result.
    boolean isBeyondColumn =
        declaration.role() == Role.ROW_COUNT
            || (declaration.role() == Role.COMPARISON
                && (!exceedsDouble(type) || Math.abs(number) > 0x1p128));
    if (Double.isFinite(number) && Math.abs(number) >= limit && !isBeyondColumn) {
      throw JdbcGuard.createRefusal(
          "can have rounded parameter=%s to the DOUBLE value=%s".formatted(name, number),
          "write it as ?::"
              + (type.kind() == Kind.DECIMAL || Math.abs(number) > 0x1p63
                  ? "DECIMAL(38," + type.scale() + ")"
                  : "BIGINT"));
    }
  }

  private static QueryParameter createNumericLiteral(
      String name, ParameterDeclaration declaration, double number) {
    if (!(Math.abs(number) <= 0x1p63)) {
      return QueryParameter.createParameter(DOUBLE, number);
    }
    if (number == Math.rint(number)) {
      // The driver sends 2, 2.0 and the date 1970-01-03 alike.
      checkDeterminedType(name, declaration, "?::INTEGER, ?::DOUBLE or ?::DATE");
      return QueryParameter.createParameter(
          ColumnType.of(number == (int) number ? Kind.INT32 : Kind.INT64), (long) number);
    }
    BigDecimal decimal = BigDecimal.valueOf(number).stripTrailingZeros();
    if (number == (float) number && decimal.compareTo(new BigDecimal(number)) != 0) {
      // The client has widened a float, such as 4.1 to 4.099999904632568.
      decimal = new BigDecimal(Float.toString((float) number)).stripTrailingZeros();
    }
    if (declaration.role() != Role.COMPARISON && decimal.precision() > DOUBLE_DIGIT_COUNT) {
      throw JdbcGuard.createRefusal(
          "has sent parameter=%s as the DOUBLE value=%s, which may be a rounded decimal"
              .formatted(name, number),
          "write it as ?::DECIMAL(38,scale) or ?::DOUBLE");
    }
    if (decimal.scale() > MAX_LITERAL_SCALE) {
      return QueryParameter.createParameter(DOUBLE, number);
    }
    int precision = Math.max(decimal.precision(), decimal.scale() + 1);
    return QueryParameter.createParameter(
        new ColumnType(Kind.DECIMAL, precision, decimal.scale(), null), decimal);
  }
}
