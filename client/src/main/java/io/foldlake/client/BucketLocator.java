package io.foldlake.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where the buckets of a table are, as the cluster recently said. It is only a hint, since any
 * gateway serves any request. Not thread-safe.
 */
final class BucketLocator {

  private static final long FIRST_REPLY_TIMEOUT_MILLIS = 1000;

  /** A routing version does not tell whether a table has become too quiet for partitions. */
  private static final long MAX_CONFIRMED_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * @param lookupNodes the node id for the lookups of each bucket, or none if they are unknown
   * @param changelogNodes the node id from which this client reads the changelog of each bucket, or
   *     none for a single stream
   * @param commitGateways the node ids to prefer for small commits, or none for any
   */
  record Locations(
      List<String> lookupNodes, List<String> changelogNodes, List<String> commitGateways) {}

  private final Table table;
  private final Duration refreshInterval;
  private final long relaySeed = ThreadLocalRandom.current().nextLong();
  private volatile Locations locations = new Locations(List.of(), List.of(), List.of());
  private CompletableFuture<Void> refresh = CompletableFuture.completedFuture(null);
  private long nextRefreshNanos = System.nanoTime();
  private long requestNanos;
  private boolean isConfirmed;
  private @Nullable Gateway streamGateway;
  private volatile boolean hasSingleOwner;
  private volatile @Nullable JsonNode routingVersion;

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
    if (isRefreshDue() && pool.hasSeveralNodes()) {
      requestNanos = System.nanoTime();
      nextRefreshNanos = requestNanos + refreshInterval.toNanos();
      refresh =
          pool.tryAction(
                  "locate_buckets",
                  table.encodeRequest("after_snapshot_id", afterSnapshotId, "current", true),
                  streamGateway)
              .thenAccept(reply -> reply.ifPresent(this::updateLocations));
    }
    return locations;
  }

  /** Gives the first request time to be answered. */
  void awaitLocations(@Nullable Long afterSnapshotId) {
    var unused = getLocations(afterSnapshotId);
    UnaryCall.awaitResult(
        refresh
            .thenApply(ignored -> true)
            .completeOnTimeout(false, FIRST_REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
  }

  /**
   * Sends further requests to the gateway of the caller's stream. Any other would have to open a
   * session with the table's committer, and receive every snapshot until its idle timeout.
   */
  void setStreamGateway(Gateway gateway) {
    streamGateway = gateway;
  }

  /** No request is sent while the {@code metadata} of markers confirms the known locations. */
  void observeMarker(JsonNode metadata) {
    isConfirmed = metadata.path("routing_version").equals(routingVersion);
  }

  /**
   * The markers of a single stream have no routing version. Each owner writes a file of its own, so
   * a snapshot with a {@code messageCount} of 1 confirms that the table still has one owner.
   */
  void observeSingleStream(int messageCount) {
    isConfirmed = hasSingleOwner && messageCount == 1;
  }

  private boolean isRefreshDue() {
    long nowNanos = System.nanoTime();
    return refresh.isDone()
        && nowNanos - nextRefreshNanos >= 0
        && (!isConfirmed || nowNanos - requestNanos >= MAX_CONFIRMED_AGE_NANOS);
  }

  /** Takes the commit gateways from the reply to a commit. */
  void setCommitGateways(List<String> nodeIds) {
    Locations known = locations;
    locations = new Locations(known.lookupNodes(), known.changelogNodes(), nodeIds);
    nextRefreshNanos = System.nanoTime() + refreshInterval.toNanos();
  }

  private static List<String> replaceOwners(List<String> owners, Map<String, String> relays) {
    return owners.stream().map(owner -> relays.getOrDefault(owner, owner)).toList();
  }

  private void updateLocations(JsonNode reply) {
    List<String> owners = Json.convertList(reply.required("bucket_owners"), String.class);
    Map<String, String> readerRelays = new HashMap<>();
    Map<String, String> lookupRelays = new HashMap<>();
    for (JsonNode relay : reply.path("relays")) {
      String owner = relay.required("owner").asText();
      // The draw is stable, so that a larger share only adds readers.
      if (new SplittableRandom(relaySeed + owner.hashCode()).nextInt(100)
          < relay.required("reader_percent").asInt()) {
        readerRelays.put(owner, relay.required("node").asText());
      }
      if (relay.required("lookups").asBoolean()) {
        lookupRelays.put(owner, relay.required("node").asText());
      }
    }
    locations =
        new Locations(
            replaceOwners(owners, lookupRelays),
            reply.required("partitioned").asBoolean()
                ? replaceOwners(owners, readerRelays)
                : List.of(),
            Json.convertList(reply.required("commit_gateways"), String.class));
    routingVersion = reply.get("routing_version");
    hasSingleOwner = Set.copyOf(owners).size() == 1;
  }
}
