package io.foldlake.format.parquet;

/** The rows {@code [fromRow, toRow)} of a data file. */
public record RowRange(int fromRow, int toRow) {}
