package io.foldlake.server.api;

import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.table.metadata.Snapshot;
import java.util.Iterator;
import java.util.List;

/**
 * Reads one snapshot, which stays pinned until the reader is closed. Thread-safe; methods block.
 */
public interface SnapshotReader extends AutoCloseable {
  Snapshot getSnapshot();

  /** See {@link TableEngine#scanBucket}. */
  Iterator<RowBatch> scanBucket(
      int bucket, List<Integer> columnIndexes, List<ColumnFilter> filters);

  /** See {@link TableEngine#verifyBucket}. */
  List<String> verifyBucket(int bucket);

  @Override
  void close();
}
