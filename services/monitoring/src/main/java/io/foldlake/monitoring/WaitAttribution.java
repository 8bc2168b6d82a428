package io.foldlake.monitoring;

import io.foldlake.monitoring.Activity.NodeWait;
import io.foldlake.monitoring.Activity.StageWait;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Finds the nodes that commits waited for, from the pauses and slow calls of all nodes. A slow call
 * counts against its callee, except while the caller was paused, or while the callee, as an owner,
 * waited for a call of its own. Each {@link BitSet} has one bit for each time slot of the window.
 */
final class WaitAttribution {
  private static final int SLOT_MILLIS = 10;
  private static final int SLOT_COUNT = (int) (WaitRecorder.WINDOW_MILLIS / SLOT_MILLIS);
  private static final int MAX_NODE_COUNT = 8;

  /** Shorter totals are the remainders at the edges of other nodes' pauses. */
  private static final long MIN_REPORTED_MILLIS = 150;

  /**
   * @param clockOffsetMillis the collector's monotonic time minus the node's
   * @param localStageEndMillis for each stage that the node runs without being called, the node's
   *     time until which it did
   */
  record Observation(
      String nodeId,
      long clockOffsetMillis,
      Map<CommitStage, Long> localStageEndMillis,
      WaitSample sample) {}

  /** The slots in which a node was paused, waited for others, and was waited for. */
  private record Timeline(
      String nodeId, BitSet paused, BitSet blocked, Map<CommitStage, BitSet> awaited) {
    BitSet getAwaitedSlots(CommitStage stage) {
      return awaited.computeIfAbsent(stage, _ -> new BitSet());
    }
  }

  private final long windowStartMillis;
  private final int replicaCount;
  private final Map<String, Timeline> timelinesByAddress = new TreeMap<>();

  private WaitAttribution(long nowMillis, int replicaCount) {
    windowStartMillis = nowMillis - WaitRecorder.WINDOW_MILLIS;
    this.replicaCount = replicaCount;
  }

  /** Returns the nodes of the window that ends at {@code nowMillis}, the longest wait first. */
  static List<NodeWait> attributeWaits(
      Collection<Observation> nodes, long nowMillis, int replicaCount) {
    var attribution = new WaitAttribution(nowMillis, replicaCount);
    nodes.forEach(attribution::addPauses);
    // In the order of the stages, since the calls of an owner depend on the prepares that it
    // served.
    for (CommitStage stage : CommitStage.values()) {
      nodes.forEach(node -> attribution.addCalls(node, stage));
    }
    return attribution.timelinesByAddress.values().stream()
        .map(WaitAttribution::summarizeTimeline)
        .filter(wait -> !wait.stages().isEmpty())
        .sorted(Comparator.comparingLong(NodeWait::waitMillis).reversed())
        .limit(MAX_NODE_COUNT)
        .toList();
  }

  private void addPauses(Observation node) {
    var timeline =
        new Timeline(node.nodeId(), new BitSet(), new BitSet(), new EnumMap<>(CommitStage.class));
    for (WaitSample.Interval pause : node.sample().pauses()) {
      setSlots(timeline.paused(), node, pause);
      node.localStageEndMillis()
          .forEach((stage, endMillis) -> {
            if (pause.startMillis() < endMillis) {
              setSlots(timeline.getAwaitedSlots(stage), node, pause);
            }
          });
    }
    timelinesByAddress.put(node.sample().address(), timeline);
  }

  private void addCalls(Observation node, CommitStage stage) {
    Timeline caller = Objects.requireNonNull(timelinesByAddress.get(node.sample().address()));
    Map<String, BitSet> slotsByAddress = new HashMap<>();
    for (WaitSample.SlowCall call : node.sample().slowCalls()) {
      if (call.stage() == stage) {
        setSlots(
            slotsByAddress.computeIfAbsent(call.address(), _ -> new BitSet()),
            node,
            call.interval());
      }
    }
    if (stage == CommitStage.STORE && !slotsByAddress.isEmpty()) {
      // An upload can outlive its write, which proceeds without a minority of late replicas.
      BitSet awaited = findSlotsWithoutMajority(slotsByAddress.values());
      awaited.or(caller.getAwaitedSlots(CommitStage.PREPARE));
      slotsByAddress.values().forEach(slots -> slots.and(awaited));
    }
    slotsByAddress.forEach((address, slots) -> {
      slots.andNot(caller.paused());
      if (stage != CommitStage.PREPARE && stage != CommitStage.HEAD_UPDATE) {
        caller.blocked().or(slots);
      }
      Timeline callee = timelinesByAddress.get(address);
      if (callee != null) {
        callee.getAwaitedSlots(stage).or(slots);
      }
    });
  }

  private BitSet findSlotsWithoutMajority(Collection<BitSet> slowSlotsOfReplicas) {
    int[] slowReplicaCounts = new int[SLOT_COUNT];
    var slots = new BitSet();
    slowSlotsOfReplicas.stream()
        .flatMapToInt(BitSet::stream)
        .forEach(slot -> slots.set(slot, ++slowReplicaCounts[slot] > (replicaCount - 1) / 2));
    return slots;
  }

  private void setSlots(BitSet slots, Observation node, WaitSample.Interval interval) {
    long shiftMillis = node.clockOffsetMillis() - windowStartMillis;
    slots.set(
        Math.clamp((interval.startMillis() + shiftMillis) / SLOT_MILLIS, 0, SLOT_COUNT),
        Math.clamp((interval.endMillis() + shiftMillis) / SLOT_MILLIS, 0, SLOT_COUNT));
  }

  private static NodeWait summarizeTimeline(Timeline timeline) {
    timeline.getAwaitedSlots(CommitStage.PREPARE).andNot(timeline.blocked());
    var slots = new BitSet();
    timeline.awaited().values().forEach(slots::or);
    long waitMillis = countMillis(slots);
    slots.and(timeline.paused());
    return new NodeWait(
        timeline.nodeId(),
        waitMillis,
        countMillis(slots),
        timeline.awaited().entrySet().stream()
            .map(entry ->
                new StageWait(
                    entry.getKey().getLabel(),
                    entry.getKey().getRole(),
                    countMillis(entry.getValue())))
            .filter(stage -> stage.waitMillis() >= MIN_REPORTED_MILLIS)
            .sorted(Comparator.comparingLong(StageWait::waitMillis).reversed())
            .toList());
  }

  private static long countMillis(BitSet slots) {
    return (long) slots.cardinality() * SLOT_MILLIS;
  }
}
