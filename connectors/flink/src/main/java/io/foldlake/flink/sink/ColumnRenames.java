package io.foldlake.flink.sink;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the description that an operator had before a column of its sources was renamed.
 *
 * @param storedEntries those of {@link #encodeEntries} in the restored checkpoint
 */
record ColumnRenames(Map<String, String> storedEntries) {
  static final ColumnRenames NONE = new ColumnRenames(Map.of());

  static ColumnRenames readRenames(@Nullable StoredCheckpoint checkpoint) {
    if (checkpoint == null) {
      return NONE;
    }
    Map<String, String> entries = new HashMap<>();
    try {
      checkpoint.readWriters().forEach(writer -> entries.putAll(writer.inputEntries()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ColumnRenames(entries);
  }

  /** Returns the names of the columns that the Foldlake sources before {@code node} read. */
  static Map<String, String> encodeEntries(PlanNode node) {
    Map<String, String> entries = new HashMap<>();
    node.listTransformations().stream()
        .flatMap(step -> new PlanNode(step).findScan().stream())
        .forEach(scan ->
            scan.fieldIds()
                .forEach((name, fieldId) ->
                    entries.put("column/" + scan.tableId() + "/" + fieldId, name)));
    return entries;
  }

  /** Returns a text of {@code node} with the column names of the checkpoint. */
  String revertNames(PlanNode node, String text) {
    Map<String, String> formerNames = new HashMap<>();
    encodeEntries(node)
        .forEach((key, name) -> {
          String formerName = storedEntries.getOrDefault(key, name);
          if (!formerName.equals(name)) {
            formerNames.put(name, formerName);
          }
        });
    if (formerNames.isEmpty()) {
      return text;
    }
    String names =
        formerNames.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|"));
    return Pattern.compile("(?<![\\w$'])(" + names + ")(?![\\w$'])")
        .matcher(text)
        .replaceAll(name -> Matcher.quoteReplacement(formerNames.get(name.group())));
  }
}
