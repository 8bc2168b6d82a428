package io.foldlake.table.metadata;

/**
 * The rows {@code [firstRow, firstRow + rowCount)} of a data file, all of one bucket and in key
 * order.
 *
 * @param firstKey the canonical encoding of the least key in hexadecimal digits, truncated to a
 *     bound when long
 * @param lastKey likewise an upper bound of the greatest key
 */
public record Slice(
    ObjectRef file,
    int firstRow,
    int rowCount,
    int tombstoneCount,
    String firstKey,
    String lastKey) {}
