package io.foldlake.transfer.value;

import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells whether a column can hold versions or section numbers of which two are one number, such as
 * {@code 1.1} and {@code 1.10}. A value such as {@code 1.05}, {@code -1.5} or {@code 1,5} shows a
 * quantity.
 */
final class VersionSpellings {
  private static final Pattern VERSION = Pattern.compile("(\\d{1,4})\\.(0|[1-9]\\d{0,2})");
  private static final int MAX_FRACTION_LENGTH = 3;

  /** By the length of the fraction minus 1, the values in thousandths. */
  private final BitSet[] valuesByLength = {new BitSet(), new BitSet(), new BitSet()};

  private boolean hasQuantity;

  /** Takes a number that is not a plain integer. */
  void addNumber(String text) {
    if (hasQuantity) {
      return;
    }
    Matcher version = VERSION.matcher(text);
    hasQuantity = !version.matches();
    if (!hasQuantity) {
      String fraction = version.group(2);
      valuesByLength[fraction.length() - 1].set(
          Integer.parseInt(
              version.group(1) + fraction + "0".repeat(MAX_FRACTION_LENGTH - fraction.length())));
    }
  }

  boolean canMergeVersions() {
    return !hasQuantity
        && (valuesByLength[0].intersects(valuesByLength[1])
            || valuesByLength[0].intersects(valuesByLength[2])
            || valuesByLength[1].intersects(valuesByLength[2]));
  }
}
