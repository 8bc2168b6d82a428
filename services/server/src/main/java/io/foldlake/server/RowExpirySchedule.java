package io.foldlake.server;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.RetryDelay;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.api.RowExpiry;
import io.foldlake.server.api.TableService;
import io.foldlake.server.committer.CommitterChoice;
import io.foldlake.table.metadata.RowTtl;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link RowExpiry} of the tables that this worker commits, or would commit. It learns of
 * a TTL when a committer loads the head, for which an idle table gets a term in each interval. The
 * parts of all passes take turns, so a long pass delays no other table for long. Thread-safe.
 */
final class RowExpirySchedule {
  private static final Logger LOG = LoggerFactory.getLogger(RowExpirySchedule.class);
  private static final int MAX_RUNNING_COUNT = 4;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(4);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  /** Fewer failures occur in an ordinary failover. */
  private static final int REPORTED_FAILURE_COUNT = 3;

  private final ServerContext context;
  private final TableRegistry registry;
  private final TableService tables;
  private final RowExpiry.Environment environment;
  private final Map<String, Job> jobsByTableId = new HashMap<>();
  private final Queue<Job> dueJobs = new ArrayDeque<>();
  private int runningCount;

  /** The expiry of one table. */
  private final class Job {
    final String tableId;
    final RetryDelay retryDelay =
        new RetryDelay(context.scheduler(), FIRST_RETRY_DELAY, MAX_RETRY_DELAY);

    final RowExpiry.Remainder remainder = new RowExpiry.Remainder();

    /** The cluster time at which the latest successful part began. */
    long startMillis;

    boolean isQueuedOrRunning;
    boolean isPostponed;

    Job(String tableId) {
      this.tableId = tableId;
    }
  }

  RowExpirySchedule(
      ServerContext context, TableRegistry registry, TableService tables, ServerCounters counters) {
    this.context = context;
    this.registry = registry;
    this.tables = tables;
    environment =
        new RowExpiry.Environment(
            context.scheduler(), context.coordinator(), counters::recordExpiredRows);
  }

  /** Queues the passes that are due. Does not block. */
  synchronized void startDuePasses() {
    ClusterView view = context.membership().getView();
    long nowMillis = context.membership().getClusterTimeMillis();
    Set<String> localTableIds = new HashSet<>();
    for (LocalTable table : registry.listTables()) {
      RowTtl ttl = table.snapshotLog().findRowTtl();
      if (ttl == null || !isLocal(view, table.tableId())) {
        continue;
      }
      localTableIds.add(table.tableId());
      Job job = jobsByTableId.computeIfAbsent(table.tableId(), Job::new);
      if (!job.isQueuedOrRunning
          && (job.retryDelay.getFailureCount() > 0
              ? !job.retryDelay.isWaiting()
              : nowMillis - job.startMillis >= ttl.getPassIntervalMillis())) {
        job.isQueuedOrRunning = true;
        dueJobs.add(job);
      }
    }
    jobsByTableId
        .values()
        .removeIf(job -> !job.isQueuedOrRunning && !localTableIds.contains(job.tableId));
    startQueuedJobs();
  }

  /** Returns the number of tables whose passes lack disk space, or keep failing. */
  synchronized long countPostponedTables() {
    return jobsByTableId.values().stream().filter(job -> job.isPostponed).count();
  }

  private boolean isLocal(ClusterView view, String tableId) {
    TableAssignment assignment = view.tables().get(tableId);
    return assignment != null
        && context
            .getLocalNodeId()
            .equals(CommitterChoice.findNode(view, tableId, assignment.committerNodeId()));
  }

  private void startQueuedJobs() {
    while (runningCount < MAX_RUNNING_COUNT && !dueJobs.isEmpty()) {
      Job job = dueJobs.remove();
      if (!isLocal(context.membership().getView(), job.tableId)) {
        job.isQueuedOrRunning = false;
        continue;
      }
      runningCount++;
      long startMillis = context.membership().getClusterTimeMillis();
      var _ =
          CompletableFuture.supplyAsync(
                  () ->
                      RowExpiry.expirePart(
                          tables.openTable(context.coordinator().getTable(job.tableId)),
                          environment,
                          job.remainder),
                  context.scheduler().getExecutor(WorkClass.BACKGROUND))
              .whenComplete(
                  (isComplete, failure) -> finishPart(job, startMillis, isComplete, failure));
    }
  }

  private synchronized void finishPart(
      Job job, long startMillis, @Nullable Boolean isComplete, @Nullable Throwable failure) {
    runningCount--;
    if (failure == null) {
      job.retryDelay.recordSuccess();
      job.startMillis = startMillis;
      job.isPostponed = false;
    } else {
      LOG.info(
          "the row expiry of tableId={} will run again: {}", job.tableId, failure.getMessage());
      boolean isBackpressure =
          failure.getCause() instanceof FoldlakeException cause
              && cause.getCode() == ErrorCode.BACKPRESSURE;
      if (isBackpressure && job.remainder.hasGrown()) {
        // A growing delay would let the table's writers fill the disks.
        job.retryDelay.recordSuccess();
      }
      job.retryDelay.recordFailure();
      job.isPostponed =
          isBackpressure || job.retryDelay.getFailureCount() >= REPORTED_FAILURE_COUNT;
    }
    job.isQueuedOrRunning = Boolean.FALSE.equals(isComplete);
    if (job.isQueuedOrRunning) {
      dueJobs.add(job);
    }
    startQueuedJobs();
  }
}
