package io.foldlake.server.owner;

import static java.util.Objects.requireNonNull;

import io.foldlake.server.BucketStateCache;
import io.foldlake.server.LocalTable;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.condition.ChunkVoter;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketSplits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import java.util.List;

/** Loads the base snapshots of the commits that an owner votes on. It retains none of them. */
record ConditionBases(LocalTable table, OwnerProtocol.PrepareRequest request, int bucketCount)
    implements ChunkVoter.BaseStates {
  @Override
  public long getSnapshotId(int commitIndex) {
    return request.baseSnapshotIds().get(commitIndex);
  }

  /** Throws DATA_UNAVAILABLE if the snapshot is not cached and has expired. */
  @Override
  public List<BucketState> loadStates(long snapshotId, List<Integer> buckets) {
    BucketStateCache.OwnedBuckets cached = table.bucketStates().findOwnedBuckets(snapshotId);
    if (cached != null
        && cached.definition().bucketCount() == bucketCount
        && cached.states().keySet().containsAll(buckets)) {
      return buckets.stream().map(bucket -> requireNonNull(cached.states().get(bucket))).toList();
    }
    SnapshotLog log = table.snapshotLog();
    Snapshot snapshot =
        log.loadEarlierSnapshot(log.loadSnapshot(request.base().headManifest()), snapshotId);
    return buckets.stream()
        .map(bucket -> BucketSplits.deriveState(snapshot.getBuckets(), bucket, bucketCount))
        .toList();
  }
}
