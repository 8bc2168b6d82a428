package io.foldlake.server.api;

import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.Tombstones;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads one snapshot, which stays pinned until the reader is closed. Thread-safe; methods block.
 */
public interface SnapshotReader extends AutoCloseable {
  Snapshot getSnapshot();

  /** See {@link TableEngine#scanBucket}. */
  default Iterator<RowBatch> scanBucket(
      int bucket, List<Integer> columnIndexes, List<ColumnFilter> filters) {
    return scanBucket(getSnapshot().getDefinition(), bucket, columnIndexes, filters);
  }

  /** Scans with the columns of {@code definition}, which is of this snapshot or a later one. */
  Iterator<RowBatch> scanBucket(
      TableDefinition definition,
      int bucket,
      List<Integer> columnIndexes,
      List<ColumnFilter> filters);

  /** See {@link TableEngine#scanDeletedKeys}. */
  Iterator<RowBatch> scanDeletedKeys(int bucket);

  /** See {@link TableEngine#lookUpTombstones}. */
  Tombstones.Versions lookUpTombstones(RowBatch keyRows);

  /** See {@link TableEngine#visitTombstoneKeys}. */
  void visitTombstoneKeys(int bucket, Consumer<RowBatch> visitor);

  /** See {@link TableEngine#verifyBucket}. */
  default List<String> verifyBucket(int bucket) {
    return verifyBuckets(List.of(bucket), Integer.MAX_VALUE);
  }

  /** See {@link TableEngine#verifyBuckets}. */
  List<String> verifyBuckets(List<Integer> buckets, int maxViolationCount);

  /** See {@link TableEngine#readDeletedRows}. */
  RoaringBitmap readDeletedRows(int bucket, int runIndex, Slice slice);

  /** Opens a data file of the snapshot. */
  DataFile openDataFile(ObjectRef file);

  /** Returns the size of the Parquet file that {@link #readFileRange} reads. */
  int getDataFileBytes(ObjectRef file);

  /** Reads stored bytes of a data file of the snapshot. */
  ByteBuffer readFileRange(ObjectRef file, long offset, int length);

  /** Lets the pin of a long read outlast {@link #close}, so that its client can resume it. */
  void keepForResumption();

  /** Releases the pin. Later reads succeed for as long as the snapshot is retained otherwise. */
  @Override
  void close();
}
