package io.foldlake.common;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** Checks that a value keeps all of the text that it was given as. */
public final class ExactText {
  private ExactText() {}

  /** Returns whether {@code value} differs from {@code number} by less than its last digit. */
  public static boolean matchesLastDigit(String number, double value) {
    if (!Double.isFinite(value)) {
      return false;
    }
    BigDecimal decimal = new BigDecimal(number).stripTrailingZeros();
    // An underflow can have any exponent, for which the subtraction would take unbounded time.
    return value == 0
        ? decimal.signum() == 0
        : new BigDecimal(value).subtract(decimal).abs().compareTo(decimal.ulp()) < 0;
  }

  /**
   * Returns UTF-8. Throws IllegalArgumentException for an unpaired surrogate, which the encoder
   * would replace with '?'.
   */
  public static byte[] encodeString(String value) {
    for (int index = 0; index < value.length(); index++) {
      if (Character.isSurrogate(value.charAt(index))
          && !Character.isSupplementaryCodePoint(value.codePointAt(index++))) {
        throw new IllegalArgumentException("it has an unpaired surrogate");
      }
    }
    return value.getBytes(StandardCharsets.UTF_8);
  }
}
