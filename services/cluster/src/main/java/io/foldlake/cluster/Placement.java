package io.foldlake.cluster;

import io.foldlake.cluster.PlacementMap.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The placement groups of one map, computed on first use. Thread-safe.
 *
 * <p>The group count and the hash functions decide where stored objects are looked for, so they are
 * part of the stored format.
 */
public final class Placement {
  public static final int GROUP_COUNT = 4096;

  private final PlacementMap map;
  private final RendezvousRanking currentRanking;
  private final List<RendezvousRanking> formerRankings;
  private final Map<String, String> sharedDomainsByNodeId;
  private final AtomicReferenceArray<@Nullable PlacementGroup> groups =
      new AtomicReferenceArray<>(GROUP_COUNT);

  public Placement(PlacementMap map) {
    this.map = map;
    List<Member> members = map.getCurrentGeneration().members();
    long domainCount = members.stream().map(Member::failureDomain).distinct().count();
    sharedDomainsByNodeId =
        domainCount > 1 && domainCount < map.replicaCount()
            ? members.stream()
                .collect(Collectors.toUnmodifiableMap(Member::nodeId, Member::failureDomain))
            : Map.of();
    currentRanking =
        new RendezvousRanking(map.getCurrentGeneration().members(), map.replicaCount());
    formerRankings =
        map.generations().stream()
            .skip(1)
            .map(generation -> new RendezvousRanking(generation.members(), map.replicaCount()))
            .toList();
  }

  public static int computeGroupIndex(String namespace, int placementKey) {
    return Math.floorMod(RendezvousRanking.hashText(namespace) ^ placementKey, GROUP_COUNT);
  }

  /** Returns the smallest placement key of {@code namespace} that maps to a group. */
  public static int computePlacementKey(String namespace, int groupIndex) {
    return Math.floorMod(groupIndex ^ RendezvousRanking.hashText(namespace), GROUP_COUNT);
  }

  public PlacementMap getMap() {
    return map;
  }

  /** Returns the version of the current generation, which puts and repair requests carry. */
  public long getGenerationVersion() {
    return map.getCurrentGeneration().version();
  }

  /**
   * Returns each member's failure domain if there are several, but fewer than replicas, and is
   * otherwise empty. The members of a group then have their node ids as domains.
   */
  public Map<String, String> getSharedDomainsByNodeId() {
    return sharedDomainsByNodeId;
  }

  public PlacementGroup getGroup(int groupIndex) {
    PlacementGroup group = groups.get(groupIndex);
    if (group == null) {
      group = computeGroup(groupIndex);
      groups.set(groupIndex, group);
    }
    return group;
  }

  /** Computes the ids of a group's replicas in the oldest generation of the map. */
  public List<String> computeOldestReplicaIds(int groupIndex) {
    RendezvousRanking ranking =
        formerRankings.isEmpty() ? currentRanking : formerRankings.getLast();
    return ranking.rankMembers(groupIndex).stream()
        .limit(ranking.getReplicaCount())
        .map(Member::nodeId)
        .toList();
  }

  /** Computes the indexes of the groups that have {@code nodeId} as a replica. */
  public int[] computeReplicaGroupIndexes(String nodeId) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(groupIndex ->
            currentRanking.rankMembers(groupIndex).stream()
                .limit(currentRanking.getReplicaCount())
                .anyMatch(member -> member.nodeId().equals(nodeId)))
        .toArray();
  }

  private PlacementGroup computeGroup(int groupIndex) {
    List<Member> ranked = currentRanking.rankMembers(groupIndex);
    Set<String> holderIds = new LinkedHashSet<>();
    ranked.forEach(member -> holderIds.add(member.nodeId()));
    for (RendezvousRanking ranking : formerRankings) {
      ranking.rankMembers(groupIndex).forEach(member -> holderIds.add(member.nodeId()));
    }
    int replicaCount = currentRanking.getReplicaCount();
    return new PlacementGroup(
        ranked.subList(0, replicaCount),
        ranked.subList(replicaCount, ranked.size()),
        List.copyOf(holderIds));
  }
}
