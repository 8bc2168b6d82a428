package io.foldlake.server.committer;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.Transport;
import io.foldlake.server.LocalTable;
import io.foldlake.server.PeriodicTask;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.TableRegistry;
import io.foldlake.server.protocol.CommitterProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committer role of a worker. It takes over each table whose committer is missing, suspected or
 * draining and for which it is the preferred live worker. Two workers may try at once; the
 * coordinator's term decides.
 */
public final class CommitterService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitterService.class);
  private static final Duration REVIEW_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RESTART_DELAY = Duration.ofMillis(100);
  private static final Duration DROPPED_TABLE_INTERVAL = Duration.ofSeconds(15);
  private static final long SESSION_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private final ServerContext context;
  private final TableRegistry registry;
  private final ServerSettings settings;
  private final ServerCounters counters;
  private final Set<String> activeTableIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Committer> committers = new ConcurrentHashMap<>();
  private final Map<Long, GatewaySession> sessions = new ConcurrentHashMap<>();
  private final List<PeriodicTask> periodicTasks;
  private volatile boolean isClosed;

  public CommitterService(
      ServerContext context,
      TableRegistry registry,
      ServerSettings settings,
      ServerCounters counters) {
    this.context = context;
    this.registry = registry;
    this.settings = settings;
    this.counters = counters;
    Transport transport = context.transport();
    transport.registerAsync(
        CommitterProtocol.OPEN, request -> CompletableFuture.completedFuture(openSession(request)));
    transport.registerAsync(
        CommitterProtocol.SUBMIT,
        request ->
            CompletableFuture.completedFuture(
                getSession(request.sessionId()).submitCommits(request)));
    transport.registerAsync(
        CommitterProtocol.POLL, request -> getSession(request.sessionId()).pollOutcomes(request));
    transport.registerAsync(
        CommitterProtocol.NOTIFY_COMPACTION,
        notice -> {
          getCommitter(notice.tableId()).recordFinishedCompaction(notice.ownerNodeId());
          return CompletableFuture.completedFuture(new Empty());
        });
    transport.register(
        CommitterProtocol.MAINTAIN,
        request -> {
          getCommitter(request.tableId()).runMaintenance(request.task());
          return new Empty();
        });
    transport.register(
        CommitterProtocol.AUDIT,
        request -> getCommitter(request.tableId()).findMissingObjects(request.isRefreshed()));
    periodicTasks =
        List.of(
            new PeriodicTask(
                context.scheduler(),
                "review committers",
                REVIEW_INTERVAL,
                () -> {
                  reviewTables(context.membership().getView());
                  removeIdleSessions();
                }),
            new PeriodicTask(
                context.scheduler(),
                "delete dropped tables",
                DROPPED_TABLE_INTERVAL,
                new DroppedTableCleaner(context)::deleteDroppedTables));
    periodicTasks.forEach(PeriodicTask::start);
    context
        .membership()
        .addViewListener(_ ->
            context
                .scheduler()
                .execute(() -> {
                  reviewTables(context.membership().getView());
                  committers.values().forEach(Committer::wakeUp);
                }));
  }

  private void reviewTables(ClusterView view) {
    for (TableAssignment table : view.tables().values()) {
      Committer committer = committers.get(table.tableId());
      if (committer != null && table.term() > committer.getTerm()) {
        committer.stopCommitter();
      } else if (!isClosed
          && !activeTableIds.contains(table.tableId())
          && shouldCommit(view, table.tableId(), table.committerNodeId())
          && activeTableIds.add(table.tableId())) {
        context.scheduler().execute(() -> runTerm(table.tableId()));
      }
    }
    // A committer starts only for a table in the view, so a table that is absent from the latest
    // view was dropped.
    committers.forEach((tableId, committer) -> {
      if (!context.membership().getView().tables().containsKey(tableId)) {
        committer.stopCommitter();
      }
    });
  }

  private boolean shouldCommit(ClusterView view, String tableId, @Nullable String committerNodeId) {
    if (context.getLocalNodeId().equals(committerNodeId)) {
      return true;
    }
    NodeInfo committer = committerNodeId == null ? null : view.nodes().get(committerNodeId);
    if (committer != null
        && view.isAlive(committer.nodeId())
        && !committer.isDraining()
        && committer.roles().contains(NodeRole.WORKER)) {
      return false;
    }
    return OwnerPlacement.rankWorkers(view, tableId).stream()
        .filter(view::isAlive)
        .findFirst()
        .equals(Optional.of(context.getLocalNodeId()));
  }

  private void runTerm(String tableId) {
    try {
      TableState state = context.coordinator().getTable(tableId);
      if (shouldCommit(context.membership().getView(), tableId, state.committerNodeId())) {
        context
            .coordinator()
            .raiseTerm(tableId, state.term(), context.getLocalNodeId())
            .ifPresent(this::runCommitter);
      }
    } catch (FoldlakeException e) {
      LOG.info("cannot start a committer for tableId={}: {}", tableId, e.getMessage());
    } finally {
      committers.remove(tableId);
      context
          .scheduler()
          .schedule(
              RESTART_DELAY,
              () -> {
                activeTableIds.remove(tableId);
                reviewTables(context.membership().getView());
              });
    }
  }

  private void runCommitter(TableState state) {
    if (state.headSnapshotId() == 0) {
      // The gateway that created the table can have failed before it stored the copy.
      context.coordinator().copyCatalog(state.tableId());
    }
    LocalTable table = registry.getTable(state);
    Committer committer =
        new Committer(
            context,
            table,
            settings,
            counters,
            state,
            table.snapshotLog().loadSnapshot(state.headManifest()));
    committers.put(state.tableId(), committer);
    LOG.info(
        "committing table={} in term={} from snapshotId={}",
        state.tableName(),
        state.term(),
        state.headSnapshotId());
    if (isClosed) {
      committer.stopCommitter();
    }
    committer.runCommitter();
  }

  private CommitterProtocol.OpenResponse openSession(CommitterProtocol.OpenRequest request) {
    Committer committer = getCommitter(request.tableId());
    GatewaySession session =
        new GatewaySession(context.scheduler(), committer, request.gatewayNodeId());
    long sessionId = context.scheduler().generateRandomLong();
    sessions.put(sessionId, session);
    committer.suggestOwners(request.bucketOwners());
    committer.addSession(session);
    // A committer that stopped meanwhile has not closed this session, so the check is repeated.
    if (committer.isStopping()) {
      throw createNotCommitterError(request.tableId());
    }
    return new CommitterProtocol.OpenResponse(sessionId, committer.getTerm());
  }

  private void removeIdleSessions() {
    long nowNanos = context.scheduler().getNanoTime();
    sessions.forEach((sessionId, session) -> {
      if (nowNanos - session.getLastPollNanos() > SESSION_TIMEOUT_NANOS) {
        sessions.remove(sessionId);
        session.getCommitter().removeSession(session);
      }
    });
  }

  private Committer getCommitter(String tableId) {
    Committer committer = committers.get(tableId);
    if (committer == null || committer.isStopping()) {
      throw createNotCommitterError(tableId);
    }
    return committer;
  }

  private FoldlakeException createNotCommitterError(String tableId) {
    return new FoldlakeException(
        ErrorCode.TEMPORARILY_REFUSED,
        "node=%s is not the committer of table_id=%s".formatted(context.getLocalNodeId(), tableId));
  }

  private GatewaySession getSession(long sessionId) {
    GatewaySession session = sessions.get(sessionId);
    if (session == null) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "node=%s has no sessionId=%d".formatted(context.getLocalNodeId(), sessionId));
    }
    return session;
  }

  @Override
  public void close() {
    isClosed = true;
    periodicTasks.forEach(PeriodicTask::close);
    committers.values().forEach(Committer::stopCommitter);
  }
}
