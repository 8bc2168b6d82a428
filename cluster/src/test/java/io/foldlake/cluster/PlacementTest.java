package io.foldlake.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.PlacementMap.Generation;
import io.foldlake.cluster.PlacementMap.Member;
import java.util.HashSet;
import java.util.List;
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
  void movesOnlyAddedNodesShareAndKeepsFormerHolders() {
    Placement before = createPlacement(20, 100);
    Placement after =
        new Placement(
            new PlacementMap(
                2, 3, List.of(createGeneration(2, 21, 100), createGeneration(1, 20, 100))));
    for (int index = 0; index < Placement.GROUP_COUNT; index++) {
      assertThat(after.getGroup(index).holderIds()).containsAll(before.getGroup(index).holderIds());
      Set<String> addedIds = new HashSet<>(after.getGroup(index).getReplicaIds());
      addedIds.removeAll(before.getGroup(index).getReplicaIds());
      assertThat(addedIds).isSubsetOf("n20");
    }
  }

  /** The expected values were computed from docs/formats/stored-object.md by a separate program. */
  @Test
  void matchesDocumentedHashFunctions() {
    int groupIndex = Placement.computeGroupIndex("0123456789abcdef", 7);
    assertThat(groupIndex).isEqualTo(873);
    assertThat(Placement.computePlacementKey("0123456789abcdef", groupIndex)).isEqualTo(7);
    assertThat(createPlacement(10, 10).getGroup(groupIndex).holderIds())
        .containsExactly("n8", "n1", "n0", "n2", "n5");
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
}
