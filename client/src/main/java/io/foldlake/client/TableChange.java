package io.foldlake.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One step of {@link Table#alterTable}. A type is named as in {@link TableDescription}, such as
 * {@code int64}, {@code decimal128(12, 2)} or {@code timestamp[us, tz=UTC]}.
 */
public final class TableChange {
  private final Map<String, String> columnChange;
  private final Map<String, String> options;

  private TableChange(Map<String, String> columnChange, Map<String, String> options) {
    this.columnChange = columnChange;
    this.options = options;
  }

  /** Appends a nullable column, which is null in existing rows and in upserts that omit it. */
  public static TableChange addColumn(String name, String type) {
    return new TableChange(Map.of("op", "add_column", "name", name, "type", type), Map.of());
  }

  public static TableChange dropColumn(String name) {
    return new TableChange(Map.of("op", "drop_column", "name", name), Map.of());
  }

  public static TableChange renameColumn(String name, String newName) {
    return new TableChange(
        Map.of("op", "rename_column", "name", name, "new_name", newName), Map.of());
  }

  /** Gives an integer more bits, makes a float a double, or gives a decimal more precision. */
  public static TableChange widenColumn(String name, String type) {
    return new TableChange(Map.of("op", "widen_column", "name", name, "type", type), Map.of());
  }

  public static TableChange makeNullable(String name) {
    return new TableChange(Map.of("op", "make_nullable", "name", name), Map.of());
  }

  public static TableChange setOption(String name, String value) {
    return new TableChange(Map.of(), Map.of(name, value));
  }

  static List<Map<String, String>> encodeColumnChanges(List<TableChange> changes) {
    return changes.stream()
        .map(change -> change.columnChange)
        .filter(fields -> !fields.isEmpty())
        .toList();
  }

  static Map<String, String> encodeOptions(List<TableChange> changes) {
    Map<String, String> merged = new TreeMap<>();
    changes.forEach(change -> merged.putAll(change.options));
    return merged;
  }
}
