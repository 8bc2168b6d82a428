package io.foldlake.faulttests.simulation;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableService;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.LongStream;

/**
 * The readers of a simulation: a consumer that reads every change, and clients that read at random.
 */
final class SimulatedReaders {
  static final String CONSUMER = "audit";

  private final SimulatedCluster cluster;
  private final SimulatedTable simulatedTable;
  private final History history;
  private final SplittableRandom random;
  private final int keyCount;
  private Long taggedSnapshotId;

  SimulatedReaders(
      SimulatedCluster cluster, SimulatedTable simulatedTable, History history, int keyCount) {
    this.cluster = cluster;
    this.simulatedTable = simulatedTable;
    this.history = history;
    this.keyCount = keyCount;
    random = cluster.getLoop().getRandom();
  }

  Long getTaggedSnapshotId() {
    return taggedSnapshotId;
  }

  /** Reads some of the snapshots after the consumer's position. They must not expire. */
  void advanceConsumer() {
    long position = history.changesBySnapshot.size() - 1L;
    callTable(
            (service, table) -> {
              service.getCoordinator().setConsumer(table.getTableId(), CONSUMER, position);
              long endSnapshotId =
                  Math.min(position + 20, table.readHead().snapshot().getSnapshotId());
              return LongStream.rangeClosed(position + 1, endSnapshotId)
                  .mapToObj(snapshotId -> simulatedTable.readChanges(table, snapshotId))
                  .toList();
            },
            false)
        .ifPresent(history.changesBySnapshot::addAll);
  }

  void runRandomRequest() {
    long latestSnapshotId = history.latestAcknowledgedSnapshotId;
    Long snapshotId =
        random.nextBoolean()
            ? null
            : Long.valueOf(Math.max(0, latestSnapshotId - random.nextInt(30)));
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4 -> scanSnapshot(snapshotId, snapshotId != null);
      case 5, 6, 7, 8, 9 -> lookUpKeys(snapshotId);
      case 10, 11, 12 -> readChangelog(Math.max(0, latestSnapshotId - random.nextInt(30)));
      case 13 -> readTag(latestSnapshotId);
      default ->
          callTable(
              (_, table) -> {
                if (random.nextInt(3) == 0) {
                  table.compactTable();
                } else {
                  table.expireSnapshots();
                }
                return true;
              },
              false);
    }
  }

  /** Returns whether the scan was answered. */
  boolean scanSnapshot(Long snapshotId, boolean canExpire) {
    long minimumSnapshotId = snapshotId == null ? history.latestAcknowledgedSnapshotId : snapshotId;
    // A pin is a lease, so a scan of the latest snapshot can also expire when its node is cut off.
    return callTable(
            (_, table) -> {
              try (SnapshotReader reader = table.openSnapshotLazily(snapshotId)) {
                return new History.SnapshotRead(
                    reader.getSnapshot().getSnapshotId(),
                    minimumSnapshotId,
                    null,
                    reader.getSnapshot().getDefinition().schema(),
                    reader.getSnapshot().getSnapshotId() % 3 == 0
                        ? simulatedTable.scanOnOwners(
                            table,
                            reader.getSnapshot(),
                            reader.getSnapshot().getSnapshotId() % 2 == 0,
                            _ -> {})
                        : simulatedTable.scanRows(reader));
              }
            },
            canExpire || snapshotId == null)
        .map(history.snapshotReads::add)
        .isPresent();
  }

  private void lookUpKeys(Long snapshotId) {
    long minimumSnapshotId = snapshotId == null ? history.latestAcknowledgedSnapshotId : snapshotId;
    List<Long> keys = random.longs(random.nextInt(12), -3, keyCount).distinct().boxed().toList();
    callTable(
            (_, table) -> simulatedTable.lookUpRows(table, snapshotId, minimumSnapshotId, keys),
            snapshotId != null)
        .ifPresent(history.snapshotReads::add);
    callTable((_, table) -> simulatedTable.lookUpRecentRows(table, minimumSnapshotId, keys), false)
        .ifPresent(history.snapshotReads::add);
  }

  private void readChangelog(long afterSnapshotId) {
    callTable(
            (_, table) -> {
              Futures.join(table.awaitSnapshotAfter(afterSnapshotId));
              return new History.ChangelogRead(
                  afterSnapshotId + 1, simulatedTable.readChanges(table, afterSnapshotId + 1));
            },
            true)
        .ifPresent(history.changelogReads::add);
  }

  private void readTag(long latestSnapshotId) {
    if (taggedSnapshotId != null) {
      scanSnapshot(taggedSnapshotId, false);
      return;
    }
    callTable(
            (service, table) -> {
              service
                  .getCoordinator()
                  .createTag(table.getTableId(), "tag-" + latestSnapshotId, latestSnapshotId);
              return latestSnapshotId;
            },
            true)
        .ifPresent(snapshotId -> taggedSnapshotId = snapshotId);
  }

  /** Returns nothing after an error that faults can cause, and fails on any other. */
  private <T> Optional<T> callTable(
      BiFunction<TableService, TableHandle, T> request, boolean canExpire) {
    try {
      return Optional.of(
          cluster.callGateway(
              cluster.chooseNode(),
              service -> request.apply(service, service.openTable(SimulatedTable.NAME, null))));
    } catch (FoldlakeException e) {
      if (SimulatedCluster.isCausedByFault(e)
          || (canExpire && e.getCode() == ErrorCode.SNAPSHOT_EXPIRED)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
