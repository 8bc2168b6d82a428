package io.foldlake.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks which probed nodes answer at all. A late answer counts, so that overload does not look
 * like a partition. One task calls the methods.
 */
final class ReachabilityTracker {
  private static final int UNREACHABLE_ROUND_COUNT = 3;

  /** A node that has just entered the sample and has not answered yet is in neither list. */
  record Reachability(List<String> reachableNodeIds, List<String> unreachableNodeIds) {
    static final Reachability UNKNOWN = new Reachability(List.of(), List.of());
  }

  private final Set<String> probedIds = new TreeSet<>();
  private final Set<String> answeredIds = ConcurrentHashMap.newKeySet();
  private Map<String, Integer> silentRoundCounts = Map.of();
  private Reachability reachability = Reachability.UNKNOWN;

  void addProbes(Map<String, ? extends CompletableFuture<?>> probesByNodeId) {
    probesByNodeId.forEach((nodeId, probe) -> {
      probedIds.add(nodeId);
      var _ = probe.thenRun(() -> answeredIds.add(nodeId));
    });
  }

  Reachability finishRound() {
    List<String> reachableIds = new ArrayList<>();
    List<String> unreachableIds = new ArrayList<>();
    Map<String, Integer> roundCounts = new HashMap<>();
    for (String nodeId : probedIds) {
      int roundCount =
          answeredIds.remove(nodeId) ? 0 : silentRoundCounts.getOrDefault(nodeId, 0) + 1;
      roundCounts.put(nodeId, roundCount);
      if (roundCount >= UNREACHABLE_ROUND_COUNT) {
        unreachableIds.add(nodeId);
      } else if (roundCount == 0 || reachability.reachableNodeIds().contains(nodeId)) {
        reachableIds.add(nodeId);
      }
    }
    answeredIds.retainAll(probedIds);
    probedIds.clear();
    silentRoundCounts = roundCounts;
    reachability = new Reachability(reachableIds, unreachableIds);
    return reachability;
  }
}
