package io.foldlake.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where the buckets of a table are, as the cluster recently said. It is only a hint, since any
 * gateway serves any request. Not thread-safe.
 */
final class BucketLocator {

  private static final long FIRST_REPLY_TIMEOUT_MILLIS = 1000;

  /**
   * @param owners the node id of each bucket's owner, or none if they are unknown
   * @param isPartitioned whether the changelog is best read from the owners
   */
  record Locations(List<String> owners, boolean isPartitioned) {}

  private final Table table;
  private final Duration refreshInterval;
  private volatile Locations locations = new Locations(List.of(), false);
  private CompletableFuture<Void> refresh = CompletableFuture.completedFuture(null);
  private long nextRefreshNanos = System.nanoTime();

  BucketLocator(Table table, Duration refreshInterval) {
    this.refreshInterval = refreshInterval;
    this.table = table;
  }

  /**
   * Returns the known locations without waiting, and asks for newer ones when they are due.
   *
   * @param afterSnapshotId the position of a changelog reader, else null
   */
  Locations getLocations(@Nullable Long afterSnapshotId) {
    GatewayPool pool = table.getPool();
    if (refresh.isDone() && System.nanoTime() - nextRefreshNanos >= 0 && pool.hasSeveralNodes()) {
      nextRefreshNanos = System.nanoTime() + refreshInterval.toNanos();
      refresh =
          pool.tryAction(
                  "locate_buckets", table.encodeRequest("after_snapshot_id", afterSnapshotId))
              .thenAccept(reply -> reply.ifPresent(this::updateLocations));
    }
    return locations;
  }

  /** Gives the first request of a reader time to be answered. */
  void awaitLocations(long afterSnapshotId) {
    var unused = getLocations(afterSnapshotId);
    UnaryCall.awaitResult(
        refresh
            .thenApply(ignored -> true)
            .completeOnTimeout(false, FIRST_REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
  }

  private void updateLocations(JsonNode reply) {
    List<String> owners = Json.convertList(reply.required("bucket_owners"), String.class);
    locations = new Locations(owners, reply.required("partitioned").asBoolean());
  }
}
