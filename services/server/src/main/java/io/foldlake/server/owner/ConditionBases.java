package io.foldlake.server.owner;

import static java.util.Objects.requireNonNull;

import io.foldlake.server.BucketStateCache;
import io.foldlake.server.LocalTable;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.condition.ChunkVoter;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketSplits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The states of an owner's buckets in the base snapshots of the commits that it votes on. */
final class ConditionBases implements ChunkVoter.BaseStates {
  private final List<Long> baseSnapshotIds;
  private final Map<Long, Map<Integer, BucketState>> statesBySnapshotId = new HashMap<>();

  /** Loads the snapshots that are not cached. Throws DATA_UNAVAILABLE if one has expired. */
  ConditionBases(LocalTable table, OwnerProtocol.PrepareRequest request, int bucketCount) {
    baseSnapshotIds = request.baseSnapshotIds();
    for (OwnerProtocol.StageGroup group : request.stageGroups()) {
      for (int commitIndex : group.commitIndexes()) {
        statesBySnapshotId.computeIfAbsent(
            baseSnapshotIds.get(commitIndex),
            snapshotId -> loadStates(table, request.base(), bucketCount, snapshotId));
      }
    }
  }

  private static Map<Integer, BucketState> loadStates(
      LocalTable table, BucketVersions head, int bucketCount, long snapshotId) {
    BucketStateCache.OwnedBuckets cached = table.bucketStates().findOwnedBuckets(snapshotId);
    if (cached != null
        && cached.definition().bucketCount() == bucketCount
        && Arrays.stream(head.buckets()).allMatch(bucket -> cached.states().containsKey(bucket))) {
      return cached.states();
    }
    SnapshotLog log = table.snapshotLog();
    Snapshot snapshot = log.loadEarlierSnapshot(log.loadSnapshot(head.headManifest()), snapshotId);
    return Arrays.stream(head.buckets())
        .boxed()
        .collect(
            Collectors.toMap(
                bucket -> bucket,
                bucket -> BucketSplits.deriveState(snapshot.getBuckets(), bucket, bucketCount)));
  }

  @Override
  public BucketState getState(int commitIndex, int bucket) {
    return requireNonNull(
        requireNonNull(statesBySnapshotId.get(baseSnapshotIds.get(commitIndex))).get(bucket));
  }
}
