package io.foldlake.faulttests.simulation;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/**
 * Injects random faults. Each run draws a subset of the kinds, so that rare combinations are not
 * drowned by the rest.
 */
final class FaultInjector {
  private static final int MAX_NODE_COUNT = 7;
  private static final int MAX_DISK_COUNT = 3;
  private static final Duration NORMAL_DISK_LATENCY = Duration.ofMillis(1);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final List<FaultKind> kinds;
  private final SimulatedNode unreliableNode;
  private final List<String> log = new ArrayList<>();
  private final List<SimulatedNode> drainedNodes = new ArrayList<>();
  private final List<CompletableFuture<?>> operatorTasks = new ArrayList<>();
  private final Map<Integer, SimulatedDisk> oldDisks = new TreeMap<>();
  private boolean hasCancelledDrain;

  /**
   * Only one node in a run loses or corrupts synced data, since a write is confirmed with two
   * copies at worst.
   */
  enum FaultKind {
    CRASH,
    POWER_LOSS,
    TOTAL_POWER_LOSS,
    PAUSE,
    ISOLATION,
    BLOCKED_LINKS,
    UNRELIABLE_MESSAGES,
    CLOCK_JUMP,
    DISK_ERRORS,
    SLOW_DISK,
    SLOW_PROCESSOR,
    SLOW_LINK,
    FULL_DISK,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPTION,
    ADDED_DISK,
    ADDED_NODE,
    DRAINED_NODE,
    LOST_NODE
  }

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
    random = loop.getRandom();
    kinds =
        Arrays.stream(FaultKind.values())
            .filter(kind -> loop.drawChance(kind.compareTo(FaultKind.ADDED_NODE) < 0 ? 0.4 : 0.2))
            .toList();
    unreliableNode = cluster.chooseNode();
  }

  List<String> getLog() {
    return log;
  }

  /** Injects faults for {@code duration}, and then ends all that remain. */
  void injectFaults(Duration duration) {
    long endNanos = loop.getNowNanos() + duration.toNanos();
    int maxGapMillis = random.nextInt(500, 3000);
    while (loop.getNowNanos() < endNanos) {
      cluster.getClient().sleep(Duration.ofMillis(random.nextInt(maxGapMillis)));
      if (!kinds.isEmpty()) {
        injectFault(
            kinds.get(random.nextInt(kinds.size())),
            cluster.chooseNode(),
            Duration.ofMillis(random.nextInt(20, 3000)));
      }
    }
    cluster.getClient().sleep(Duration.ofMillis(500));
    cluster.getNetwork().healLinks();
    cluster.getNetwork().setFaultProbability(0);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().armFault(-1, () -> {});
      node.getProcess().shiftClock(0);
      node.getHardware().setProcessorSlowdown(1);
      node.getHardware().setLinkSlowdown(1);
      node.listDisks().forEach(disk -> disk.setConditions(0, NORMAL_DISK_LATENCY, false));
    }
  }

  private void injectFault(FaultKind kind, SimulatedNode node, Duration duration) {
    SimulatedNode target =
        switch (kind) {
          case EMPTY_DISK, OLD_DISK, CORRUPTION, LOST_NODE -> unreliableNode;
          default -> node;
        };
    log.add(
        "%d ms: %s on %s for %d ms"
            .formatted(
                loop.getNowNanos() / 1_000_000, kind, target.getNodeId(), duration.toMillis()));
    SimulatedNetwork network = cluster.getNetwork();
    // Counting steps, not time, spreads faults evenly over the messages and disk operations of
    // every protocol.
    int stepCount = random.nextInt(1, 200);
    int diskIndex = random.nextInt(target.listDisks().size());
    SimulatedDisk disk = target.listDisks().get(diskIndex);
    switch (kind) {
      case CRASH, POWER_LOSS ->
          node.getProcess()
              .armFault(stepCount, () -> node.crashNode(kind == FaultKind.POWER_LOSS, duration));
      case TOTAL_POWER_LOSS ->
          node.getProcess()
              .armFault(
                  stepCount,
                  () ->
                      List.copyOf(cluster.getNodes())
                          .forEach(other ->
                              other.crashNode(true, Duration.ofMillis(random.nextInt(20, 1000)))));
      case PAUSE ->
          node.getProcess()
              .armFault(stepCount, () -> node.getProcess().pauseProcess(duration.multipliedBy(2)));
      case ISOLATION -> {
        int directions = random.nextInt(1, 4);
        for (SimulatedNode other : cluster.getNodes()) {
          if (!other.equals(node) && (directions & 1) != 0) {
            network.blockLink(node.getAddress(), other.getAddress());
          }
          if (!other.equals(node) && (directions & 2) != 0) {
            network.blockLink(other.getAddress(), node.getAddress());
          }
        }
        loop.addEvent(duration.toNanos(), network::healLinks);
      }
      case BLOCKED_LINKS -> {
        for (int count = random.nextInt(1, 5); count > 0; count--) {
          SimulatedNode from = cluster.chooseNode();
          if (!from.equals(node)) {
            network.blockLink(from.getAddress(), node.getAddress());
          }
        }
        loop.addEvent(duration.toNanos(), network::healLinks);
      }
      case UNRELIABLE_MESSAGES -> {
        network.setFaultProbability(random.nextDouble(0.1));
        loop.addEvent(duration.toNanos(), () -> network.setFaultProbability(0));
      }
      case CLOCK_JUMP ->
          node.getProcess()
              .shiftClock(random.nextLong(-3_600_000, 3_600_000) >> random.nextInt(12));
      case DISK_ERRORS, SLOW_DISK, FULL_DISK -> {
        disk.setConditions(
            kind == FaultKind.DISK_ERRORS ? random.nextDouble() : 0,
            kind == FaultKind.SLOW_DISK ? duration : NORMAL_DISK_LATENCY,
            kind == FaultKind.FULL_DISK);
        loop.addEvent(duration.toNanos(), () -> disk.setConditions(0, NORMAL_DISK_LATENCY, false));
      }
      case SLOW_PROCESSOR -> slowDown(node.getHardware()::setProcessorSlowdown, duration);
      case SLOW_LINK -> slowDown(node.getHardware()::setLinkSlowdown, duration);
      case EMPTY_DISK -> swapDisk(diskIndex, new SimulatedDisk(loop), duration);
      case OLD_DISK -> {
        SimulatedDisk previous = oldDisks.put(diskIndex, disk.copyDisk());
        if (previous != null) {
          swapDisk(diskIndex, previous, duration);
        }
      }
      case ADDED_DISK -> {
        // All nodes get one, and some use it only after a later restart.
        cluster.getNodes().stream()
            .filter(other -> other.listDisks().size() < MAX_DISK_COUNT)
            .forEach(SimulatedNode::addDisk);
        unreliableNode.crashNode(false, duration);
        node.crashNode(false, duration);
      }
      case ADDED_NODE -> {
        if (cluster.getNodes().size() < MAX_NODE_COUNT) {
          cluster.addNode();
        }
      }
      case DRAINED_NODE -> drainNode(node, duration);
      case LOST_NODE -> loseNode();
      case CORRUPTION -> disk.corruptFiles(random.nextDouble());
    }
  }

  private void slowDown(DoubleConsumer setSlowdown, Duration duration) {
    setSlowdown.accept(1 << random.nextInt(3, 12));
    loop.addEvent(duration.toNanos(), () -> setSlowdown.accept(1));
  }

  private void swapDisk(int diskIndex, SimulatedDisk replacement, Duration downtime) {
    unreliableNode.crashNode(true, downtime);
    unreliableNode.replaceDisk(diskIndex, replacement);
  }

  /** Drains a node, and in some runs cancels the drain after {@code duration}. */
  private void drainNode(SimulatedNode node, Duration duration) {
    if (drainedNodes.contains(node) || cluster.getNodes().size() == MAX_NODE_COUNT) {
      return;
    }
    drainedNodes.add(node);
    restoreNodeCount();
    operatorTasks.add(
        cluster.startTask(() -> {
          changeNode(node, coordinator -> coordinator.setNodeDraining(node.getNodeId(), true));
          if (loop.drawChance(0.3)) {
            cluster.getClient().sleep(duration);
            changeNode(node, coordinator -> coordinator.setNodeDraining(node.getNodeId(), false));
            drainedNodes.remove(node);
            hasCancelledDrain = true;
          }
        }));
  }

  /**
   * Destroys the unreliable node. The operator removes it, or leaves that to the coordinator's
   * timeout.
   */
  private void loseNode() {
    if (!cluster.getNodes().contains(unreliableNode)) {
      return;
    }
    cluster.destroyNode(unreliableNode);
    restoreNodeCount();
    if (!cluster.listCoordinatorAddresses().contains(unreliableNode.getAddress())
        && loop.drawChance(0.7)) {
      operatorTasks.add(
          cluster.startTask(() ->
              changeNode(
                  unreliableNode,
                  coordinator -> coordinator.removeNode(unreliableNode.getNodeId()))));
    }
  }

  private void restoreNodeCount() {
    if (cluster.getNodes().stream().filter(node -> !drainedNodes.contains(node)).count()
        < SimulatedCluster.REPLICA_COUNT) {
      cluster.addNode();
    }
  }

  private void changeNode(SimulatedNode node, Consumer<Coordinator> change) {
    cluster.waitUntil(
        "the coordinator accepts a change of node=" + node.getNodeId(),
        () ->
            cluster.callGateway(
                cluster.chooseNode(),
                service -> {
                  try {
                    change.accept(service.getCoordinator());
                    return true;
                  } catch (FoldlakeException e) {
                    if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                      throw e;
                    }
                    // The node has not registered yet, or is already removed.
                    return !cluster.getNodes().contains(node);
                  }
                }));
  }

  /** Returns the nodes that must end up without objects, once the operator's requests are done. */
  List<SimulatedNode> awaitDrainedNodes() {
    operatorTasks.forEach(CompletableFuture::join);
    if (hasCancelledDrain) {
      // A request with an unknown outcome can take effect after the opposite one, so the operator
      // repeats the last.
      cluster.getClient().sleep(Duration.ofSeconds(15));
      for (SimulatedNode node : cluster.getNodes()) {
        changeNode(
            node,
            coordinator ->
                coordinator.setNodeDraining(node.getNodeId(), drainedNodes.contains(node)));
      }
    }
    return drainedNodes;
  }
}
