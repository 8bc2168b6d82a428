package io.foldlake.gateway;

import static io.foldlake.gateway.JsonRequest.buildObject;

import io.foldlake.coordinator.TableState;
import io.foldlake.server.api.TableHandle;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Serves {@code locate_buckets}, from which clients route lookups and changelog streams. */
final class LocateAction {
  private static final int SAMPLED_SNAPSHOT_COUNT = 16;

  private LocateAction() {}

  static Object locateBuckets(GatewayContext context, JsonRequest request) {
    Long afterSnapshotId =
        request.allowFields("after_snapshot_id").findSnapshotId("after_snapshot_id");
    TableHandle table = context.openTable(request);
    List<String> owners = table.getBucketOwners();
    return buildObject(
        "bucket_owners",
        owners,
        "partitioned",
        afterSnapshotId != null
            && shouldPartition(table, afterSnapshotId, Set.copyOf(owners).size()));
  }

  /**
   * A partition costs a message for every snapshot, and a single stream a fetch for every file. So
   * partitions gain where most owners have a file in the snapshots around the reader's position.
   */
  private static boolean shouldPartition(TableHandle table, long afterSnapshotId, int ownerCount) {
    if (ownerCount < 2) {
      return false;
    }
    TableState state = table.readHead().state();
    long startId =
        Math.max(
            state.changelogFloor(),
            Math.min(afterSnapshotId, state.headSnapshotId() - SAMPLED_SNAPSHOT_COUNT));
    long endId = Math.min(state.headSnapshotId(), startId + SAMPLED_SNAPSHOT_COUNT);
    long fileCount =
        LongStream.rangeClosed(startId + 1, endId)
            .map(id -> table.getChangelogFiles(id).size())
            .sum();
    return 2 * fileCount > ownerCount * (endId - startId);
  }
}
