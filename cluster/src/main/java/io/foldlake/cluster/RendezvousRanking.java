package io.foldlake.cluster;

import static java.util.Objects.requireNonNull;

import io.foldlake.cluster.PlacementMap.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the replicas and spares of a group in one generation by highest random weight. */
final class RendezvousRanking {
  private static final int SPARE_COUNT = 2;

  private final List<Member> members;
  private final int replicaCount;
  private final long[] nodeHashes;
  private final int[] domainIndexes;
  private final int domainCount;

  RendezvousRanking(List<Member> generationMembers, int requestedReplicaCount) {
    replicaCount = Math.min(requestedReplicaCount, generationMembers.size());
    nodeHashes =
        generationMembers.stream().mapToLong(member -> hashText(member.nodeId())).toArray();
    Map<String, Integer> indexByDomain = new HashMap<>();
    domainIndexes = new int[nodeHashes.length];
    for (int index = 0; index < domainIndexes.length; index++) {
      indexByDomain.putIfAbsent(generationMembers.get(index).failureDomain(), indexByDomain.size());
      domainIndexes[index] =
          requireNonNull(indexByDomain.get(generationMembers.get(index).failureDomain()));
    }
    domainCount = indexByDomain.size();
    members =
        domainCount >= replicaCount
            ? generationMembers
            : generationMembers.stream()
                .map(member -> new Member(member.nodeId(), member.nodeId()))
                .toList();
  }

  int getReplicaCount() {
    return replicaCount;
  }

  /** Returns the replicas of a group, followed by its spares. */
  List<Member> rankMembers(int groupIndex) {
    long groupHash = mixBits(groupIndex + 1L);
    long[] weights = new long[nodeHashes.length];
    for (int index = 0; index < weights.length; index++) {
      weights[index] = mixBits(nodeHashes[index] ^ groupHash) >>> 1;
    }
    List<Member> ranked = new ArrayList<>();
    int holderCount = Math.min(replicaCount + SPARE_COUNT, members.size());
    // Each round takes at most one member per failure domain. A later round is completed, so that
    // every replica has a substitute in its own domain when other domains are scarce.
    takeRound(weights, holderCount, ranked);
    while (ranked.size() < holderCount) {
      takeRound(weights, ranked.size() + domainCount, ranked);
    }
    return ranked;
  }

  /** Appends members of distinct domains until {@code ranked} has {@code maxSize} elements. */
  private void takeRound(long[] weights, int maxSize, List<Member> ranked) {
    boolean[] isDomainUsed = new boolean[domainCount];
    while (ranked.size() < maxSize) {
      int bestIndex = -1;
      long bestWeight = -1;
      for (int index = 0; index < weights.length; index++) {
        if (weights[index] > bestWeight && !isDomainUsed[domainIndexes[index]]) {
          bestIndex = index;
          bestWeight = weights[index];
        }
      }
      if (bestIndex < 0) {
        return;
      }
      weights[bestIndex] = -1;
      isDomainUsed[domainIndexes[bestIndex]] = true;
      ranked.add(members.get(bestIndex));
    }
  }

  /** Returns the mixed 64-bit FNV-1a hash of the UTF-16 code units of {@code text}. */
  static long hashText(String text) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * 0x100000001b3L;
    }
    return mixBits(hash);
  }

  /** The SplitMix64 finalizer. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
