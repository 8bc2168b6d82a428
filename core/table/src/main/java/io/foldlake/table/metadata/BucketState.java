package io.foldlake.table.metadata;

import java.util.List;
import java.util.stream.Stream;

/**
 * The content of one bucket.
 *
 * @param version the random id of the prepare result that produced it; 0 for the initial empty
 *     bucket
 * @param liveRowCount the rows that a scan returns
 * @param runs oldest first
 */
public record BucketState(int bucket, long version, long liveRowCount, List<SortedRun> runs) {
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

  /** Returns whether a file was written before {@code definition} dropped or widened a column. */
  public boolean hasOutdatedSlices(TableDefinition definition) {
    long layoutSnapshotId = definition.history().findLayoutSnapshotId();
    return streamSlices().anyMatch(slice -> slice.schemaSnapshotId() < layoutSnapshotId);
  }

  private Stream<Slice> streamSlices() {
    return runs.stream().flatMap(run -> run.slices().stream());
  }
}
