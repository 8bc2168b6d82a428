package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.LocalTable;
import io.foldlake.server.PeriodicTask;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.api.MissingObjects;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.retention.GarbageCollector;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs expiry and orphan collection of one table beside its committer, one at a time. Each raises
 * its floor in the coordinator before it computes what to delete, so a deposed committer that is
 * still deleting does no harm.
 */
final class TableMaintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableMaintenance.class);
  private static final long MIN_EXPIRY_INTERVAL_MILLIS = 1000;
  private static final long MAX_EXPIRY_INTERVAL_MILLIS = 10_000;

  /** A listing asks every storage node, so above this count orphans are collected less often. */
  private static final int MAX_LISTED_NODES_PER_INTERVAL = 100;

  private final ServerContext context;
  private final LocalTable table;
  private final long term;
  private final LongSupplier minimumRunningEpoch;
  private final LongSupplier minimumRunningSnapshotId;
  private final Consumer<TableState> stateListener;
  private final GarbageCollector collector;
  private final ObjectAudit audit;
  private final ReentrantLock lock = new ReentrantLock();
  private final PeriodicTask expiryTask;
  private final PeriodicTask orphanTask;
  private GarbageCollector.Retention previousRetention;

  TableMaintenance(
      ServerContext context,
      LocalTable table,
      ServerSettings settings,
      TableState state,
      Snapshot head,
      LongSupplier minimumRunningEpoch,
      LongSupplier minimumRunningSnapshotId,
      Consumer<TableState> stateListener) {
    this.context = context;
    this.table = table;
    this.minimumRunningEpoch = minimumRunningEpoch;
    this.minimumRunningSnapshotId = minimumRunningSnapshotId;
    this.stateListener = stateListener;
    term = state.term();
    collector = new GarbageCollector(table.tableId(), table.snapshotLog(), context.store());
    audit =
        new ObjectAudit(
            context.scheduler(),
            context.store(),
            table.tableId(),
            () ->
                runExclusively(() ->
                    auditObjects(loadRetention(context.coordinator().getTable(table.tableId())))));
    previousRetention = describeRetention(state, head);
    long intervalMillis =
        Math.clamp(
            head.getDefinition().options().snapshotRetentionMillis() / 8,
            MIN_EXPIRY_INTERVAL_MILLIS,
            MAX_EXPIRY_INTERVAL_MILLIS);
    expiryTask =
        new PeriodicTask(
            context.scheduler(),
            "expire table " + table.tableName(),
            Duration.ofMillis(intervalMillis),
            () -> runExclusively(this::expireSnapshots));
    orphanTask =
        new PeriodicTask(
            context.scheduler(),
            "collect orphans of table " + table.tableName(),
            settings.orphanCollectionInterval(),
            () -> {
              if (isOrphanCollectionDue(
                  context.membership().getView().nodes().size(),
                  context.scheduler()::generateRandomLong)) {
                runExclusively(this::collectOrphans);
              }
            });
  }

  /** The random choice keeps tables that started together from listing together. */
  static boolean isOrphanCollectionDue(int nodeCount, LongSupplier random) {
    return nodeCount <= MAX_LISTED_NODES_PER_INTERVAL
        || Math.floorMod(random.getAsLong(), nodeCount) < MAX_LISTED_NODES_PER_INTERVAL;
  }

  void start() {
    expiryTask.start();
    orphanTask.start();
  }

  /**
   * Expires now, and collects the orphans of every earlier epoch, which takes one round to end the
   * current epoch.
   */
  void expireAndCollect() {
    runExclusively(() -> {
      expireSnapshots();
      checkTerm(context.coordinator().advanceCollectionEpoch(table.tableId(), term, 0));
      collectOrphans();
    });
  }

  MissingObjects findMissingObjects(boolean isRefreshed) {
    return audit.getResult(isRefreshed);
  }

  private GarbageCollector.Inventory auditObjects(GarbageCollector.Retention retention) {
    try {
      GarbageCollector.Inventory inventory = collector.compareWithStore(retention);
      if (!inventory.missingNames().isEmpty()) {
        // A successor may have deleted what has expired since.
        checkTerm(context.coordinator().getTable(table.tableId()));
      }
      audit.recordComparison(inventory.missingNames());
      return inventory;
    } catch (FoldlakeException e) {
      if (e.getCode() == ErrorCode.DATA_UNAVAILABLE) {
        checkTerm(context.coordinator().getTable(table.tableId()));
        audit.recordUnreadableManifest(e.getDetail());
      }
      throw e;
    }
  }

  private void runExclusively(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private void expireSnapshots() {
    GarbageCollector.Retention retention =
        loadRetention(context.coordinator().getTable(table.tableId()));
    GarbageCollector.FloorTargets targets =
        collector.computeFloorTargets(retention, context.membership().getClusterTimeMillis());
    long maxFloor = Math.max(retention.snapshotFloor(), minimumRunningSnapshotId.getAsLong());
    long snapshotFloor = Math.min(targets.snapshotFloor(), maxFloor);
    long changelogFloor = Math.min(targets.changelogFloor(), maxFloor);
    if (snapshotFloor > retention.snapshotFloor() || changelogFloor > retention.changelogFloor()) {
      retention =
          loadRetention(
              context
                  .coordinator()
                  .raiseFloors(
                      table.tableId(),
                      term,
                      snapshotFloor,
                      changelogFloor,
                      targets.minimumConsumerSnapshotId()));
    }
    deleteExpiredObjects(retention);
  }

  /** A recovery then knows the floors, and the consumer positions that allowed them. */
  private void tryCopyCatalog() {
    try {
      context.coordinator().copyCatalog(table.tableId());
    } catch (FoldlakeException e) {
      // Expiry must continue on a full disk.
      LOG.info("cannot store the floors of table={}: {}", table.tableName(), e.getMessage());
    }
  }

  private void deleteExpiredObjects(GarbageCollector.Retention retention) {
    GarbageCollector.Retention previous = previousRetention;
    // Advanced first: after a failure, part of the range is gone and its remainder is left to
    // orphan collection.
    previousRetention = retention;
    if (retention.snapshotFloor() > previous.snapshotFloor()
        || retention.changelogFloor() > previous.changelogFloor()) {
      tryCopyCatalog();
      collector.deleteExpiredObjects(previous, retention);
    }
  }

  /**
   * Collects the objects of epochs that ended in an earlier round, so that attempts in progress are
   * not refused.
   */
  private void collectOrphans() {
    TableState state =
        context
            .coordinator()
            .advanceCollectionEpoch(table.tableId(), term, minimumRunningEpoch.getAsLong());
    GarbageCollector.Retention retention = loadRetention(state);
    deleteExpiredObjects(retention);
    int orphanCount = collector.deleteOrphans(auditObjects(retention), state.orphanFloor());
    if (orphanCount > 0) {
      LOG.info("deleted orphanCount={} objects of table={}", orphanCount, table.tableName());
    }
  }

  private GarbageCollector.Retention loadRetention(TableState state) {
    checkTerm(state);
    return describeRetention(state, table.snapshotLog().loadSnapshot(state.headManifest()));
  }

  private void checkTerm(TableState state) {
    stateListener.accept(state);
    if (state.term() != term) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "term=%d of table=%s has ended".formatted(term, table.tableName()));
    }
  }

  private static GarbageCollector.Retention describeRetention(TableState state, Snapshot head) {
    return new GarbageCollector.Retention(
        head, state.snapshotFloor(), state.changelogFloor(), state.listKeptSnapshotIds());
  }

  @Override
  public void close() {
    expiryTask.close();
    orphanTask.close();
  }
}
