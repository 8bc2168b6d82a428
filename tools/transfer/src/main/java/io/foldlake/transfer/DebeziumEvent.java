package io.foldlake.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * One change event of a source table.
 *
 * @param operation {@code r}, {@code c}, {@code u}, {@code d} or {@code t}
 * @param fields the Kafka Connect schema of each column, in order; empty without an envelope
 */
record DebeziumEvent(
    long lineNumber,
    char operation,
    JsonNode before,
    JsonNode after,
    JsonNode source,
    String sourceTable,
    Map<String, JsonNode> fields) {
  private static final List<String> NAME_FIELDS = List.of("name", "db", "schema", "table");

  /** Returns whether this is a row of a snapshot that no streamed event interrupts. */
  boolean isFullSnapshotRead() {
    return operation == 'r' && !source.path("snapshot").asText().equals("incremental");
  }

  boolean isFirstSnapshotRead() {
    return operation == 'r' && source.path("snapshot").asText().startsWith("first");
  }

  /** Returns those of the source's server, database, schema and table that {@code source} names. */
  static String getSourceTable(JsonNode source) {
    StringJoiner name = new StringJoiner(".");
    for (String field : NAME_FIELDS) {
      String part = source.path(field).asText("");
      if (!part.isEmpty()) {
        name.add(part);
      }
    }
    return name.toString();
  }
}
