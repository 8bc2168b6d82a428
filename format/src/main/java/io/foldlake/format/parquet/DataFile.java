package io.foldlake.format.parquet;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnType;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RangeReader;
import io.foldlake.format.RowBatch;
import java.util.List;

/**
 * An open data file. Rows are positions in the file. Columns are matched by field id, and one that
 * the file lacks is null. Thread-safe; methods block.
 */
public final class DataFile {
  /** The hidden boolean column that marks tombstones, readable like any other. */
  public static final ColumnDefinition TOMBSTONE_COLUMN =
      new ColumnDefinition(
          2_147_483_000, "_foldlake_tombstone", ColumnType.of(ColumnType.Kind.BOOLEAN), false);

  private DataFile() {}

  /** Opens a file with one read of its tail. */
  public static DataFile openFile(String name, int sizeBytes, RangeReader reader, PageCache cache) {
    throw new UnsupportedOperationException();
  }

  /**
   * Opens a just-written file, with its content in the cache; {@code reader} is used after
   * eviction.
   */
  public static DataFile openWrittenFile(
      String name, EncodedFile file, RangeReader reader, PageCache cache) {
    throw new UnsupportedOperationException();
  }

  public int getRowCount() {
    throw new UnsupportedOperationException();
  }

  /** Returns the size of all rows as a {@link RowBatch}, from which to choose batch sizes. */
  public long getDecodedSizeBytes() {
    throw new UnsupportedOperationException();
  }

  /** Returns the heap that the open file needs outside the cache. */
  public long getResidentSizeBytes() {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns a reader that reads ahead up to {@code endRow}. It uses cached pages, and adds the
   * others to the cache only if {@code shouldCache}.
   */
  public RowReader createReader(List<ColumnDefinition> columns, int endRow, boolean shouldCache) {
    throw new UnsupportedOperationException();
  }

  /** Returns the rows {@code rows[from, to)}, in that order; ascending rows are fastest. */
  public RowBatch gatherRows(List<ColumnDefinition> columns, int[] rows, int from, int to) {
    throw new UnsupportedOperationException();
  }

  /**
   * Finds the keys {@code keyIndexes[from, to)} of {@code keys}, ascending and of one bucket, among
   * the rows {@code [fromRow, toRow)} of that bucket. Writes the key indexes and the rows of the
   * matches, in order, from index 0 of {@code foundKeyIndexes} and {@code foundRows}, which have
   * room for {@code to - from} elements, and returns their number. Tombstones are found too.
   *
   * @param hashes the result of {@code keys.computeHashes()}
   */
  public int findKeys(
      KeyColumn keys,
      long[] hashes,
      int[] keyIndexes,
      int from,
      int to,
      int fromRow,
      int toRow,
      int[] foundKeyIndexes,
      int[] foundRows) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns ascending ranges that cover the rows of {@code [fromRow, toRow)} that can match all
   * filters, according to page statistics.
   */
  public List<RowRange> pruneRows(List<ColumnFilter> filters, int fromRow, int toRow) {
    throw new UnsupportedOperationException();
  }

  /** Removes this file's content from the cache. The file stays readable. */
  public void releaseCache() {
    throw new UnsupportedOperationException();
  }
}
