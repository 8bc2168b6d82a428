package io.foldlake.table.read;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.RowSizes;
import io.foldlake.format.parquet.RowReader;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.PositionList;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.List;

/** Estimates from metadata the heap that reading some columns of a bucket holds at its peak. */
public final class ReaderMemory {
  /** A batch can end in a second page. */
  private static final int NUMBER_PAGE_BYTES = 32 << 10;

  /** Two pages and a dictionary. */
  private static final int BYTES_PAGE_BYTES = 128 << 10;

  /** A row of megabytes is held as a stored page, a decompressed one and a batch. */
  private static final int ROW_COPY_COUNT = 3;

  /** Decoded bitmaps in units of their stored size: the lists, and one deletion vector. */
  private static final int POSITION_FACTOR = 3;

  private final long pageBytes;
  private final long minRowBytes;

  public ReaderMemory(List<ColumnDefinition> columns) {
    pageBytes =
        columns.stream()
            .mapToLong(
                column -> column.type().isStoredAsLong() ? NUMBER_PAGE_BYTES : BYTES_PAGE_BYTES)
            .sum();
    // Columns that were added after a slice was written take memory too.
    minRowBytes = (long) Long.BYTES * columns.size() + RowSizes.computeStructBytes(columns);
  }

  /**
   * Returns the peak of a {@link BucketScan}, which reads one slice at a time.
   *
   * @param maxOutputBytes the most rows that the caller holds beside the last batch
   */
  public long estimateScanBytes(BucketState bucket, long maxOutputBytes) {
    long totalBytes = 0;
    long positionBytes = 0;
    long readerBytes = 0;
    for (SortedRun run : bucket.runs()) {
      for (PositionList list : run.positionLists()) {
        positionBytes += list.length();
      }
      for (Slice slice : run.slices()) {
        totalBytes += estimateRowBytes(slice) * slice.rowCount();
        readerBytes = Math.max(readerBytes, estimateReaderBytes(slice));
      }
    }
    return readerBytes + Math.min(totalBytes, maxOutputBytes) + POSITION_FACTOR * positionBytes;
  }

  /** Returns the pages that a reader of {@code slice} holds however little it reads ahead. */
  public long estimatePageBytes(Slice slice) {
    // A page also has the rows of the file's other slices.
    return Math.min(pageBytes, slice.estimateFileBytes());
  }

  private long estimateReaderBytes(Slice slice) {
    long rowBytes = estimateRowBytes(slice);
    long readAheadBytes = Math.min(rowBytes * slice.rowCount(), RowReader.READ_AHEAD_BYTES);
    long batchBytes = Math.min(readAheadBytes, rowBytes * SizeLimits.DEFAULT.batchRowCount());
    return Math.max(
        estimatePageBytes(slice) + readAheadBytes + batchBytes, ROW_COPY_COUNT * rowBytes);
  }

  private long estimateRowBytes(Slice slice) {
    return Math.max(minRowBytes, slice.decodedBytes() / Math.max(1, slice.rowCount()));
  }
}
