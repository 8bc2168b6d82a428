package io.foldlake.faulttests.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Injects random faults. Each run draws a subset of the kinds, so that rare combinations are not
 * drowned by the rest.
 */
final class FaultInjector {
  private static final Duration NORMAL_DISK_LATENCY = Duration.ofMillis(1);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final List<FaultKind> kinds;
  private final SimulatedNode unreliableNode;
  private final List<String> log = new ArrayList<>();
  private SimulatedDisk oldDisk;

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
    FULL_DISK,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPTION
  }

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
    random = loop.getRandom();
    kinds = Arrays.stream(FaultKind.values()).filter(_ -> loop.drawChance(0.4)).toList();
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
      node.getDisk().setConditions(0, NORMAL_DISK_LATENCY, false);
    }
  }

  private void injectFault(FaultKind kind, SimulatedNode node, Duration duration) {
    log.add(
        "%d ms: %s on %s for %d ms"
            .formatted(
                loop.getNowNanos() / 1_000_000, kind, node.getNodeId(), duration.toMillis()));
    SimulatedNetwork network = cluster.getNetwork();
    // Counting steps, not time, spreads faults evenly over the messages and disk operations of
    // every protocol.
    int stepCount = random.nextInt(1, 200);
    switch (kind) {
      case CRASH, POWER_LOSS ->
          node.getProcess()
              .armFault(stepCount, () -> node.crashNode(kind == FaultKind.POWER_LOSS, duration));
      case TOTAL_POWER_LOSS ->
          node.getProcess()
              .armFault(
                  stepCount,
                  () ->
                      cluster
                          .getNodes()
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
        SimulatedDisk disk = node.getDisk();
        disk.setConditions(
            kind == FaultKind.DISK_ERRORS ? random.nextDouble() : 0,
            kind == FaultKind.SLOW_DISK ? duration : NORMAL_DISK_LATENCY,
            kind == FaultKind.FULL_DISK);
        loop.addEvent(duration.toNanos(), () -> disk.setConditions(0, NORMAL_DISK_LATENCY, false));
      }
      case EMPTY_DISK -> swapDisk(new SimulatedDisk(loop), duration);
      case OLD_DISK -> {
        SimulatedDisk previous = oldDisk;
        oldDisk = unreliableNode.getDisk().copyDisk();
        if (previous != null) {
          swapDisk(previous, duration);
        }
      }
      case CORRUPTION -> unreliableNode.getDisk().corruptFiles(random.nextDouble());
    }
  }

  private void swapDisk(SimulatedDisk replacement, Duration downtime) {
    unreliableNode.crashNode(true, downtime);
    unreliableNode.replaceDisk(replacement);
  }
}
