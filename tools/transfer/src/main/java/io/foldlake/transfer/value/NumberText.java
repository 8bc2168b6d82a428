package io.foldlake.transfer.value;

import io.foldlake.transfer.options.ImportOptions.DecimalMark;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads numbers with either decimal mark, and with digits grouped in threes by the other mark, a
 * space or an apostrophe.
 */
public final class NumberText {
  private static final Pattern DOT_NUMBER = compilePattern("\\.", ",");
  private static final Pattern COMMA_NUMBER = compilePattern(",", "\\.");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)([+-]?)(inf|infinity|nan)");

  private NumberText() {}

  private static Pattern compilePattern(String mark, String separator) {
    return Pattern.compile(
        "([+\\-\\u2212]?)(?=%1$s?\\d)([1-9]\\d{0,2}+(?:(?:%2$s\\d{3}){1,100}|(?:\\h\\d{3}){1,100}|(?:['\\u2019]\\d{3}){1,100})|\\d*+)(?:%1$s(\\d*+))?([eE][+-]?\\d{1,3})?"
            .formatted(mark, separator));
  }

  /** Returns the number in Java's syntax, or null if the text is no number with that mark. */
  static @Nullable String normalizeNumber(String text, DecimalMark mark) {
    if (isPlainNumber(text, mark == DecimalMark.DOT)) {
      return text;
    }
    Matcher number = (mark == DecimalMark.DOT ? DOT_NUMBER : COMMA_NUMBER).matcher(text);
    if (number.matches()) {
      return (number.group(1).isEmpty() || number.group(1).equals("+") ? "" : "-")
          + number.group(2).replaceAll("\\D", "")
          + (number.group(3) == null ? "" : "." + number.group(3))
          + Objects.requireNonNullElse(number.group(4), "");
    }
    Matcher nonFinite = NON_FINITE.matcher(text);
    if (nonFinite.matches()) {
      return nonFinite.group(2).equalsIgnoreCase("nan") ? "NaN" : nonFinite.group(1) + "Infinity";
    }
    return null;
  }

  /** Returns whether the text has the form {@code 1.234}, whose dot can also group digits. */
  public static boolean hasAmbiguousDot(String text) {
    return text.length() > 4
        && text.length() <= "-123.456".length()
        && text.charAt(text.length() - 4) == '.'
        && normalizeNumber(text, DecimalMark.COMMA) != null;
  }

  /**
   * Returns whether the text is an optional minus and digits, with at most one dot between them.
   */
  static boolean isPlainNumber(String text, boolean isDotAllowed) {
    int start = text.startsWith("-") ? 1 : 0;
    boolean canHaveDot = isDotAllowed;
    for (int index = start; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '.' && canHaveDot && index > start && index < text.length() - 1) {
        canHaveDot = false;
      } else if (character < '0' || character > '9') {
        return false;
      }
    }
    return text.length() > start;
  }
}
