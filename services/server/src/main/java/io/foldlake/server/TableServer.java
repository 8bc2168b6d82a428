package io.foldlake.server;

import io.foldlake.cluster.NodeRole;
import io.foldlake.runtime.Disk;
import io.foldlake.server.access.ClusterTableService;
import io.foldlake.server.api.ClusterRecovery;
import io.foldlake.server.api.TableService;
import io.foldlake.server.committer.CommitterService;
import io.foldlake.server.owner.OwnerService;
import io.foldlake.server.scan.ScanService;
import io.foldlake.server.staging.StagingArea;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The worker and gateway sides of the table layer on one node. */
public final class TableServer implements AutoCloseable {
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

  /** Several times the interval at which a committer repeats its assignments. */
  private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(30);

  private final ServerCounters counters = new ServerCounters();
  private final TableRegistry registry;
  private final ClusterTableService tableService;
  private final ScanService scans;
  private final RowExpirySchedule rowExpiry;
  private final List<PeriodicTask> periodicTasks;
  private final StagingArea stagingArea;
  private final @Nullable OwnerService owner;
  private final @Nullable CommitterService committers;

  /**
   * Starts the roles of the local node. {@code spillDisk} and {@code rowFileDisk} hold only
   * temporary files, which are deleted first.
   */
  public TableServer(
      ServerContext context,
      ClusterRecovery recovery,
      Disk spillDisk,
      Disk rowFileDisk,
      ServerSettings settings) {
    registry = new TableRegistry(context, rowFileDisk, settings);
    stagingArea = new StagingArea(context, spillDisk, settings);
    tableService =
        new ClusterTableService(
            context, recovery, registry, stagingArea, counters, settings.idleTimeout());
    scans = new ScanService(context, registry, settings, counters);
    boolean isWorker = context.membership().getLocalNode().roles().contains(NodeRole.WORKER);
    owner = isWorker ? new OwnerService(context, registry, settings, counters) : null;
    committers = isWorker ? new CommitterService(context, registry, settings, counters) : null;
    context.transport().register(RoundHistory.SUMMARIZE, counters.getRounds()::summarizeRounds);
    rowExpiry = new RowExpirySchedule(context, registry, tableService, counters);
    periodicTasks =
        List.of(
            new PeriodicTask(
                context.scheduler(),
                "release dropped tables and idle cursors, and expire rows",
                CLEANUP_INTERVAL,
                () -> {
                  scans.releaseIdleCursors();
                  releaseDroppedTables();
                  rowExpiry.startDuePasses();
                }),
            new PeriodicTask(
                context.scheduler(),
                "release idle tables",
                RELEASE_INTERVAL,
                this::releaseIdleTables));
    periodicTasks.forEach(PeriodicTask::start);
  }

  public TableService getTableService() {
    return tableService;
  }

  public Map<String, Long> getCounters() {
    Map<String, Long> counts = counters.getCounts();
    counts.putAll(registry.getMemory().getCounters());
    counts.putAll(registry.getMetadata().getCounters());
    counts.put("spill_used_bytes", stagingArea.getSpilledBytes());
    counts.put(
        "postponed_jobs",
        rowExpiry.countPostponedTables()
            + registry.listTables().stream()
                .filter(table -> table.engine().areMergesPostponed())
                .count());
    if (committers != null) {
      counts.put("active_tables", (long) committers.getActiveTableCount());
    }
    return counts;
  }

  public SortedMap<String, LatencyHistogram.Counts> getLatencies() {
    return counters.getLatencies();
  }

  /** Limits the caches of rows and pages to {@code fraction} of their capacity. */
  public void resizeCaches(double fraction) {
    registry.getMemory().resizeCaches(fraction);
  }

  /** Returns whether the node is a committer or an owner. */
  boolean hasWorkerDuties() {
    return (committers != null && committers.getActiveTableCount() > 0)
        || (owner != null && owner.isOwner());
  }

  void refuseCommits() {
    tableService.refuseCommits();
  }

  boolean hasCommits() {
    return tableService.hasCommits();
  }

  private void releaseIdleTables() {
    registry.getMetadata().releaseUnusedSlots();
    if (owner != null) {
      owner.releaseIdleTables(RELEASE_INTERVAL);
    }
  }

  private void releaseDroppedTables() {
    for (String tableId : registry.releaseDroppedTables()) {
      tableService.releaseTable(tableId);
      counters.getRounds().releaseTable(tableId);
      if (owner != null) {
        owner.releaseTable(tableId);
      }
      if (committers != null) {
        committers.releaseTable(tableId);
      }
    }
  }

  @Override
  public void close() {
    periodicTasks.forEach(PeriodicTask::close);
    tableService.close();
    if (committers != null) {
      committers.close();
    }
  }
}
