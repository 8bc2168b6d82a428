package io.foldlake.table.metadata;

/**
 * The rows {@code [firstRow, firstRow + rowCount)} of a data file, all of one bucket and in key
 * order.
 *
 * @param fileRowCount the rows of all slices that were written to the file
 * @param decodedBytes the size of the rows in memory
 * @param firstKey the canonical encoding of the least key in hexadecimal digits, truncated to a
 *     bound when long
 * @param lastKey likewise an upper bound of the greatest key
 * @param schemaSnapshotId identifies the schema in which the file was written
 */
public record Slice(
    ObjectRef file,
    int fileRowCount,
    int firstRow,
    int rowCount,
    int tombstoneCount,
    long decodedBytes,
    String firstKey,
    String lastKey,
    long schemaSnapshotId) {}
