package io.foldlake.transfer.value;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.foldlake.common.ExactText;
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

  private static final int MAX_LONG_DIGIT_COUNT = 18;

  /** In units of the last digit, far above the rounding errors of {@link #isClearlyShortest}. */
  private static final double ERROR_MARGIN = 1e-6;

  private FloatText() {}

  /** Returns whether the double nearest to {@code number} prints as that number. */
  static boolean isShortestText(String number) {
    if (isShort(number, SAFE_DOUBLE_DIGIT_COUNT)) {
      return true;
    }
    double value = JavaDoubleParser.parseDouble(number);
    if (isClearlyShortest(number, value) || Double.toString(value).equals(number)) {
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
        || isClearlyShortest(number, value)
        || Double.toString(value).equals(number)
        || ExactText.matchesLastDigit(number, value);
  }

  static boolean isFloatText(String number, float value) {
    return isShort(number, SAFE_FLOAT_DIGIT_COUNT)
        || Float.toString(value).equals(number)
        || ExactText.matchesLastDigit(number, value);
  }

  private static boolean isShort(String number, int maxDigitCount) {
    int digitCount =
        number.length() - (number.startsWith("-") ? 1 : 0) - (number.indexOf('.') < 0 ? 0 : 1);
    return (digitCount <= maxDigitCount && number.indexOf('e') < 0 && number.indexOf('E') < 0)
        || number.endsWith("Infinity");
  }

  /**
   * Recognizes most shortest texts without printing the value, which would slow a CSV import by a
   * tenth. Such a text is the nearest of its length, and no text with a digit less parses to {@code
   * value}. False means undecided.
   */
  private static boolean isClearlyShortest(String number, double value) {
    int dotIndex = number.indexOf('.');
    int start = number.startsWith("-") ? 1 : 0;
    if (dotIndex < 0 || number.length() - start - 1 > MAX_LONG_DIGIT_COUNT) {
      return false;
    }
    long digits = 0;
    for (int index = start; index < number.length(); index++) {
      char character = number.charAt(index);
      if (character > '9') {
        return false;
      }
      digits = index == dotIndex ? digits : 10 * digits + character - '0';
    }
    double scale = (double) Math.powExact(10L, number.length() - dotIndex - 1);
    double product = Math.abs(value) * scale;
    long wholePart = (long) product;
    // The fused operation gives the rounding error of the product exactly.
    double error =
        (double) (wholePart - digits)
            + (product - (double) wholePart)
            + Math.fma(Math.abs(value), scale, -product);
    double lastDigit = (double) (digits % 10) + error;
    return Math.abs(error) < 0.5 - ERROR_MARGIN
        && Math.min(lastDigit, 10 - lastDigit) > Math.ulp(value) / 2 * scale + ERROR_MARGIN;
  }
}
