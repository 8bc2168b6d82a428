package io.foldlake.table.metadata;

import org.jspecify.annotations.Nullable;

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
 * @param ownRange set for a shared slice, which was written before its bucket was split. Only the
 *     keys in this range belong to the bucket, and the other rows are foreign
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
    long schemaSnapshotId,
    @Nullable HashRange ownRange) {
  /** Creates a slice that is not shared. */
  public Slice(
      ObjectRef file,
      int fileRowCount,
      int firstRow,
      int rowCount,
      int tombstoneCount,
      long decodedBytes,
      String firstKey,
      String lastKey,
      long schemaSnapshotId) {
    this(
        file,
        fileRowCount,
        firstRow,
        rowCount,
        tombstoneCount,
        decodedBytes,
        firstKey,
        lastKey,
        schemaSnapshotId,
        null);
  }

  /** Returns about the size in memory of the rows of all slices of the file. */
  public long estimateFileBytes() {
    return decodedBytes * fileRowCount / Math.max(1, rowCount);
  }

  public boolean hasForeignRows() {
    return ownRange != null;
  }

  Slice withOwnRange(HashRange range) {
    return new Slice(
        file,
        fileRowCount,
        firstRow,
        rowCount,
        tombstoneCount,
        decodedBytes,
        firstKey,
        lastKey,
        schemaSnapshotId,
        range);
  }
}
