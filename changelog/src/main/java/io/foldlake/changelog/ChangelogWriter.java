package io.foldlake.changelog;

import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.nio.ByteBuffer;
import java.util.List;

/** Builds one changelog file. Not thread-safe. */
public final class ChangelogWriter {
  public static final byte INSERT = 0;
  public static final byte UPDATE_BEFORE = 1;
  public static final byte UPDATE_AFTER = 2;
  public static final byte DELETE = 3;

  public ChangelogWriter(TableSchema schema, long snapshotId) {}

  /**
   * Appends changes, which are ordered by bucket, also across calls. Change {@code i} is the row
   * {@code rowIndexes[i]} of {@code sources[sourceIndexes[i]]}, whose columns are in schema order.
   */
  public void appendChanges(
      List<RowBatch> sources,
      int[] sourceIndexes,
      int[] rowIndexes,
      byte[] kinds,
      int[] commitIndexes,
      int[] buckets,
      int changeCount) {
    throw new UnsupportedOperationException();
  }

  /** Returns the content of the file. */
  public List<ByteBuffer> finishFile() {
    throw new UnsupportedOperationException();
  }
}
