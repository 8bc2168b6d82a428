package io.foldlake.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;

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
    Map<String, JsonNode> fields) {
  /** Returns the source's table with its schema or database, or "" if the event names none. */
  String getSourceTable() {
    String table = source.path("table").asText("");
    String namespace = source.path(source.hasNonNull("schema") ? "schema" : "db").asText("");
    return namespace.isEmpty() ? table : namespace + "." + table;
  }
}
