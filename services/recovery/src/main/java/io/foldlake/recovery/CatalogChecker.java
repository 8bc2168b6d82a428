package io.foldlake.recovery;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.CatalogCheck;
import io.foldlake.coordinator.TokenState;
import io.foldlake.server.PeriodicTask;
import io.foldlake.server.ServerContext;
import io.foldlake.server.api.RecoveryReport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link CatalogComparison} that a coordinator leader waits for after most members have
 * restarted.
 */
public final class CatalogChecker implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The first node can be cut off from the storage nodes, so the next ones follow it. */
  private static final int MAX_CHECKER_COUNT = 3;

  private static final int POLLS_PER_RANK = 20;

  /** How long a check that finds no sign of an old state waits for missing storage nodes. */
  private static final long MISSING_NODE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  private final ServerContext context;
  private final PeriodicTask task;
  private int pendingPollCount;

  /** Since when enough storage nodes to serve tables have answered this node's checks. */
  private @Nullable Long servableSinceNanos;

  /** Starts polling, on a worker or a gateway. */
  public CatalogChecker(ServerContext context) {
    this.context = context;
    task = new PeriodicTask(context.scheduler(), "check the catalog", POLL_INTERVAL, this::poll);
    task.start();
  }

  private void poll() {
    if (!context.coordinator().isCatalogCheckPending()) {
      pendingPollCount = 0;
      servableSinceNanos = null;
      return;
    }
    ClusterView view = context.membership().getView();
    int rank =
        view.nodes().values().stream()
            .filter(node ->
                view.isAlive(node.nodeId())
                    && (node.roles().contains(NodeRole.WORKER)
                        || node.roles().contains(NodeRole.GATEWAY)))
            .limit(MAX_CHECKER_COUNT)
            .map(NodeInfo::nodeId)
            .toList()
            .indexOf(context.getLocalNodeId());
    if (rank >= 0 && pendingPollCount++ >= rank * POLLS_PER_RANK) {
      context.coordinator().findCatalogCheck().ifPresent(this::runCheck);
    }
  }

  private void runCheck(CatalogCheck check) {
    CatalogComparison comparison = null;
    try {
      comparison = new CatalogComparison(context, check, false);
      var _ = comparison.finishCheck(hasWaitEnded(comparison.canServeTables()), false);
    } catch (FoldlakeException e) {
      // The leader gives it as the cause of its refusals, and the next poll tries again.
      context.coordinator().reportCatalogProblem(check, e.getDetail(), findLaterTokens(comparison));
    }
  }

  private static @Nullable List<TokenState> findLaterTokens(
      @Nullable CatalogComparison comparison) {
    try {
      return comparison == null ? null : comparison.findLaterTokens();
    } catch (FoldlakeException _) {
      return null;
    }
  }

  private boolean hasWaitEnded(boolean canServeTables) {
    long nowNanos = context.scheduler().getNanoTime();
    if (!canServeTables) {
      servableSinceNanos = null;
      return false;
    }
    if (servableSinceNanos == null) {
      servableSinceNanos = nowNanos;
    }
    return nowNanos - servableSinceNanos >= MISSING_NODE_TIMEOUT_NANOS;
  }

  /**
   * Ends a pending check with what can be read, for an operator who accepts the loss of the rest.
   */
  static List<RecoveryReport> restoreReachableChanges(ServerContext context, boolean isDryRun) {
    return context
        .coordinator()
        .findCatalogCheck()
        .map(check -> new CatalogComparison(context, check, true).finishCheck(true, isDryRun))
        .orElse(List.of());
  }

  @Override
  public void close() {
    task.close();
  }
}
