package io.foldlake.transfer.debezium;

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
public record DebeziumEvent(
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

  /** Returns whether this is the last row of its source table in a snapshot. */
  boolean isLastReadOfTable() {
    return operation == 'r' && source.path("snapshot").asText().startsWith("last");
  }

  /** Returns whether no row of any source table follows in this snapshot. */
  boolean isLastReadOfSnapshot() {
    return operation == 'r' && source.path("snapshot").asText().equals("last");
  }

  /** Returns a hash of the source's log position, which all rows of a snapshot share. */
  int hashLogPosition() {
    int hash = 0;
    for (Map.Entry<String, JsonNode> field : source.properties()) {
      String name = field.getKey();
      if (!NAME_FIELDS.contains(name) && !name.equals("snapshot") && !name.startsWith("ts_")) {
        hash += (int) TargetTable.hashValues(List.of(name, field.getValue().toString()));
      }
    }
    return hash;
  }

  /** Returns the source's time of the commit or of the snapshot, or 0. */
  long getTimeMillis() {
    return source.path("ts_ms").asLong();
  }

  boolean isFromPostgres() {
    return source.path("connector").asText().equals("postgresql");
  }

  /** Returns whether the event names a connector other than that of PostgreSQL. */
  boolean isFromOtherDatabase() {
    return source().has("connector") && !isFromPostgres();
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
