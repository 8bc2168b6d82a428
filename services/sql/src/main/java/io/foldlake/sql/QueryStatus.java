package io.foldlake.sql;

import java.util.Map;

/**
 * An unfinished query.
 *
 * @param state {@code running} or {@code queued}
 * @param inputRowCount the rows that its current execution has received from tables
 */
public record QueryStatus(
    String queryId,
    String nodeId,
    String tokenName,
    String state,
    long elapsedMillis,
    long inputRowCount,
    String statement) {
  /** Returns the fields by their names in the public protocol. */
  public Map<String, Object> convertToFields() {
    return Map.of(
        "query_id", queryId,
        "node", nodeId,
        "token_name", tokenName,
        "state", state,
        "elapsed_ms", elapsedMillis,
        "input_row_count", inputRowCount,
        "statement", statement);
  }
}
