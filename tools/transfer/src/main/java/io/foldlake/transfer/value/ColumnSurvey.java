package io.foldlake.transfer.value;

import io.foldlake.transfer.options.ImportOptions.DateOrder;
import io.foldlake.transfer.options.ImportOptions.DecimalMark;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * What all values of one column allow: a type that holds them exactly, and the date orders and
 * decimal marks.
 */
public final class ColumnSurvey {
  private static final int MAX_DECIMAL_PRECISION = 38;

  /** Both a long and a double hold every integer of this many digits. */
  private static final int SAFE_INTEGER_DIGIT_COUNT = 15;

  private static final Pattern WHOLE_NUMBER =
      Pattern.compile("-?\\d{1,%d}\\.0+".formatted(SAFE_INTEGER_DIGIT_COUNT));

  /**
   * Numbers that can also be an address, a telephone number, a part number such as 12E3, or a name.
   */
  private static final Pattern CODE =
      Pattern.compile("\\d{1,3}([.\\h]\\d{3}){2,}|\\d+[eE]\\d+|Nan|NAN|INF");

  /** An IPv4 address or a code such as 12E3, which a plain integer beside it makes no number. */
  private static final Pattern LIKELY_CODE =
      Pattern.compile(
          "(1?\\d?\\d|2[0-4]\\d|25[0-5])(\\.(1\\d\\d|2[0-4]\\d|25[0-5])){3}|\\d+[eE]\\d+");

  private static final int MAX_NUMBER_LENGTH = 400;
  private static final long MAX_EXACT_DOUBLE_INTEGER = 1L << 53;

  private final Set<DecimalMark> possibleMarks = EnumSet.allOf(DecimalMark.class);
  private final Set<DecimalMark> integerMarks = EnumSet.allOf(DecimalMark.class);
  private final Set<DateOrder> possibleOrders = EnumSet.allOf(DateOrder.class);
  private final Set<String> booleanTexts = new HashSet<>();
  private boolean hasValues;
  private boolean canBeBoolean = true;
  private boolean canBeInteger = true;
  private boolean canBeDouble = true;
  private boolean canBeDecimal = true;
  private int integerDigitCount;
  private int scale;
  private boolean hasAmbiguousDot;
  private boolean hasOnlyWholeNumbers = true;
  private boolean hasTime;
  private boolean hasNanoseconds;
  private boolean fitsNanoseconds = true;
  private boolean hasOffset;
  private boolean lacksOffset;

  /** Null unless the column is a part of the key. */
  private final @Nullable KeySpellings keySpellings;

  private final VersionSpellings versionSpellings = new VersionSpellings();
  private final boolean canGroupDigitsByDot;
  private final boolean hasGivenMark;
  private boolean hasNullWord;

  private boolean hasPlainInteger;
  private boolean hasLikelyCode;

  /** Whether a number is neither a plain integer, which codes can be too, nor a {@link #CODE}. */
  private boolean hasQuantityForm;

  private boolean hasDottedGroups;
  private boolean hasComma;

  ColumnSurvey() {
    this(false, false, false);
  }

  /** {@code hasGivenMark} says that an option or the file format states how numbers are written. */
  public ColumnSurvey(boolean isKey, boolean canGroupDigitsByDot, boolean hasGivenMark) {
    keySpellings = isKey ? new KeySpellings() : null;
    this.canGroupDigitsByDot = canGroupDigitsByDot;
    this.hasGivenMark = hasGivenMark;
  }

  public void addValue(@Nullable String value) {
    if (value == null) {
      return;
    }
    String text = value.strip();
    if (ValueParser.isNullText(text)) {
      hasNullWord |= !text.isEmpty();
      return;
    }
    if (keySpellings != null) {
      keySpellings.addText(value);
    }
    hasValues = true;
    canBeBoolean =
        canBeBoolean && (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
    if (canBeBoolean && keySpellings != null) {
      booleanTexts.add(value);
    }
    hasAmbiguousDot = hasAmbiguousDot || NumberText.hasAmbiguousDot(text);
    if (!possibleMarks.isEmpty()) {
      addNumber(text);
    }
    if (!possibleOrders.isEmpty()) {
      addTemporal(text);
    }
  }

  private void addNumber(String text) {
    boolean isShort = text.length() < MAX_NUMBER_LENGTH;
    boolean isPlainInteger = isShort && NumberText.isPlainNumber(text, false);
    String number = isPlainInteger ? text : applyMarks(text, isShort);
    if (isPlainInteger) {
      hasPlainInteger = true;
      if (keySpellings != null) {
        keySpellings.addNumber(0, text, text);
        keySpellings.addNumber(1, text, text);
      }
    } else if (number != null) {
      classifyNumber(text);
    }
    // A leading zero or plus marks a code, such as a postal code or a telephone number.
    if (number == null || text.startsWith("+") || hasLeadingZero(number)) {
      canBeInteger = false;
      canBeDouble = false;
      canBeDecimal = false;
    } else if (isPlainInteger || NumberText.isPlainNumber(number, false)) {
      if (number.length() > SAFE_INTEGER_DIGIT_COUNT) {
        BigInteger integer = new BigInteger(number);
        canBeInteger &= integer.bitLength() < Long.SIZE;
        canBeDouble &= integer.abs().compareTo(BigInteger.valueOf(MAX_EXACT_DOUBLE_INTEGER)) <= 0;
      }
      addDigits(number, number.length(), 0);
    } else {
      hasOnlyWholeNumbers = hasOnlyWholeNumbers && WHOLE_NUMBER.matcher(number).matches();
      canBeDouble = canBeDouble && FloatText.isShortestText(number);
      addFraction(number);
    }
  }

  private void classifyNumber(String text) {
    versionSpellings.addNumber(text);
    hasDottedGroups |= text.indexOf('.') != text.lastIndexOf('.');
    hasComma |= text.indexOf(',') >= 0;
    if (!hasQuantityForm) {
      hasQuantityForm = !CODE.matcher(text).matches();
      hasLikelyCode = hasLikelyCode || LIKELY_CODE.matcher(text).matches();
    }
  }

  /**
   * Returns whether the values that can be read as numbers are not as likely to be codes or words.
   */
  private boolean hasNumbers() {
    return hasGivenMark
        || ((hasQuantityForm || (hasPlainInteger && !hasLikelyCode))
            && (!hasDottedGroups || canGroupDigitsByDot || hasComma)
            && !versionSpellings.canMergeVersions());
  }

  private boolean canMergeKeys(Set<? extends Enum<?>> conventions) {
    KeySpellings spellings = keySpellings;
    return spellings != null
        && (hasNullWord
            || conventions.stream()
                .anyMatch(convention -> spellings.canMergeTexts(getIndex(convention))));
  }

  private static int getIndex(Enum<?> convention) {
    return convention == DecimalMark.DOT || convention == DateOrder.DMY ? 0 : 1;
  }

  private static boolean hasLeadingZero(String number) {
    int start = number.startsWith("-") ? 1 : 0;
    return number.length() > start + 1
        && number.charAt(start) == '0'
        && Character.isDigit(number.charAt(start + 1));
  }

  /** Excludes the marks that do not fit, and returns a reading, with a fraction if one has it. */
  private @Nullable String applyMarks(String text, boolean isShort) {
    String number = null;
    for (DecimalMark mark : DecimalMark.values()) {
      String reading =
          possibleMarks.contains(mark) && isShort ? NumberText.normalizeNumber(text, mark) : null;
      if (reading != null && keySpellings != null) {
        keySpellings.addNumber(getIndex(mark), text, reading);
      }
      if (reading == null) {
        possibleMarks.remove(mark);
      } else if (!NumberText.isPlainNumber(reading, false)) {
        integerMarks.remove(mark);
        number = reading;
      } else if (number == null) {
        number = reading;
      }
    }
    return number;
  }

  private void addFraction(String number) {
    if (!canBeDecimal || number.endsWith("NaN") || number.endsWith("Infinity")) {
      canBeDecimal = false;
      return;
    }
    String plain =
        number.indexOf('e') < 0 && number.indexOf('E') < 0
            ? number
            : new BigDecimal(number).toPlainString();
    int dotIndex = plain.indexOf('.');
    int integerEnd = dotIndex < 0 ? plain.length() : dotIndex;
    addDigits(plain, integerEnd, plain.length() - integerEnd - 1);
  }

  private void addDigits(String number, int integerEnd, int fractionDigitCount) {
    int integerStart = number.charAt(0) == '-' ? 1 : 0;
    integerStart += number.charAt(integerStart) == '0' ? 1 : 0;
    integerDigitCount = Math.max(integerDigitCount, integerEnd - integerStart);
    scale = Math.max(scale, fractionDigitCount);
    canBeDecimal &= integerDigitCount + scale <= MAX_DECIMAL_PRECISION;
  }

  private void addTemporal(String text) {
    for (DateOrder order : DateOrder.values()) {
      TemporalText temporal =
          possibleOrders.contains(order) ? TemporalText.parseText(text, order) : null;
      // Without the sign that ISO 8601 requires, a longer year is rather part of a code.
      if (temporal == null || (temporal.date().getYear() > 9999 && !text.startsWith("+"))) {
        possibleOrders.remove(order);
        continue;
      }
      hasTime |= temporal.time() != null;
      hasNanoseconds |= temporal.getNanoOfSecond() % 1000 != 0;
      fitsNanoseconds &= temporal.fitsNanoseconds();
      hasOffset |= temporal.offset() != null;
      lacksOffset |= temporal.offset() == null;
      if (keySpellings != null) {
        keySpellings.addTime(getIndex(order), text, temporal);
      } else if (TemporalText.startsWithYear(text)) {
        break;
      }
    }
  }

  /** Returns whether a value has the form {@code 1.234}. */
  boolean hasAmbiguousDot() {
    return hasAmbiguousDot;
  }

  /** Returns the mark that fits all values, if only one does. */
  Optional<DecimalMark> findDecimalMark() {
    return possibleMarks.stream().findFirst().filter(_ -> possibleMarks.size() == 1);
  }

  Optional<DateOrder> findDateOrder() {
    return possibleOrders.stream().findFirst().filter(_ -> possibleOrders.size() == 1);
  }

  public ArrowType inferType(boolean hasStringValues) {
    boolean isKey = keySpellings != null;
    if (hasValues && !hasStringValues && canBeBoolean) {
      long valueCount =
          booleanTexts.stream().map(String::strip).map(Boolean::parseBoolean).distinct().count();
      return isKey && (hasNullWord || valueCount < booleanTexts.size())
          ? ArrowType.Utf8.INSTANCE
          : ArrowType.Bool.INSTANCE;
    }
    if (hasValues && !hasStringValues && hasNumbers() && !canMergeKeys(possibleMarks)) {
      // A key cannot be a double, and a data frame writes integers as 1.0 once one was missing.
      if (canBeInteger
          && (integerMarks.containsAll(possibleMarks) || (isKey && hasOnlyWholeNumbers))) {
        return new ArrowType.Int(Long.SIZE, true);
      }
      if (canBeDouble && !possibleMarks.isEmpty() && !isKey) {
        return new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      }
      // Whole numbers that exceed int64 are identifiers, and stay strings.
      if (canBeDecimal && scale > 0 && !integerMarks.containsAll(possibleMarks) && !isKey) {
        return new ArrowType.Decimal(MAX_DECIMAL_PRECISION, scale, 128);
      }
    }
    if (!hasValues
        || possibleOrders.isEmpty()
        || canMergeKeys(possibleOrders)
        || (hasOffset && lacksOffset)
        || (hasNanoseconds && !fitsNanoseconds)) {
      return ArrowType.Utf8.INSTANCE;
    }
    return hasTime
        ? new ArrowType.Timestamp(
            hasNanoseconds ? TimeUnit.NANOSECOND : TimeUnit.MICROSECOND, hasOffset ? "UTC" : null)
        : new ArrowType.Date(DateUnit.DAY);
  }
}
