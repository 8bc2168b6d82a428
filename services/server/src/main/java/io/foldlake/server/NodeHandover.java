package io.foldlake.server;

import io.foldlake.cluster.NodeRole;
import io.foldlake.coordinator.ClusterMembership;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the work of a node to the others before a planned stop. Safety does not depend on it: a
 * stop at any point is a crash. See journal/planned-stop.md.
 *
 * @param transferLeadership completes at once on a node that does not lead the coordinators
 */
public record NodeHandover(
    Scheduler scheduler,
    ClusterMembership membership,
    Supplier<CompletableFuture<?>> transferLeadership,
    @Nullable TableServer tableServer) {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHandover.class);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);

  /** Without a coordinator leader, no work moves and no commit ends. */
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(1500);

  /** Longer than a view takes to reach all nodes, and a new committer to assign its buckets. */
  private static final Duration QUIET_TIME = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Blocks until the node has no work that another can take, or for at most 25 s. */
  public void handOverWork() {
    // First, since a new leader does not know at once which nodes are stopping.
    scheduler.await(transferLeadership.get(), TRANSFER_TIMEOUT);
    membership.announceStop();
    TableServer server = tableServer;
    if (server == null) {
      return;
    }
    waitWhile(
        "owns buckets or tables",
        () -> server.hasWorkerDuties() && hasOtherWorker(),
        hasOtherWorker() ? QUIET_TIME : Duration.ZERO,
        WORKER_TIMEOUT);
    server.refuseCommits();
    waitWhile("has commits without an outcome", server::hasCommits, POLL_INTERVAL, COMMIT_TIMEOUT);
  }

  private boolean hasOtherWorker() {
    String localNodeId = membership.getLocalNode().nodeId();
    return membership.getView().listLiveNodes(NodeRole.WORKER).stream()
        .anyMatch(node -> !node.isDraining() && !node.nodeId().equals(localNodeId));
  }

  /** Returns once {@code condition} has been false for {@code quietTime}. */
  private void waitWhile(
      String description, BooleanSupplier condition, Duration quietTime, Duration timeout) {
    long startNanos = scheduler.getNanoTime();
    long busyNanos = startNanos;
    while (membership.hasReachedLeaderWithin(LEADER_TIMEOUT)) {
      long nowNanos = scheduler.getNanoTime();
      if (condition.getAsBoolean()) {
        busyNanos = nowNanos;
      } else if (nowNanos - busyNanos >= quietTime.toNanos()) {
        return;
      }
      if (nowNanos - startNanos >= timeout.toNanos()) {
        LOG.warn("The node still {} after timeout={} ms", description, timeout.toMillis());
        return;
      }
      scheduler.sleep(POLL_INTERVAL);
    }
  }
}
