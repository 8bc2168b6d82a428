package io.foldlake.table;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.ObjectStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.TableDefinition;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntFunction;

/**
 * Prepares, compacts and reads the buckets of one table on one node. Every operation is a function
 * of the immutable bucket states that it is given, and caches are keyed by immutable content, so a
 * result can be discarded at any time. Thread-safe; methods block.
 */
public final class TableEngine {
  public TableEngine(String tableId, ObjectStore store, TableMemory memory, Scheduler scheduler) {}

  /**
   * The fixed inputs of one owner's part in one attempt.
   *
   * @param buckets the states in snapshot {@code snapshotId - 1} of the buckets that the owner may
   *     change
   */
  public record PrepareBase(
      TableDefinition definition,
      long snapshotId,
      long epoch,
      SortedMap<Integer, BucketState> buckets) {}

  /**
   * Changes of any number of commits; the rows of one commit are in order, in one batch or in
   * consecutive ones.
   */
  public record CommitRows(ChangeBatch changes, int[] commitIndexes) {}

  /** The data, changes and deleted positions of one chunk. */
  public interface PreparedChunk {}

  /**
   * The changed buckets and the changelog of one owner's part; every object that they name is
   * durable.
   */
  public record PrepareResult(List<BucketState> buckets, List<ChangelogFile> changelogFiles) {}

  /** A planned merge of runs in one or more buckets. */
  public interface CompactionTask {
    /**
     * Returns whether the task is a short merge of young runs, which must not queue behind other
     * tasks.
     */
    boolean isSmall();

    /** Writes the output, which a later {@link #finishPrepare} can install. */
    void runTask();
  }

  /**
   * Resolves before-images and writes the files of one chunk. All rows of a key are in one chunk,
   * and the chunks of an attempt cover disjoint ranges of (bucket, key). Chunks can be prepared in
   * parallel.
   */
  public PreparedChunk prepareChunk(PrepareBase base, List<CommitRows> rows) {
    throw new UnsupportedOperationException();
  }

  /**
   * Adds at most one run per bucket from {@code chunks}, which are in ascending (bucket, key)
   * order, and then installs the finished compactions whose inputs are live. A compaction stays
   * installable until {@link #planCompactions} sees that its inputs are gone.
   */
  public PrepareResult finishPrepare(PrepareBase base, List<PreparedChunk> chunks) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns new tasks for the published states of all buckets that this node owns; the caller must
   * run each one. Forgets compactions of other buckets, with inputs that are no longer live, or of
   * epochs below {@code orphanFloor}.
   *
   * @param isFull whether to merge every bucket into one run without deleted rows
   */
  public List<CompactionTask> planCompactions(
      TableDefinition definition,
      List<BucketState> buckets,
      long epoch,
      long orphanFloor,
      boolean isFull) {
    throw new UnsupportedOperationException();
  }

  /** Returns whether a finished compaction waits for installation. */
  public boolean hasFinishedCompactions() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether any compaction is planned, running or waiting for installation. */
  public boolean hasPendingCompactions() {
    throw new UnsupportedOperationException();
  }

  /** The rows found, in schema order, and for each the index of its key in the request. */
  public record LookupResult(RowBatch rows, int[] requestIndexes) {}

  /**
   * Looks up keys, given as the key columns in key order. {@code buckets} returns the state of a
   * bucket.
   */
  public LookupResult lookUpRows(
      TableDefinition definition, IntFunction<BucketState> buckets, RowBatch keyRows) {
    throw new UnsupportedOperationException();
  }

  /** Returns the live rows of one bucket that match all filters, in batches of bounded size. */
  public Iterator<RowBatch> scanBucket(
      TableDefinition definition,
      BucketState bucket,
      List<Integer> columnIndexes,
      List<ColumnFilter> filters) {
    throw new UnsupportedOperationException();
  }

  /**
   * Reads a bucket from the store, bypassing caches, and returns a description of each violation:
   * unsorted or misplaced keys, two live rows of a key, a wrong live row count, or a merge by key
   * that differs from the scan.
   */
  public List<String> verifyBucket(TableDefinition definition, BucketState bucket) {
    throw new UnsupportedOperationException();
  }

  /** Releases cached content and forgets compactions. */
  public void releaseMemory() {
    throw new UnsupportedOperationException();
  }
}
