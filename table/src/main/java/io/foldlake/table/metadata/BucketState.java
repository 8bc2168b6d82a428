package io.foldlake.table.metadata;

import java.util.List;

/**
 * The content of one bucket.
 *
 * @param version the random id of the prepare result that produced it; 0 for the initial empty
 *     bucket
 * @param liveRowCount the rows that a scan returns
 * @param runs oldest first
 */
public record BucketState(int bucket, long version, long liveRowCount, List<SortedRun> runs) {}
