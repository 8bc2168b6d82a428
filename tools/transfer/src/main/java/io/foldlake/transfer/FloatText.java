package io.foldlake.transfer;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * Decides whether a floating-point value keeps the digits of the number that it was parsed from.
 * The numbers are in Java's syntax.
 */
final class FloatText {
  /** Every decimal number of this many digits survives the conversion to a double and back. */
  private static final int SAFE_DOUBLE_DIGIT_COUNT = 15;

  private static final int SAFE_FLOAT_DIGIT_COUNT = 6;

  private FloatText() {}

  /** Returns whether {@code value}, the double nearest to {@code number}, prints as that number. */
  static boolean isShortestText(String number, double value) {
    if (isShort(number, SAFE_DOUBLE_DIGIT_COUNT) || Double.toString(value).equals(number)) {
      return true;
    }
    if (!Double.isFinite(value)) {
      return false;
    }
    BigDecimal decimal = new BigDecimal(number);
    // Java prints at least two digits, so 5e-324 as 4.9E-324.
    MathContext digits = decimal.precision() == 1 ? new MathContext(1) : MathContext.UNLIMITED;
    return BigDecimal.valueOf(value).round(digits).compareTo(decimal) == 0;
  }

  /**
   * Returns whether {@code number} is {@code value} printed with any number of digits, such as
   * {@code 0.1} and {@code 0.10000000000000001}.
   */
  static boolean isDoubleText(String number, double value) {
    return isShort(number, SAFE_DOUBLE_DIGIT_COUNT)
        || Double.toString(value).equals(number)
        || matchesLastDigit(number, value);
  }

  static boolean isFloatText(String number, float value) {
    return isShort(number, SAFE_FLOAT_DIGIT_COUNT)
        || Float.toString(value).equals(number)
        || matchesLastDigit(number, value);
  }

  private static boolean isShort(String number, int maxDigitCount) {
    int digitCount =
        number.length() - (number.startsWith("-") ? 1 : 0) - (number.indexOf('.') < 0 ? 0 : 1);
    return (digitCount <= maxDigitCount && number.indexOf('e') < 0 && number.indexOf('E') < 0)
        || number.endsWith("Infinity");
  }

  private static boolean matchesLastDigit(String number, double value) {
    if (!Double.isFinite(value)) {
      return false;
    }
    BigDecimal decimal = new BigDecimal(number).stripTrailingZeros();
    return new BigDecimal(value).subtract(decimal).abs().compareTo(decimal.ulp()) < 0;
  }
}
