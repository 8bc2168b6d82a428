package io.foldlake.gateway.filter;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.common.FoldlakeException;
import io.foldlake.common.UuidText;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.gateway.call.JsonRequest;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A filter literal, given by its neighbors in a column's type as {@link ColumnValues} objects.
 *
 * @param floor the greatest value that is not above the literal; null if there is none
 * @param ceiling the least value that is not below the literal; null if there is none
 */
record FilterLiteral(@Nullable Object floor, @Nullable Object ceiling) {
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "([+-]?\\d{4,9}-\\d\\d-\\d\\d)(?:[T ](\\d\\d:\\d\\d(?::\\d\\d)?)(?:(?<=:\\d\\d:\\d\\d)[.,](\\d+))?(Z|[+-]\\d\\d(?::?\\d\\d)?)?)?");
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
  private static final int MAX_NUMBER_LENGTH = 1000;

  /**
   * Above the digits of every exact type; numbers beyond it are clamped before they are rescaled.
   */
  private static final int MAX_EXPONENT = 100;

  /** Returns whether the type holds the literal itself. */
  boolean isExact() {
    return floor != null && Objects.deepEquals(floor, ceiling);
  }

  /** Throws INVALID_ARGUMENT if {@code value} is not a literal of the column's type. */
  static FilterLiteral parseLiteral(ColumnDefinition column, JsonNode value) {
    ColumnType type = column.type();
    try {
      return switch (type.kind()) {
        case BOOLEAN -> {
          if (!value.isBoolean()) {
            throw new IllegalArgumentException("expected true or false");
          }
          yield createExact(value.booleanValue());
        }
        case STRING -> createExact(JsonRequest.readString(column.name(), value));
        case BINARY ->
            createExact(Base64.getDecoder().decode(JsonRequest.readString(column.name(), value)));
        case LIST, STRUCT, MAP ->
            throw new IllegalArgumentException("a nested column has only is_null and is_not_null");
        case UUID -> createExact(UuidText.parseUuid(JsonRequest.readString(column.name(), value)));
        case TIME ->
            roundToInteger(
                BigDecimal.valueOf(
                    LocalTime.parse(JsonRequest.readString(column.name(), value)).toNanoOfDay()),
                BigDecimal.valueOf(1000),
                Long.MAX_VALUE);
        case INT8 -> roundToInteger(parseNumber(value), BigDecimal.ONE, Byte.MAX_VALUE);
        case INT16 -> roundToInteger(parseNumber(value), BigDecimal.ONE, Short.MAX_VALUE);
        case INT32 -> roundToInteger(parseNumber(value), BigDecimal.ONE, Integer.MAX_VALUE);
        case INT64 -> roundToInteger(parseNumber(value), BigDecimal.ONE, Long.MAX_VALUE);
        case DATE -> roundToInteger(parseSeconds(value, null), SECONDS_PER_DAY, Integer.MAX_VALUE);
        case TIMESTAMP ->
            roundToInteger(
                parseSeconds(value, type.timeZone()),
                BigDecimal.ONE.movePointLeft(type.scale()),
                Long.MAX_VALUE);
        case DECIMAL -> {
          BigDecimal maximum =
              new BigDecimal(
                  BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
          yield roundNumber(
              parseNumber(value), BigDecimal.ONE, maximum.negate(), maximum, number -> number);
        }
        case FLOAT, DOUBLE -> parseFloatingPoint(value, type.kind() == ColumnType.Kind.FLOAT);
      };
    } catch (IllegalArgumentException | DateTimeException e) {
      throw FoldlakeException.invalidArgument(
          "filter value=%.200s is invalid for column=%s of type=%s: %s",
          value, column.name(), ArrowTypes.formatType(type), e.getMessage());
    }
  }

  private static FilterLiteral createExact(Object value) {
    return new FilterLiteral(value, value);
  }

  private static FilterLiteral roundToInteger(BigDecimal number, BigDecimal unit, long maximum) {
    return roundNumber(
        number,
        unit,
        BigDecimal.valueOf(-maximum - 1),
        BigDecimal.valueOf(maximum),
        BigDecimal::longValueExact);
  }

  /** Returns the neighbors of {@code number / unit} in a range, at the scale of its bounds. */
  private static FilterLiteral roundNumber(
      BigDecimal number,
      BigDecimal unit,
      BigDecimal minimum,
      BigDecimal maximum,
      Function<BigDecimal, Object> converter) {
    BigDecimal floor = number.divide(unit, maximum.scale(), RoundingMode.FLOOR);
    BigDecimal ceiling = number.divide(unit, maximum.scale(), RoundingMode.CEILING);
    return new FilterLiteral(
        floor.compareTo(minimum) < 0 ? null : converter.apply(floor.min(maximum)),
        ceiling.compareTo(maximum) > 0 ? null : converter.apply(ceiling.max(minimum)));
  }

  /** An integer literal stands for itself, and any other for the nearest double. */
  private static FilterLiteral parseFloatingPoint(JsonNode value, boolean isFloat) {
    String text = getNumberText(value);
    double nearest = Double.parseDouble(text);
    double rounded = isFloat ? (float) nearest : nearest;
    int order =
        INTEGER.matcher(text).matches()
            ? Double.isInfinite(rounded)
                ? (int) Math.signum(rounded)
                : new BigDecimal(rounded).compareTo(new BigDecimal(text))
            : Double.compare(rounded, nearest);
    double below = isFloat ? Math.nextDown((float) rounded) : Math.nextDown(rounded);
    double above = isFloat ? Math.nextUp((float) rounded) : Math.nextUp(rounded);
    return new FilterLiteral(order > 0 ? below : rounded, order < 0 ? above : rounded);
  }

  private static BigDecimal parseNumber(JsonNode value) {
    String text = getNumberText(value);
    BigDecimal number =
        text.equals("Infinity") || text.equals("-Infinity")
            ? new BigDecimal(text.replace("Infinity", "1e999"))
            : new BigDecimal(text);
    long exponent = (long) number.precision() - number.scale();
    return Math.abs(exponent) <= MAX_EXPONENT
        ? number
        : BigDecimal.valueOf(number.signum())
            .scaleByPowerOfTen(Long.signum(exponent) * MAX_EXPONENT);
  }

  private static String getNumberText(JsonNode value) {
    if (!(value.isNumber() || value.isTextual()) || value.asText().length() > MAX_NUMBER_LENGTH) {
      throw new IllegalArgumentException("expected a number, or a string with one");
    }
    // A JSON fraction such as 2.0 keeps its exponent, so that it is not taken for an integer
    // literal.
    return value.isBigDecimal()
        ? value.decimalValue().unscaledValue() + "e" + -value.decimalValue().scale()
        : value.asText();
  }

  /**
   * Returns the seconds since the epoch. A literal without an offset is in {@code timeZone}, or
   * else UTC.
   */
  private static BigDecimal parseSeconds(JsonNode value, @Nullable String timeZone) {
    Matcher parts =
        TIMESTAMP.matcher(
            value.isTextual() && value.textValue().length() <= MAX_NUMBER_LENGTH
                ? value.textValue()
                : "");
    if (!parts.matches()) {
      throw new IllegalArgumentException("expected an ISO 8601 date or timestamp");
    }
    String zoneName = parts.group(4) != null ? parts.group(4) : timeZone;
    long seconds =
        LocalDate.parse(parts.group(1))
            .atTime(parts.group(2) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(2)))
            .atZone(zoneName == null ? ZoneOffset.UTC : ZoneId.of(zoneName))
            .toEpochSecond();
    return BigDecimal.valueOf(seconds)
        .add(parts.group(3) == null ? BigDecimal.ZERO : new BigDecimal("0." + parts.group(3)));
  }
}
