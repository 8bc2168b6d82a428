package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;

import io.foldlake.server.protocol.RoutingHints.Relay;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Moves clients from the owners that delay snapshots to gateways with time to spare: the readers by
 * quarters, and then the lookups. Such a relay fetches each changelog file once, and forwards
 * lookups in batches. Unlike a bucket, a client moves at once and at almost no cost. See
 * journal/slow-nodes.md.
 */
final class RelayBalancer {
  /** Longer than readers take to learn of a move. */
  private static final long STEP_NANOS = Duration.ofSeconds(4).toNanos();

  private static final int READER_LEVEL_COUNT = 4;
  private static final int LOOKUP_LEVEL = READER_LEVEL_COUNT + 1;

  /** A node's delay does not show how long its readers wait, so its sum of levels has a bound. */
  private static final int MAX_LEVEL_SUM = 2 * READER_LEVEL_COUNT;

  /** The weight of the latest round in a node's delay. */
  private static final double SAMPLE_WEIGHT = 0.2;

  /** A node is slow if its delay exceeds the typical one by this factor and this time. */
  private static final double SLOW_FACTOR = 1.25;

  private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(40).toNanos();

  private record Share(String nodeId, int level) {}

  private final SortedMap<String, Long> delayNanos = new TreeMap<>();
  private final SortedMap<String, Share> sharesByOwner = new TreeMap<>();
  private final Set<String> movedNodes = new HashSet<>();
  private long lastStepNanos;
  private boolean hasNewRound;
  private int readerCount;

  RelayBalancer(long nowNanos) {
    lastStepNanos = nowNanos;
  }

  void setReaderCount(int count) {
    readerCount = count;
  }

  void recordRound(Map<String, Long> nanosByNode) {
    hasNewRound = true;
    nanosByNode.forEach((nodeId, nanos) ->
        delayNanos.merge(
            nodeId,
            nanos,
            (mean, sample) -> mean + (long) (SAMPLE_WEIGHT * (double) (sample - mean))));
  }

  /** Returns whether {@code nodeId} is a relay, or took part in the last step. */
  boolean canRelieve(String nodeId) {
    return movedNodes.contains(nodeId) || sumLevels(nodeId) > 0;
  }

  /**
   * Returns the relays by owner, after a step if one is due.
   *
   * @param nodeIds the available gateways that own buckets; nothing shows the load of the others
   */
  Map<String, Relay> updateRelays(List<String> nodeIds, long nowNanos) {
    Set<String> available = new HashSet<>(nodeIds);
    delayNanos.keySet().retainAll(available);
    sharesByOwner
        .entrySet()
        .removeIf(share ->
            !available.contains(share.getKey()) || !available.contains(share.getValue().nodeId()));
    if (hasNewRound && nowNanos - lastStepNanos >= STEP_NANOS && !delayNanos.isEmpty()) {
      lastStepNanos = nowNanos;
      hasNewRound = false;
      runStep();
    }
    Map<String, Relay> relays = new TreeMap<>();
    sharesByOwner.forEach((owner, share) ->
        relays.put(
            owner,
            new Relay(
                share.nodeId(),
                Math.min(100, 100 * share.level() / READER_LEVEL_COUNT),
                share.level() == LOOKUP_LEVEL)));
    return relays;
  }

  /** Relieves each slow node by one level. A node takes part in at most one move. */
  private void runStep() {
    movedNodes.clear();
    if (readerCount < READER_LEVEL_COUNT) {
      // Moves would have no effect, and so would continue until readers arrive and overload the
      // relays.
      sharesByOwner.clear();
      return;
    }
    List<String> fastestFirst =
        delayNanos.keySet().stream().sorted(Comparator.comparingLong(this::getDelayNanos)).toList();
    long typicalNanos = NodeDelays.computeMedian(delayNanos.values());
    double slowNanos =
        Math.max(SLOW_FACTOR * (double) typicalNanos, (double) (typicalNanos + SLOW_MARGIN_NANOS));
    for (String nodeId : fastestFirst.reversed()) {
      if (movedNodes.contains(nodeId)) {
        continue;
      }
      Share share = sharesByOwner.get(nodeId);
      if ((double) getDelayNanos(nodeId) > slowNanos) {
        if (sumLevels(nodeId) > 0) {
          returnClients(nodeId, fastestFirst);
        } else {
          relayClients(nodeId, fastestFirst, typicalNanos);
        }
      } else if (share != null
          && SLOW_FACTOR * (double) getDelayNanos(nodeId) < (double) typicalNanos
          && !movedNodes.contains(share.nodeId())) {
        setShare(nodeId, share.nodeId(), share.level() - 1);
      }
    }
  }

  /** Returns clients to the fastest of the owners for which {@code relay} serves any. */
  private void returnClients(String relay, List<String> fastestFirst) {
    for (String owner : fastestFirst) {
      Share share = sharesByOwner.get(owner);
      if (share != null && share.nodeId().equals(relay) && !movedNodes.contains(owner)) {
        setShare(owner, relay, share.level() - 1);
        return;
      }
    }
  }

  /** Keeps the owner's relay while that has room, and otherwise takes the fastest node that has. */
  private void relayClients(String owner, List<String> fastestFirst, long typicalNanos) {
    Share share = sharesByOwner.getOrDefault(owner, new Share(owner, 0));
    int level = share.level() + 1;
    if (level > LOOKUP_LEVEL) {
      return;
    }
    if (share.level() > 0 && hasRoom(share.nodeId(), 1, typicalNanos)) {
      setShare(owner, share.nodeId(), level);
    } else {
      fastestFirst.stream()
          .filter(target -> hasRoom(target, level, typicalNanos))
          .findFirst()
          .ifPresent(target -> setShare(owner, target, level));
    }
  }

  private boolean hasRoom(String nodeId, int addedLevels, long typicalNanos) {
    return !movedNodes.contains(nodeId)
        && !sharesByOwner.containsKey(nodeId)
        && getDelayNanos(nodeId) <= typicalNanos
        && sumLevels(nodeId) + addedLevels <= MAX_LEVEL_SUM;
  }

  private void setShare(String owner, String relay, int level) {
    sharesByOwner.compute(owner, (_, _) -> level == 0 ? null : new Share(relay, level));
    movedNodes.addAll(List.of(owner, relay));
  }

  private int sumLevels(String relay) {
    return sharesByOwner.values().stream()
        .filter(share -> share.nodeId().equals(relay))
        .mapToInt(Share::level)
        .sum();
  }

  private long getDelayNanos(String nodeId) {
    return requireNonNull(delayNanos.get(nodeId));
  }
}
