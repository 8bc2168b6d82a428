package io.foldlake.client;

/**
 * An unfinished SQL query.
 *
 * @param node the id of the gateway that has it
 * @param state {@code running} or {@code queued}
 * @param inputRowCount the rows that it has received from tables
 * @param statement its first 2,000 characters
 */
public record QuerySummary(
    String queryId,
    String node,
    String tokenName,
    String state,
    long elapsedMs,
    long inputRowCount,
    String statement) {}
