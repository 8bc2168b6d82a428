package io.foldlake.transfer.csv;

import io.foldlake.client.ArrowValues;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats values as CSV, with the quotes and the escapes against formulas that an export has. */
public final class CsvText {
  private CsvText() {}

  /** Returns a record without its line ending. A null is an empty field. */
  public static String formatRecord(List<? extends @Nullable Object> values) throws IOException {
    return CsvExportFormat.formatLine(
        values.stream().<@Nullable String>map(CsvText::formatValue).toList(), _ -> false);
  }

  private static @Nullable String formatValue(@Nullable Object value) {
    return value == null
        ? null
        : escapeValue(value, String.valueOf(ArrowValues.convertToJson(value)));
  }

  public static String escapeValue(@Nullable Object value, String text) {
    return value instanceof Number && !text.equals("-Infinity")
        ? text
        : SpreadsheetText.escapeText(text);
  }
}
