package io.foldlake.server.committer;

import io.foldlake.server.ServerContext;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.files.StandbyPreloader;
import io.foldlake.table.files.StandbyPreloader.BucketFile;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Tells each standby the files of its buckets. A bucket that fits into its owner's cache needs no
 * copy, since a successor loads it from its local replica. See journal/standbys.md. Not
 * thread-safe.
 */
final class StandbyUpdater {
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(10);

  private final ServerContext context;
  private final OwnerAssignment assignment;
  private Set<String> previousStandbys = Set.of();
  private long nextUpdateNanos;

  StandbyUpdater(ServerContext context, OwnerAssignment assignment) {
    this.context = context;
    this.assignment = assignment;
    nextUpdateNanos = context.scheduler().getNanoTime() + UPDATE_INTERVAL.toNanos();
  }

  /** Sends the updates if they are due. {@code exceedsCache} tests the buckets of an owner. */
  void sendUpdates(String tableId, Snapshot head, Predicate<String> exceedsCache) {
    long nowNanos = context.scheduler().getNanoTime();
    if (nowNanos - nextUpdateNanos < 0) {
      return;
    }
    nextUpdateNanos = nowNanos + UPDATE_INTERVAL.toNanos();
    Map<String, List<BucketFile>> filesByStandby = new TreeMap<>();
    for (BucketState bucket : head.getBuckets()) {
      String owner = assignment.getBucketOwners().get(bucket.bucket());
      String standby =
          exceedsCache.test(owner) ? assignment.findStandby(owner, bucket.bucket()) : null;
      if (standby != null) {
        filesByStandby
            .computeIfAbsent(standby, _ -> new ArrayList<>())
            .addAll(StandbyPreloader.selectFiles(bucket));
      }
    }
    Set<String> standbys = Set.copyOf(filesByStandby.keySet());
    previousStandbys.forEach(nodeId -> filesByStandby.putIfAbsent(nodeId, List.of()));
    previousStandbys = standbys;
    filesByStandby.forEach((nodeId, files) -> {
      BitSet ownedBuckets = assignment.getBucketsByOwner().getOrDefault(nodeId, new BitSet());
      // The next update replaces a lost one.
      var _ =
          context.callNode(
              nodeId,
              OwnerProtocol.UPDATE_STANDBY,
              new OwnerProtocol.StandbyRequest(tableId, files, ownedBuckets.toLongArray()),
              UPDATE_INTERVAL);
    });
  }
}
