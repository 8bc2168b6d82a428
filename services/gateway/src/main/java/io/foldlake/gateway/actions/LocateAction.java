package io.foldlake.gateway.actions;

import static io.foldlake.gateway.call.JsonRequest.buildObject;

import io.foldlake.common.BucketNumbers;
import io.foldlake.coordinator.TableState;
import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.protocol.RoutingHints;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Serves {@code locate_buckets}, from which clients route commits, lookups and changelog streams.
 */
public final class LocateAction {
  private static final int SAMPLED_SNAPSHOT_COUNT = 16;

  /** A transfer of this size costs about as much as a message. */
  private static final int BYTES_PER_MESSAGE = 32 << 10;

  private LocateAction() {}

  public static Object locateBuckets(GatewayContext context, JsonRequest request) {
    Long afterSnapshotId =
        request.allowFields("after_snapshot_id", "current").findSnapshotId("after_snapshot_id");
    TableHandle table = context.openTable(request);
    List<String> owners = table.getBucketOwners();
    RoutingHints hints = table.getRoutingHints();
    return buildObject(
        "bucket_owners",
        request.getFlag("current")
            ? owners
            : BucketNumbers.convertOwners(owners, table.getInitialBucketCount()),
        "commit_gateways",
        hints.commitGateways(),
        "relays",
        hints.relays().entrySet().stream()
            .map(relay ->
                buildObject(
                    "owner",
                    relay.getKey(),
                    "node",
                    relay.getValue().nodeId(),
                    "reader_percent",
                    relay.getValue().readerPercent(),
                    "lookups",
                    relay.getValue().takesLookups()))
            .toList(),
        "routing_version",
        hints.computeRoutingVersion(owners),
        "partitioned",
        afterSnapshotId != null
            && shouldPartition(table, afterSnapshotId, Set.copyOf(owners).size()));
  }

  /**
   * A partition costs a message for every snapshot. A single stream costs a request and a reply for
   * every file, and a second transfer of its bytes. This compares them over the snapshots around
   * the reader's position.
   */
  static boolean shouldPartition(TableHandle table, long afterSnapshotId, int ownerCount) {
    if (ownerCount < 2) {
      return false;
    }
    TableState state = table.readState();
    long startId =
        Math.max(
            state.changelogFloor(),
            Math.min(afterSnapshotId, state.headSnapshotId() - SAMPLED_SNAPSHOT_COUNT));
    long endId = Math.min(state.headSnapshotId(), startId + SAMPLED_SNAPSHOT_COUNT);
    long fetchMessageCount =
        LongStream.rangeClosed(startId + 1, endId)
            .boxed()
            .flatMap(id -> table.getChangelogFiles(id).stream())
            .mapToLong(file -> 2 + file.file().sizeBytes() / BYTES_PER_MESSAGE)
            .sum();
    return fetchMessageCount > ownerCount * (endId - startId);
  }
}
