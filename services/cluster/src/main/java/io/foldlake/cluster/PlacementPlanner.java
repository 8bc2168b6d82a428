package io.foldlake.cluster;

import io.foldlake.cluster.PlacementMap.Generation;
import io.foldlake.cluster.PlacementMap.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides when the placement map changes. The coordinator leader calls one instance from one task,
 * one to four times a second. Its state consists of timers, so a new leader starts a new instance.
 */
public final class PlacementPlanner {
  private static final long FIRST_QUIET_NANOS = Duration.ofMillis(400).toNanos();
  private static final long FIRST_MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long MAX_SPACING_NANOS = Duration.ofSeconds(16).toNanos();

  /** After a longer gap between calls, a node's suspicion may have been interrupted. */
  private static final long MAX_CALL_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  private final long removalDelayNanos;
  private final Map<String, Long> suspectedSinceNanos = new HashMap<>();
  private final Map<String, Long> failedSinceNanos = new HashMap<>();
  private long lastCallNanos;

  private List<Member> pendingMembers = List.of();
  private long firstPendingNanos;
  private long lastPendingNanos;

  private long generationVersion;
  private long generationNanos;
  private long spacingNanos;

  public PlacementPlanner() {
    this(Duration.ofSeconds(30));
  }

  /** Creates a planner that removes a node after it was suspected for {@code removalDelay}. */
  public PlacementPlanner(Duration removalDelay) {
    removalDelayNanos = removalDelay.toNanos();
  }

  /**
   * Returns the map that should replace {@code view.placement()}, if any. {@code statuses} is keyed
   * by node id.
   */
  public Optional<PlacementMap> planPlacement(
      ClusterView view, Map<String, StorageStatus> statuses, long nanoTime) {
    updateTimers(view, nanoTime);
    statuses.forEach((nodeId, status) -> {
      if (status.hasFailedDisk()) {
        failedSinceNanos.putIfAbsent(nodeId, nanoTime);
      } else {
        failedSinceNanos.remove(nodeId);
      }
    });
    PlacementMap map = view.placement();
    List<Member> members = selectMembers(view, statuses, nanoTime);
    if (members.size() < map.replicaCount()
        || members.equals(map.getCurrentGeneration().members())) {
      pendingMembers = List.of();
    } else if (debounceChange(members, map.generations().isEmpty(), nanoTime)) {
      List<Generation> generations =
          new ArrayList<>(List.of(new Generation(map.version() + 1, members)));
      // An older generation with the same members has the same holders, so it adds nothing.
      map.generations().stream()
          .filter(old -> !old.members().equals(members))
          .forEach(generations::add);
      return Optional.of(new PlacementMap(map.version() + 1, map.replicaCount(), generations));
    }
    return dropDrainedGenerations(view, statuses, nanoTime);
  }

  private void updateTimers(ClusterView view, long nanoTime) {
    if (nanoTime - lastCallNanos > MAX_CALL_GAP_NANOS) {
      suspectedSinceNanos.clear();
    }
    lastCallNanos = nanoTime;
    suspectedSinceNanos.keySet().retainAll(view.suspectedNodeIds());
    view.suspectedNodeIds().forEach(nodeId -> suspectedSinceNanos.putIfAbsent(nodeId, nanoTime));

    long currentVersion = view.placement().getCurrentGeneration().version();
    if (currentVersion != generationVersion) {
      // The minimum spacing doubles while generations follow each other closely.
      boolean isInSeries = spacingNanos > 0 && nanoTime - generationNanos < 2 * MAX_SPACING_NANOS;
      spacingNanos = isInSeries ? Math.min(2 * spacingNanos, MAX_SPACING_NANOS) : QUIET_NANOS;
      generationVersion = currentVersion;
      generationNanos = nanoTime;
      pendingMembers = List.of();
    }
  }

  private boolean isLost(ClusterView view, String nodeId, long nanoTime) {
    Long sinceNanos = suspectedSinceNanos.get(nodeId);
    return !isStorageNode(view, nodeId)
        || (sinceNanos != null && nanoTime - sinceNanos >= removalDelayNanos);
  }

  private static boolean isStorageNode(ClusterView view, String nodeId) {
    NodeInfo node = view.nodes().get(nodeId);
    return node != null && node.roles().contains(NodeRole.STORAGE);
  }

  private List<Member> selectMembers(
      ClusterView view, Map<String, StorageStatus> statuses, long nanoTime) {
    List<Member> currentMembers = view.placement().getCurrentGeneration().members();
    Set<String> currentIds =
        currentMembers.stream().map(Member::nodeId).collect(Collectors.toSet());
    SortedMap<String, Member> selected = new TreeMap<>();
    for (NodeInfo node : view.nodes().values()) {
      String nodeId = node.nodeId();
      Long failedNanos = failedSinceNanos.get(nodeId);
      StorageStatus status = statuses.get(nodeId);
      boolean isAvailable =
          currentIds.contains(nodeId)
              ? !isLost(view, nodeId, nanoTime)
                  && (failedNanos == null || nanoTime - failedNanos < removalDelayNanos)
              : view.isAlive(nodeId)
                  && failedNanos == null
                  && (status == null || !status.lacksClusterRecord() || currentIds.isEmpty());
      if (isAvailable && !node.isDraining() && node.roles().contains(NodeRole.STORAGE)) {
        selected.put(nodeId, new Member(nodeId, node.failureDomain()));
      }
    }

    // Members stay, live ones first, while the replica count needs their failure domain or them.
    int replicaCount = view.placement().replicaCount();
    List<Member> leavingMembers =
        currentMembers.stream()
            .filter(member -> !selected.containsKey(member.nodeId()))
            .sorted(
                Comparator.comparing((Member member) -> !isStorageNode(view, member.nodeId()))
                    .thenComparing(member -> !view.isAlive(member.nodeId())))
            .toList();
    Set<String> domains = new HashSet<>();
    selected.values().forEach(member -> domains.add(member.failureDomain()));
    Set<String> retainedDomains = new HashSet<>();
    for (Member member : leavingMembers) {
      // A node that was removed, or has no storage role, can store no copy in its failure domain.
      if (!isStorageNode(view, member.nodeId())) {
        continue;
      }
      if (domains.size() < replicaCount && domains.add(member.failureDomain())) {
        retainedDomains.add(member.failureDomain());
      }
      if (retainedDomains.contains(member.failureDomain())) {
        selected.put(member.nodeId(), member);
      }
    }
    for (Member member : leavingMembers) {
      if (selected.size() < replicaCount) {
        selected.put(member.nodeId(), member);
      }
    }
    return List.copyOf(selected.values());
  }

  /** Records {@code members} as pending and returns whether the change is due. */
  private boolean debounceChange(List<Member> members, boolean isFirstMap, long nanoTime) {
    if (pendingMembers.isEmpty()) {
      firstPendingNanos = nanoTime;
    }
    if (!members.equals(pendingMembers)) {
      pendingMembers = members;
      lastPendingNanos = nanoTime;
    }
    long quietNanos = nanoTime - lastPendingNanos;
    long delayNanos = nanoTime - firstPendingNanos;
    if (isFirstMap) {
      return quietNanos >= FIRST_QUIET_NANOS || delayNanos >= FIRST_MAX_DELAY_NANOS;
    }
    return nanoTime - generationNanos >= spacingNanos
        && (quietNanos >= QUIET_NANOS || delayNanos >= MAX_DELAY_NANOS);
  }

  /**
   * Drops the generations that precede the version under which every holder has repaired its
   * objects. A lost node is not waited for: if it returns, it offers its copies to their replicas.
   */
  private Optional<PlacementMap> dropDrainedGenerations(
      ClusterView view, Map<String, StorageStatus> statuses, long nanoTime) {
    PlacementMap map = view.placement();
    if (map.generations().size() < 2) {
      return Optional.empty();
    }
    long repairedVersion =
        map.listNodeIds().stream()
            .filter(nodeId -> !isLost(view, nodeId, nanoTime))
            .mapToLong(nodeId -> {
              StorageStatus status = statuses.get(nodeId);
              return status == null ? 0 : status.repairedPlacementVersion();
            })
            .min()
            .orElse(0);
    long oldestVersion = Math.min(repairedVersion, map.getCurrentGeneration().version());
    List<Generation> retained =
        map.generations().stream()
            .filter(generation -> generation.version() >= oldestVersion)
            .toList();
    return retained.size() == map.generations().size()
        ? Optional.empty()
        : Optional.of(new PlacementMap(map.version() + 1, map.replicaCount(), retained));
  }
}
