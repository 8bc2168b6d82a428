package io.foldlake.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.PlacementMap.Generation;
import io.foldlake.cluster.PlacementMap.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void spreadsReplicasEvenlyOverFourNodes() {
    Placement placement = createPlacement(4, 4);
    for (int index = 0; index < 4; index++) {
      assertThat(placement.computeReplicaGroupIndexes("n" + index).length).isBetween(2980, 3170);
    }
  }

  @Test
  void separatesFailureDomainsAndUsesEveryOneOfThousandNodes() {
    Placement placement = createPlacement(1000, 40);
    Set<String> usedNodeIds = new HashSet<>();
    for (PlacementGroup group : listGroups(placement)) {
      assertThat(
              Stream.concat(group.replicas().stream(), group.spares().stream())
                  .map(Member::failureDomain))
          .hasSize(5)
          .doesNotHaveDuplicates();
      usedNodeIds.addAll(group.getReplicaIds());
    }
    assertThat(usedNodeIds).hasSize(1000);
  }

  @Test
  void givesEachReplicaSpareInItsDomainWhenThereAreOnlyThree() {
    for (PlacementGroup group : listGroups(createPlacement(12, 3))) {
      assertThat(group.replicas())
          .extracting(Member::failureDomain)
          .containsExactlyInAnyOrder("h0", "h1", "h2");
      assertThat(group.spares())
          .extracting(Member::failureDomain)
          .containsExactlyInAnyOrder("h0", "h1", "h2");
    }
  }

  @Test
  void usesDistinctNodesAndAllDomainsWhenDomainsAreTooFew() {
    for (PlacementGroup group : listGroups(createPlacement(8, 2))) {
      assertThat(group.replicas())
          .extracting(Member::failureDomain)
          .hasSize(3)
          .doesNotHaveDuplicates();
      assertThat(group.getReplicaIds().stream().map(nodeId -> nodeId.charAt(1) % 2)).contains(0, 1);
    }
  }

  @Test
  void movesLittleMoreThanAddedNodesShareAndKeepsFormerHolders() {
    Placement before = createPlacement(20, 100);
    Placement after =
        new Placement(
            new PlacementMap(
                2, 3, List.of(createGeneration(2, 21, 100), createGeneration(1, 20, 100))));
    int movedCount = 0;
    for (int index = 0; index < Placement.GROUP_COUNT; index++) {
      assertThat(after.getGroup(index).holderIds()).containsAll(before.getGroup(index).holderIds());
      Set<String> addedIds = new HashSet<>(after.getGroup(index).getReplicaIds());
      addedIds.removeAll(before.getGroup(index).getReplicaIds());
      movedCount += addedIds.size();
    }
    assertThat(movedCount).isLessThan(after.computeReplicaGroupIndexes("n20").length * 3 / 2);
  }

  @Test
  void boundsEachNodesReplicasOfOneTable() {
    Placement placement = createPlacement(56, 56);
    for (String tableId : List.of("a", "b", "c", "d")) {
      Map<String, Integer> replicaCounts = new HashMap<>();
      for (int bucket = 0; bucket < 256; bucket++) {
        placement
            .getGroup(Placement.computeGroupIndex(tableId, bucket))
            .getReplicaIds()
            .forEach(nodeId -> replicaCounts.merge(nodeId, 1, Integer::sum));
      }
      assertThat(replicaCounts.values()).hasSize(56).allMatch(count -> count <= 16);
    }
  }

  /** The expected values were computed from docs/formats/stored-object.md by a separate program. */
  @Test
  void matchesDocumentedHashFunctions() {
    int groupIndex = Placement.computeGroupIndex("0123456789abcdef", 7);
    assertThat(groupIndex).isEqualTo(869);
    assertThat(Placement.computePlacementKey("0123456789abcdef", groupIndex)).isEqualTo(7);
    assertThat(createPlacement(10, 10).getGroup(groupIndex).holderIds())
        .containsExactly("n8", "n2", "n1", "n0", "n4");
    // In this group, n15 has the second highest weight but is at the load bound.
    assertThat(createPlacement(56, 56).getGroup(1012).holderIds())
        .containsExactly("n6", "n11", "n23", "n15", "n37");
  }

  private static List<PlacementGroup> listGroups(Placement placement) {
    return IntStream.range(0, Placement.GROUP_COUNT).mapToObj(placement::getGroup).toList();
  }

  private static Placement createPlacement(int nodeCount, int domainCount) {
    return new Placement(
        new PlacementMap(1, 3, List.of(createGeneration(1, nodeCount, domainCount))));
  }

  private static Generation createGeneration(long version, int nodeCount, int domainCount) {
    return new Generation(
        version,
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new Member("n" + index, "h" + (index % domainCount)))
            .toList());
  }

  @Test
  void givesNoHoldersBeforeTheFirstGeneration() {
    assertThat(new Placement(PlacementMap.createEmpty(3)).getGroup(0).holderIds()).isEmpty();
  }
}
