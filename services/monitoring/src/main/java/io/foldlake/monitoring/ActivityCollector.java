package io.foldlake.monitoring;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.Membership;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.coordinator.TableState;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.RoundHistory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster's {@link Activity} on one node, the live gateway with the lowest id. It samples
 * every node, and the other gateways ask it, so the traffic is linear in the node count.
 */
public final class ActivityCollector implements AutoCloseable {
  private static final RpcMethod<Empty, NodeSample> SAMPLE =
      new RpcMethod<>("monitoring.sample", Empty.class, NodeSample.class);
  private static final RpcMethod<Empty, Activity> GET_ACTIVITY =
      new RpcMethod<>("monitoring.activity", Empty.class, Activity.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final long MIN_INTERVAL_MILLIS = 2000;

  /** Limits the collector to 100 calls a second. */
  private static final long INTERVAL_PER_NODE_MILLIS = 10;

  /** Calls in flight. A burst of handshakes would delay the gateway's other messages. */
  private static final int BATCH_NODE_COUNT = 32;

  private final Scheduler scheduler;
  private final Transport transport;
  private final Membership membership;
  private final ActivityHistory history = new ActivityHistory();
  private volatile Activity fetchedActivity = Activity.EMPTY;
  private volatile boolean isClosed;

  /** Answers requests for {@code localSample}, and starts the rounds if this node is a gateway. */
  public ActivityCollector(
      Scheduler scheduler,
      Transport transport,
      Membership membership,
      Supplier<NodeSample> localSample) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.membership = membership;
    transport.register(SAMPLE, _ -> ActivityHistory.trimSample(localSample.get()));
    if (membership.getLocalNode().roles().contains(NodeRole.GATEWAY)) {
      transport.register(GET_ACTIVITY, _ -> history.getActivity());
      scheduleRound();
    }
  }

  /** Completes with the collector's activity. If it does not answer, the earlier points remain. */
  CompletableFuture<Activity> fetchActivity() {
    return findCollector(membership.getView())
        .map(node ->
            transport
                .call(node.address(), GET_ACTIVITY, new Empty(), CALL_TIMEOUT)
                .thenApply(activity -> fetchedActivity = activity)
                .exceptionally(_ -> fetchedActivity.retainPoints()))
        .orElseGet(() -> CompletableFuture.completedFuture(Activity.EMPTY));
  }

  /** Completes with whether a node answers at the transport address. */
  CompletableFuture<Boolean> probeNode(String address) {
    return transport
        .call(address, SAMPLE, new Empty(), CALL_TIMEOUT)
        .handle((_, failure) -> failure == null);
  }

  /** Completes with a table's latest rounds, or with null if its committer does not answer. */
  CompletableFuture<RoundHistory.@Nullable Summary> fetchRounds(TableState table) {
    String committerId = table.committerNodeId();
    NodeInfo committer = committerId == null ? null : membership.getView().nodes().get(committerId);
    return committer == null
        ? CompletableFuture.completedFuture(null)
        : transport
            .call(committer.address(), RoundHistory.SUMMARIZE, table.tableId(), CALL_TIMEOUT)
            .exceptionally(_ -> null);
  }

  private static Optional<NodeInfo> findCollector(ClusterView view) {
    return view.listLiveNodes(NodeRole.GATEWAY).stream().findFirst();
  }

  private long getIntervalMillis() {
    return Math.max(
        MIN_INTERVAL_MILLIS, INTERVAL_PER_NODE_MILLIS * membership.getView().nodes().size());
  }

  private void scheduleRound() {
    scheduler.schedule(
        Duration.ofMillis(getIntervalMillis()),
        () -> {
          if (!isClosed) {
            try {
              runRound();
            } finally {
              scheduleRound();
            }
          }
        });
  }

  private void runRound() {
    ClusterView view = membership.getView();
    String localNodeId = membership.getLocalNode().nodeId();
    Set<String> recentIds = history.retainRecentNodes(scheduler.getNanoTime());
    if (findCollector(view).filter(node -> node.nodeId().equals(localNodeId)).isEmpty()) {
      return;
    }
    Map<String, ActivityHistory.TimedSample> samples = new ConcurrentHashMap<>();
    view.nodes().values().stream()
        // A node that is suspected for its pauses is the one whose sample matters most.
        .filter(node -> view.isAlive(node.nodeId()) || recentIds.contains(node.nodeId()))
        .gather(Gatherers.windowFixed(BATCH_NODE_COUNT))
        .forEach(batch -> collectSamples(batch, samples));
    history.setReplicaCount(view.placement().replicaCount());
    history.addRound(membership.getClusterTimeMillis(), getIntervalMillis(), Map.copyOf(samples));
  }

  private void collectSamples(
      List<NodeInfo> nodes, Map<String, ActivityHistory.TimedSample> samples) {
    List<CompletableFuture<Void>> calls =
        nodes.stream()
            .map(node ->
                transport
                    .call(node.address(), SAMPLE, new Empty(), CALL_TIMEOUT)
                    .thenAccept(sample ->
                        samples.put(
                            node.nodeId(),
                            new ActivityHistory.TimedSample(scheduler.getNanoTime(), sample))))
            .toList();
    scheduler.await(CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)), CALL_TIMEOUT);
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
