package io.foldlake.transfer.value;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.foldlake.client.ArrowValues;
import io.foldlake.common.ExactText;
import io.foldlake.common.UuidText;
import io.foldlake.transfer.options.ImportOptions;
import io.foldlake.transfer.options.ImportOptions.DateOrder;
import io.foldlake.transfer.options.ImportOptions.DecimalMark;
import java.math.BigDecimal;
import java.time.LocalTime;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UuidVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text of one column to its type. A value that does not fit exactly, or has two
 * readings, is refused.
 */
public final class ValueParser {
  public static final String INEXACT_REASON =
      "it is out of range, or has more digits than the type";

  private static final Set<String> NULL_TEXTS =
      Set.of("", "NULL", "null", "\\N", "NA", "N/A", "n/a", "#N/A", "None");
  private static final int MAX_NUMBER_LENGTH = 2000;

  /** Where a text comes from, which says how its numbers can be written. */
  private enum Origin {
    /** A column of a text file, whose other values can decide on a decimal mark. */
    COLUMN,
    /** A decoder, which writes a decimal dot and passes on the strings of its source. */
    DECODER,
    /** A string inside JSON text. An export writes a decimal as one, with a dot. */
    NESTED_STRING
  }

  private final @Nullable DateOrder dateOrder;
  private final @Nullable DecimalMark decimalMark;
  private final boolean canGroupDigitsByDot;
  private final Supplier<ColumnSurvey> survey;
  private final Origin origin;

  /** {@code survey} is called only for a value that casts doubt on a reading. */
  public ValueParser(
      ImportOptions options, boolean canGroupDigitsByDot, Supplier<ColumnSurvey> survey) {
    this(options.dateOrder(), options.decimalMark(), canGroupDigitsByDot, survey, Origin.COLUMN);
  }

  private ValueParser(
      @Nullable DateOrder dateOrder,
      @Nullable DecimalMark decimalMark,
      boolean canGroupDigitsByDot,
      Supplier<ColumnSurvey> survey,
      Origin origin) {
    this.origin = origin;
    this.dateOrder = dateOrder;
    this.decimalMark = decimalMark;
    this.canGroupDigitsByDot = canGroupDigitsByDot;
    this.survey = survey;
  }

  /** Returns a parser of the text that a decoder of another format produces. */
  public static ValueParser createPlainParser() {
    return createPlainParser(null, null);
  }

  /** The conventions apply to dates and numbers that the source holds as strings. */
  public static ValueParser createPlainParser(
      @Nullable DateOrder dateOrder, @Nullable DecimalMark decimalMark) {
    return new ValueParser(dateOrder, decimalMark, false, ColumnSurvey::new, Origin.DECODER);
  }

  /** Returns whether the text stands for null in a column that is not a string or binary column. */
  public static boolean isNullText(String text) {
    return text.length() <= 4
        && (text.isEmpty() || !Character.isDigit(text.charAt(0)))
        && NULL_TEXTS.contains(text);
  }

  /**
   * Sets a value, and returns false for a null. Throws IllegalArgumentException with the reason.
   */
  public boolean writeValue(FieldVector vector, int row, @Nullable String value) {
    if (value == null) {
      return false;
    }
    if (vector instanceof VarCharVector strings) {
      strings.setSafe(row, ExactText.encodeString(value));
      return true;
    }
    String text = value.strip();
    if (vector instanceof VarBinaryVector binaries) {
      binaries.setSafe(row, Base64.getDecoder().decode(text));
      return true;
    }
    if (isNullText(text)) {
      return false;
    }
    try {
      switch (vector) {
        case BaseIntVector integers ->
            integers.setWithPossibleTruncate(
                row,
                parseInteger(text, ((ArrowType.Int) vector.getField().getType()).getBitWidth()));
        case Float8Vector doubles -> doubles.setSafe(row, parseDouble(parseNumber(text)));
        case Float4Vector floats -> floats.setSafe(row, parseFloat(parseNumber(text)));
        case DecimalVector decimals ->
            writeDecimal(
                decimals, row, new BigDecimal(parseNumber(text)).setScale(decimals.getScale()));
        case BitVector booleans -> booleans.setSafe(row, parseBoolean(text) ? 1 : 0);
        case ListVector _, StructVector _ ->
            ArrowValues.writeNestedValue(vector, row, text, this::writeElement);
        case UuidVector uuids -> uuids.setSafe(row, UuidText.parseUuid(text));
        case TimeMicroVector times ->
            times.setSafe(
                row, BigDecimal.valueOf(LocalTime.parse(text).toNanoOfDay(), 3).longValueExact());
        case DateDayVector dates -> dates.setSafe(row, parseEpochDay(text));
        case TimeStampVector timestamps ->
            timestamps.setSafe(
                row, parseTimestamp(text, (ArrowType.Timestamp) vector.getField().getType()));
        default -> throw new IllegalStateException("unsupported field=" + vector.getField());
      }
    } catch (ArithmeticException | NumberFormatException e) {
      throw new IllegalArgumentException(INEXACT_REASON, e);
    }
    return true;
  }

  /** JSON has a null of its own, and its numbers have a decimal dot. */
  private void writeElement(FieldVector vector, int row, Object value) {
    Origin elementOrigin =
        value instanceof String && origin == Origin.COLUMN ? Origin.NESTED_STRING : Origin.DECODER;
    var parser = new ValueParser(dateOrder, decimalMark, false, ColumnSurvey::new, elementOrigin);
    if (!parser.writeValue(vector, row, value.toString())) {
      throw new IllegalArgumentException("field=" + vector.getName() + " has no valid value");
    }
  }

  private long parseInteger(String text, int bitWidth) {
    long value =
        NumberText.isPlainNumber(text, false) ? Long.parseLong(text) : parseFormattedInteger(text);
    if (value << (Long.SIZE - bitWidth) >> (Long.SIZE - bitWidth) != value) {
      throw new ArithmeticException();
    }
    return value;
  }

  private long parseFormattedInteger(String text) {
    // A spreadsheet shortens a long integer to this form and loses its last digits.
    if (text.contains("E+")) {
      throw new IllegalArgumentException("an integer in scientific notation may have been rounded");
    }
    return new BigDecimal(parseNumber(text)).longValueExact();
  }

  private static double parseDouble(String number) {
    double value = JavaDoubleParser.parseDouble(number);
    if (!FloatText.isDoubleText(number, value)) {
      throw new ArithmeticException();
    }
    return value;
  }

  private static float parseFloat(String number) {
    float value = Float.parseFloat(number);
    if (!FloatText.isFloatText(number, value)) {
      throw new ArithmeticException();
    }
    return value;
  }

  private static void writeDecimal(DecimalVector decimals, int row, BigDecimal value) {
    if (value.precision() > decimals.getPrecision()) {
      throw new ArithmeticException();
    }
    decimals.setSafe(row, value);
  }

  private String parseNumber(String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      throw new ArithmeticException();
    }
    if (origin != Origin.COLUMN) {
      return parseSingleNumber(text);
    }
    boolean isDotDefault = decimalMark == null && !canGroupDigitsByDot;
    boolean isDotDecimal = decimalMark == DecimalMark.DOT || isDotDefault;
    if (NumberText.isPlainNumber(text, isDotDecimal)) {
      return text;
    }
    DecimalMark mark =
        isDotDecimal && text.indexOf(',') < 0 && text.indexOf('.') == text.lastIndexOf('.')
            ? DecimalMark.DOT
            : decimalMark;
    String number =
        chooseReading(
            mark,
            DecimalMark.values(),
            candidate -> NumberText.normalizeNumber(text, candidate),
            () -> survey.get().findDecimalMark(),
            "a number",
            "--decimal-mark dot or comma");
    if (isDotDefault
        && mark == null
        && !number.equals(NumberText.normalizeNumber(text, DecimalMark.DOT))
        && survey.get().hasAmbiguousDot()) {
      throw new IllegalArgumentException(
          "its decimal mark is a comma, which makes the column's values of the form 1.234 ambiguous;"
              + " give --decimal-mark dot or comma");
    }
    return number;
  }

  /** Reads a number without the evidence of a column, so a decimal comma needs the option. */
  private String parseSingleNumber(String text) {
    boolean hasComma = text.indexOf(',') >= 0;
    if (hasComma
        && decimalMark == null
        && NumberText.normalizeNumber(text, DecimalMark.COMMA) != null) {
      throw new IllegalArgumentException(
          "the comma of " + text + " can be a decimal mark; give --decimal-mark dot or comma");
    }
    boolean isCommaDecimal = decimalMark == DecimalMark.COMMA;
    if (isCommaDecimal && origin == Origin.NESTED_STRING && NumberText.hasAmbiguousDot(text)) {
      throw new IllegalArgumentException(
          "the dot of " + text + " can contradict --decimal-mark comma");
    }
    String number =
        NumberText.normalizeNumber(
            text, isCommaDecimal && hasComma ? DecimalMark.COMMA : DecimalMark.DOT);
    if (number == null) {
      throw new IllegalArgumentException("it is not a number");
    }
    return number;
  }

  private TemporalText parseTemporal(String text) {
    DateOrder order = TemporalText.startsWithYear(text) ? DateOrder.DMY : dateOrder;
    return chooseReading(
        order,
        DateOrder.values(),
        candidate -> TemporalText.parseText(text, candidate),
        () -> survey.get().findDateOrder(),
        "a date with a four-digit year",
        "--date-order dmy or mdy");
  }

  /**
   * Reads a value by the given convention, else by the only one that fits it, else by the only one
   * that fits its column.
   */
  private static <C, T> T chooseReading(
      @Nullable C given,
      C[] conventions,
      Function<C, @Nullable T> read,
      Supplier<Optional<C>> findEvident,
      String expected,
      String option) {
    T first = read.apply(given != null ? given : conventions[0]);
    T second = given != null ? null : read.apply(conventions[1]);
    if (first != null && second != null && !first.equals(second)) {
      C evident =
          findEvident
              .get()
              .orElseThrow(() ->
                  new IllegalArgumentException(
                      "it is ambiguous, and the column's other values do not decide; give "
                          + option));
      return conventions[0].equals(evident) ? first : second;
    }
    T reading = first != null ? first : second;
    if (reading == null) {
      throw new IllegalArgumentException("it is not " + expected);
    }
    return reading;
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw new IllegalArgumentException("it is not true or false");
    };
  }

  private int parseEpochDay(String text) {
    TemporalText temporal = parseTemporal(text);
    if (!temporal.getDateTime().equals(temporal.date().atStartOfDay())) {
      throw new IllegalArgumentException("it has a time of day");
    }
    return Math.toIntExact(temporal.date().toEpochDay());
  }

  private long parseTimestamp(String text, ArrowType.Timestamp type) {
    TemporalText temporal = parseTemporal(text);
    return Timestamps.encodeTimestamp(temporal.getDateTime(), temporal.offset(), type);
  }
}
