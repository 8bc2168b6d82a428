package io.foldlake.table.metadata;

import java.util.List;
import java.util.stream.Stream;

/**
 * The content of one bucket.
 *
 * @param version the random id of the prepare result that produced it; 0 for the initial empty
 *     bucket
 * @param liveRowCount the rows that are not marked as deleted. A scan returns exactly those, except
 *     the foreign rows of shared slices
 * @param rowCountAdjustment see {@link #getCountedRows}; 0 in a table that was never rescaled
 * @param runs oldest first
 */
public record BucketState(
    int bucket, long version, long liveRowCount, long rowCountAdjustment, List<SortedRun> runs) {
  private static final int STATE_BYTES = 80;
  private static final int RUN_BYTES = 56;
  private static final int SLICE_BYTES = 160;
  private static final int POSITION_LIST_BYTES = 48;

  public BucketState(int bucket, long version, long liveRowCount, List<SortedRun> runs) {
    this(bucket, version, liveRowCount, 0, runs);
  }

  /**
   * Returns the bucket's part of the table's row count. A split divides it without reading keys, so
   * it is exact only as a sum over the buckets that one initial bucket has become.
   */
  public long getCountedRows() {
    return liveRowCount + rowCountAdjustment;
  }

  public boolean hasSharedSlices() {
    return streamSlices().anyMatch(Slice::hasForeignRows);
  }

  /** Returns whether the bucket has at most one run, and no row that a merge would remove. */
  public boolean isFullyMerged(TableDefinition definition) {
    boolean keepsTombstones = definition.options().merge().keepsTombstones();
    return runs.size() <= 1
        && liveRowCount
            == streamSlices()
                .mapToLong(
                    slice -> slice.rowCount() - (keepsTombstones ? slice.tombstoneCount() : 0))
                .sum();
  }

  /**
   * Returns whether a file was written before {@code definition} added, dropped or widened a
   * column, or before the bucket was split.
   */
  public boolean hasOutdatedSlices(TableDefinition definition) {
    long layoutSnapshotId = definition.history().findLayoutSnapshotId();
    return streamSlices()
        .anyMatch(slice -> slice.hasForeignRows() || slice.schemaSnapshotId() < layoutSnapshotId);
  }

  /** Returns about the heap that this state holds. */
  public long estimateHeapBytes() {
    return estimateHeapBytes(0);
  }

  /**
   * Returns the difference of {@link #estimateHeapBytes} from that of {@code previous}. It skips
   * the oldest runs while both states share them, which is usually all but one.
   */
  public long estimateGrowthBytes(BucketState previous) {
    int sharedCount = countSharedRuns(previous);
    return estimateHeapBytes(sharedCount) - previous.estimateHeapBytes(sharedCount);
  }

  /** Returns at least the heap that this state holds in addition to {@code other}. */
  @SuppressWarnings("ReferenceEquality")
  public long estimateUnsharedBytes(BucketState other) {
    return this == other ? 0 : estimateHeapBytes(countSharedRuns(other));
  }

  @SuppressWarnings("ReferenceEquality")
  private int countSharedRuns(BucketState other) {
    int maxSharedCount = Math.min(runs.size(), other.runs.size());
    int sharedCount = 0;
    while (sharedCount < maxSharedCount && runs.get(sharedCount) == other.runs.get(sharedCount)) {
      sharedCount++;
    }
    return sharedCount;
  }

  private long estimateHeapBytes(int firstRunIndex) {
    long sizeBytes = estimateListBytes();
    for (int index = firstRunIndex; index < runs.size(); index++) {
      SortedRun run = runs.get(index);
      sizeBytes += RUN_BYTES + (long) POSITION_LIST_BYTES * run.positionLists().size();
      if (!run.slices().isEmpty()) {
        Slice slice = run.slices().getFirst();
        int keyBytes = slice.firstKey().length() + slice.lastKey().length();
        sizeBytes += (long) run.slices().size() * (SLICE_BYTES + keyBytes);
      }
    }
    return sizeBytes;
  }

  /** Returns the part of {@link #estimateHeapBytes} that no other state of the bucket shares. */
  public long estimateListBytes() {
    return STATE_BYTES + (long) Integer.BYTES * runs.size();
  }

  private Stream<Slice> streamSlices() {
    return runs.stream().flatMap(run -> run.slices().stream());
  }
}
