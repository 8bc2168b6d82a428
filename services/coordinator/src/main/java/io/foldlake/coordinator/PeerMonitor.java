package io.foldlake.coordinator;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the partial partitions that heartbeats to the leader do not show, by probing a sample of
 * the other nodes. One task calls {@link #runRound}; the result travels with the heartbeats.
 */
final class PeerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);

  static final RpcMethod<Empty, PeerReply> PROBE_PEER =
      new RpcMethod<>("membership.probePeer", Empty.class, PeerReply.class, WorkClass.CONTROL);

  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(600);
  private static final int SAMPLE_NODE_COUNT = 4;
  private static final int CONFIRMING_ROUND_COUNT = 3;

  /** {@code hasLostLeader} is true for a node that had a leader, and gets no answer any more. */
  record PeerReply(boolean hasLostLeader) {}

  enum Connectivity {
    NORMAL,
    /** Most live data nodes do not answer this one. The leader then suspects it. */
    CUT_FROM_PEERS,
    /** This coordinator reaches most data nodes, and the leader does not. It then steps down. */
    LEADER_CUT_FROM_NODES
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final NodeInfo localNode;
  private volatile Connectivity connectivity = Connectivity.NORMAL;
  private int abnormalRoundCount;

  PeerMonitor(Transport transport, Scheduler scheduler, NodeInfo localNode) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.localNode = localNode;
  }

  Connectivity getConnectivity() {
    return connectivity;
  }

  void runRound(ClusterView view) {
    long endNanos = scheduler.getNanoTime() + ROUND_INTERVAL.toNanos();
    Connectivity found =
        isCutFromPeers(view)
            ? Connectivity.CUT_FROM_PEERS
            : isLeaderCutFromNodes(view) ? Connectivity.LEADER_CUT_FROM_NODES : Connectivity.NORMAL;
    abnormalRoundCount = found == Connectivity.NORMAL ? 0 : abnormalRoundCount + 1;
    if (found != connectivity
        && (found == Connectivity.NORMAL || abnormalRoundCount >= CONFIRMING_ROUND_COUNT)) {
      connectivity = found;
      LOG.warn("nodeId={} reports connectivity={}", localNode.nodeId(), found);
    }
    scheduler.sleep(Duration.ofNanos(Math.max(0, endNanos - scheduler.getNanoTime())));
  }

  private static boolean isDataNode(NodeInfo node) {
    return !node.roles().equals(List.of(NodeRole.COORDINATOR));
  }

  private boolean isCutFromPeers(ClusterView view) {
    if (!isDataNode(localNode)) {
      return false;
    }
    List<NodeInfo> peers =
        selectSample(view, node -> isDataNode(node) && view.isAlive(node.nodeId()));
    // This node counts for its own side, so neither of two nodes is cut off.
    return peers.size() > 1 && 2 * (probeNodes(peers).size() + 1) < peers.size() + 1;
  }

  private boolean isLeaderCutFromNodes(ClusterView view) {
    if (!localNode.roles().contains(NodeRole.COORDINATOR) || view.suspectedNodeIds().isEmpty()) {
      return false;
    }
    List<NodeInfo> dataNodes =
        view.nodes().values().stream().filter(PeerMonitor::isDataNode).toList();
    if (2 * dataNodes.stream().filter(node -> view.isAlive(node.nodeId())).count()
        >= dataNodes.size()) {
      return false;
    }
    List<NodeInfo> suspected =
        selectSample(view, node -> isDataNode(node) && !view.isAlive(node.nodeId()));
    return 2 * probeNodes(suspected).stream().filter(PeerReply::hasLostLeader).count()
        > suspected.size();
  }

  /** The sample is stable, so that it needs few connections, and spread over the ids. */
  private List<NodeInfo> selectSample(ClusterView view, Predicate<NodeInfo> condition) {
    String nodeId = localNode.nodeId();
    List<NodeInfo> nodes =
        Stream.concat(
                view.nodes().tailMap(nodeId).values().stream(),
                view.nodes().headMap(nodeId).values().stream())
            .filter(node -> !node.nodeId().equals(nodeId) && condition.test(node))
            .toList();
    int count = Math.min(SAMPLE_NODE_COUNT, nodes.size());
    return IntStream.range(0, count)
        .mapToObj(index -> nodes.get(index * nodes.size() / count))
        .toList();
  }

  private List<PeerReply> probeNodes(List<NodeInfo> nodes) {
    List<CompletableFuture<PeerReply>> calls =
        nodes.stream()
            .map(node -> transport.call(node.address(), PROBE_PEER, new Empty(), PROBE_TIMEOUT))
            .toList();
    scheduler.await(
        CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)), PROBE_TIMEOUT);
    return calls.stream()
        .filter(call -> call.state() == Future.State.SUCCESS)
        .map(CompletableFuture::resultNow)
        .toList();
  }
}
