package io.foldlake.server.committer;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.LocalTable;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.TableRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops the committers of a worker. One starts when a request needs it, when the table's
 * committer has failed, or when the maintenance of an idle table is due. It stops when the table
 * has no user and no work, or its node is draining. Two workers may try to start at once; the
 * coordinator's term decides. Thread-safe.
 */
final class CommitterSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitterSupervisor.class);
  private static final Duration RESTART_DELAY = Duration.ofMillis(100);

  /**
   * Bounds the committers that no request has asked for. One that lasts, as for a large compaction,
   * counts only for {@link #UNUSED_TERM_NANOS}, so that it cannot starve the other tables.
   */
  private static final int MAX_UNUSED_TERM_COUNT = 32;

  private static final long UNUSED_TERM_NANOS = Duration.ofSeconds(5).toNanos();

  private final ServerContext context;
  private final TableRegistry registry;
  private final ServerSettings settings;
  private final ServerCounters counters;
  private final IdleTableAuditor auditor;
  private final Map<String, ActiveTable> activeTables = new ConcurrentHashMap<>();
  private final TableSchedulers schedulers;

  /** Guarded by this. */
  private Queue<TableAssignment> dueTables = new ArrayDeque<>();

  private volatile boolean isClosed;

  CommitterSupervisor(
      ServerContext context,
      TableRegistry registry,
      ServerSettings settings,
      ServerCounters counters,
      IdleTableAuditor auditor) {
    this.context = context;
    this.registry = registry;
    this.settings = settings;
    this.counters = counters;
    this.auditor = auditor;
    schedulers = TableSchedulers.createSchedulers(context.scheduler(), settings.coreCount());
  }

  int getActiveTableCount() {
    return activeTables.size();
  }

  @Nullable Committer findCommitter(String tableId) {
    ActiveTable table = activeTables.get(tableId);
    Committer committer = table == null ? null : table.findCommitter();
    return committer == null || committer.isStopping() ? null : committer;
  }

  /** Starts the table's committer if necessary. The caller releases the result. Does not block. */
  ActiveTable acquireTable(String tableId) {
    ActiveTable table = activateTable(tableId, null);
    table.acquireTable();
    return table;
  }

  /**
   * Stops the committers whose term has ended, whose table was dropped, or whose node is draining.
   */
  void stopDeposedCommitters() {
    activeTables.forEach((tableId, table) -> {
      // A committer starts only for a table in the view, so the view is read after the committer.
      Committer committer = table.findCommitter();
      TableAssignment assignment = context.membership().getView().tables().get(tableId);
      if (committer != null && (assignment == null || assignment.term() > committer.getTerm())) {
        committer.stopCommitter();
      } else if (committer != null
          && CommitterChoice.shouldHandOver(
              context.membership().getView(), tableId, context.getLocalNodeId())) {
        committer.requestHandover();
      }
    });
  }

  /** Lets the committers review their owners, and takes over the tables of failed nodes. */
  void reviewNodes() {
    activeTables.values().stream()
        .map(ActiveTable::findCommitter)
        .filter(Objects::nonNull)
        .forEach(Committer::wakeUp);
    queueDueTables();
  }

  /**
   * Times out delayed commits, suspends the idle tables, and starts the committers that are due.
   */
  void reviewTables() {
    for (ActiveTable table : activeTables.values()) {
      Committer committer = table.findCommitter();
      if (committer != null) {
        committer.reviewDelayedCommits();
      }
      Runnable suspension = table.pollSuspension();
      if (suspension != null) {
        schedulers.maintenance().createExecutor().execute(suspension);
      }
    }
    queueDueTables();
  }

  private void queueDueTables() {
    ClusterView view = context.membership().getView();
    long nowMillis = context.membership().getClusterTimeMillis();
    List<TableAssignment> tables = new ArrayList<>();
    for (TableAssignment table : view.tables().values()) {
      if (table.maintenanceMillis() <= nowMillis
          && !activeTables.containsKey(table.tableId())
          && shouldCommit(table.tableId(), table.committerNodeId())) {
        tables.add(table);
      }
    }
    // Takeovers come first. Among them, a table whose terms keep failing comes last.
    tables.sort(
        Comparator.comparingLong(TableAssignment::maintenanceMillis)
            .thenComparingLong(TableAssignment::term));
    synchronized (this) {
      dueTables = new ArrayDeque<>(tables);
    }
    startDueTables();
  }

  private synchronized void startDueTables() {
    if (dueTables.isEmpty() || isClosed) {
      return;
    }
    long earliestNanos = context.scheduler().getNanoTime() - UNUSED_TERM_NANOS;
    long unusedCount =
        activeTables.values().stream()
            .filter(table -> table.isUnusedAndNewerThan(earliestNanos))
            .count();
    for (; unusedCount < MAX_UNUSED_TERM_COUNT && !dueTables.isEmpty(); unusedCount++) {
      TableAssignment table = dueTables.remove();
      var _ = activateTable(table.tableId(), table);
    }
  }

  /** {@code cause} is the assignment that made the table due, or null for a request. */
  private ActiveTable activateTable(String tableId, @Nullable TableAssignment cause) {
    ActiveTable table = new ActiveTable(context.scheduler().getNanoTime());
    ActiveTable existing = activeTables.putIfAbsent(tableId, table);
    if (existing != null) {
      return existing;
    }
    schedulers.termChanges().createExecutor().execute(() -> startTerm(tableId, table, cause));
    return table;
  }

  private boolean shouldCommit(String tableId, @Nullable String committerNodeId) {
    return CommitterChoice.shouldCommit(
        context.membership().getView(), tableId, committerNodeId, context.getLocalNodeId());
  }

  private void startTerm(String tableId, ActiveTable table, @Nullable TableAssignment cause) {
    boolean hasStarted = false;
    try {
      Committer committer = beginTerm(tableId, cause);
      if (committer != null) {
        table.getCommitter().complete(committer);
        if (isClosed) {
          committer.stopCommitter();
        }
        var _ =
            committer
                .startCommitter()
                .thenRun(() ->
                    schedulers
                        .termChanges()
                        .createExecutor()
                        .execute(() -> endTerm(tableId, table, committer)));
        hasStarted = true;
      }
    } catch (FoldlakeException e) {
      LOG.info("cannot begin a term of tableId={}: {}", tableId, e.getMessage());
    } finally {
      if (!hasStarted) {
        removeTable(tableId, table, RESTART_DELAY);
      }
    }
  }

  private void endTerm(String tableId, ActiveTable table, Committer committer) {
    Duration restartDelay = RESTART_DELAY;
    try {
      Long maintenanceMillis = table.findMaintenanceMillis();
      if (maintenanceMillis != null) {
        auditor.recordAudit(tableId, committer.getMaintenance());
        context.coordinator().suspendTable(tableId, committer.getTerm(), maintenanceMillis);
        counters.addCount("suspended_tables", 1);
        counters.getRounds().releaseTable(tableId);
        restartDelay = Duration.ZERO;
      } else if (committer.hasHandedOver()) {
        // The table is due at once, so its preferred worker begins the next term.
        context
            .coordinator()
            .suspendTable(
                tableId, committer.getTerm(), context.membership().getClusterTimeMillis());
        counters.getRounds().releaseTable(tableId);
      }
    } catch (FoldlakeException e) {
      LOG.info("cannot end a term of tableId={}: {}", tableId, e.getMessage());
    } finally {
      removeTable(tableId, table, restartDelay);
    }
  }

  private void removeTable(String tableId, ActiveTable table, Duration delay) {
    table.getCommitter().completeExceptionally(createNotCommitterError(tableId));
    context
        .scheduler()
        .schedule(
            delay,
            () -> {
              activeTables.remove(tableId);
              startDueTables();
            });
  }

  /** Returns null if the table does not need a term on this node. */
  private @Nullable Committer beginTerm(String tableId, @Nullable TableAssignment cause) {
    TableState state = context.coordinator().getTable(tableId);
    if (!context.membership().getView().tables().containsKey(tableId)) {
      context.membership().refreshView();
    }
    boolean isCauseOutdated =
        cause != null
            && (cause.term() != state.term()
                || !Objects.equals(cause.committerNodeId(), state.committerNodeId()));
    if (isClosed || isCauseOutdated || !shouldCommit(tableId, state.committerNodeId())) {
      return null;
    }
    return context
        .coordinator()
        .raiseTerm(tableId, state.term(), context.getLocalNodeId())
        .map(this::createCommitter)
        .orElse(null);
  }

  private Committer createCommitter(TableState state) {

    LocalTable table = registry.getTable(state);
    Committer committer =
        new Committer(
            context,
            table,
            settings,
            counters,
            schedulers,
            state,
            table.snapshotLog().loadHead(state.headManifest()));
    counters.addCount("committer_terms", 1);
    LOG.info(
        "committing table={} in term={} from snapshotId={}",
        state.tableName(),
        state.term(),
        state.headSnapshotId());
    return committer;
  }

  FoldlakeException createNotCommitterError(String tableId) {
    return new FoldlakeException(
        ErrorCode.TEMPORARILY_REFUSED,
        "node=%s is not the committer of table_id=%s".formatted(context.getLocalNodeId(), tableId));
  }

  @Override
  public void close() {
    isClosed = true;
    activeTables.values().stream()
        .map(ActiveTable::findCommitter)
        .filter(Objects::nonNull)
        .forEach(Committer::stopCommitter);
  }
}
