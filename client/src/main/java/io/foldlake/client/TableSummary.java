package io.foldlake.client;

/** One entry of {@link FoldlakeClient#listTables}. */
public record TableSummary(String table, String tableId, long snapshotId) {}
