package io.foldlake.transfer.csv;

/**
 * Keeps exported text from being run as a formula, by a leading apostrophe. Text that already has
 * the escaped form gets one more, so that an import restores every value exactly.
 */
public final class SpreadsheetText {
  private static final String FORMULA_STARTS = "=+-@\t\r\n";

  private SpreadsheetText() {}

  public static String escapeText(String text) {
    return hasFormulaStart(text) ? "'" + text : text;
  }

  static String unescapeText(String text) {
    return text.startsWith("'") && hasFormulaStart(text) ? text.substring(1) : text;
  }

  private static boolean hasFormulaStart(String text) {
    int index = 0;
    while (index < text.length() && (text.charAt(index) == '\'' || text.charAt(index) == ' ')) {
      index++;
    }
    return index < text.length() && FORMULA_STARTS.indexOf(text.charAt(index)) >= 0;
  }
}
