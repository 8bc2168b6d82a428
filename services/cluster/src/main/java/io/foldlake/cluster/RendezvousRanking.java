package io.foldlake.cluster;

import static java.util.Objects.requireNonNull;

import io.foldlake.cluster.PlacementMap.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replicas and spares of each group in one generation by highest random weight, with a
 * bound on the replicas that one member holds in a block of groups. Thread-safe.
 */
final class RendezvousRanking {
  private static final int SPARE_COUNT = 2;

  /** The buckets of a table fill whole blocks, or an aligned part of one. */
  private static final int BLOCK_GROUP_COUNT = 256;

  /** The bound over the mean. A tighter one moves more groups when the members change. */
  private static final int MAX_LOAD_PERCENT = 112;

  /** Below this, a step of the bound would move a large share of all groups at once. */
  private static final int MIN_LOAD_BOUND = 8;

  private final List<Member> members;
  private final int replicaCount;
  private final long[] nodeHashes;
  private final int[] domainIndexes;
  private final int domainCount;
  private final AtomicReferenceArray<@Nullable List<List<Member>>> blocks =
      new AtomicReferenceArray<>(Placement.GROUP_COUNT / BLOCK_GROUP_COUNT);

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
    members = PlacementMap.resolveFailureDomains(generationMembers, replicaCount);
  }

  int getReplicaCount() {
    return replicaCount;
  }

  /** Returns the replicas of a group, followed by its spares. */
  List<Member> rankMembers(int groupIndex) {
    int blockIndex = groupIndex / BLOCK_GROUP_COUNT;
    List<List<Member>> block = blocks.get(blockIndex);
    if (block == null) {
      int[] loads = new int[members.size()];
      block = new ArrayList<>();
      for (int offset = 0; offset < BLOCK_GROUP_COUNT; offset++) {
        block.add(List.copyOf(rankGroup(blockIndex * BLOCK_GROUP_COUNT + offset, loads)));
      }
      blocks.set(blockIndex, block);
    }
    return block.get(groupIndex % BLOCK_GROUP_COUNT);
  }

  /** {@code loads} counts each member's replicas in the block, and is updated. */
  private List<Member> rankGroup(int groupIndex, int[] loads) {
    long groupHash = mixBits(groupIndex + 1L);
    long[] weights = new long[nodeHashes.length];
    for (int index = 0; index < weights.length; index++) {
      weights[index] = mixBits(nodeHashes[index] ^ groupHash) >>> 1;
    }
    List<Member> ranked = new ArrayList<>();
    int holderCount = Math.min(replicaCount + SPARE_COUNT, members.size());
    // Each round takes at most one member per failure domain. A later round is completed, so that
    // every replica has a substitute in its own domain when other domains are scarce.
    takeRound(weights, loads, holderCount, ranked);
    while (ranked.size() < holderCount) {
      takeRound(weights, loads, ranked.size() + domainCount, ranked);
    }
    return ranked;
  }

  /** Appends members of distinct domains until {@code ranked} has {@code maxSize} elements. */
  private void takeRound(long[] weights, int[] loads, int maxSize, List<Member> ranked) {
    int maxLoad =
        Math.max(
            MIN_LOAD_BOUND,
            Math.ceilDiv(
                BLOCK_GROUP_COUNT * replicaCount * MAX_LOAD_PERCENT,
                100 * Math.max(1, members.size())));
    boolean[] isDomainUsed = new boolean[domainCount];
    while (ranked.size() < maxSize) {
      boolean isReplica = ranked.size() < replicaCount;
      int bestIndex = isReplica ? findMember(weights, isDomainUsed, loads, maxLoad) : -1;
      if (bestIndex < 0) {
        bestIndex = findMember(weights, isDomainUsed, loads, Integer.MAX_VALUE);
      }
      if (bestIndex < 0) {
        return;
      }
      loads[bestIndex] += isReplica ? 1 : 0;
      weights[bestIndex] = -1;
      isDomainUsed[domainIndexes[bestIndex]] = true;
      ranked.add(members.get(bestIndex));
    }
  }

  /** Returns the remaining member of the highest weight with a load below the bound, or -1. */
  private int findMember(long[] weights, boolean[] isDomainUsed, int[] loads, int maxLoad) {
    int bestIndex = -1;
    long bestWeight = -1;
    for (int index = 0; index < weights.length; index++) {
      if (weights[index] > bestWeight
          && !isDomainUsed[domainIndexes[index]]
          && loads[index] < maxLoad) {
        bestIndex = index;
        bestWeight = weights[index];
      }
    }
    return bestIndex;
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
