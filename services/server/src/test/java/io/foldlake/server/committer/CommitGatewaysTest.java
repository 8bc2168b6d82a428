package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitGatewaysTest {
  private static final List<String> NODES =
      IntStream.range(0, 40).mapToObj(index -> "n" + index).toList();

  @Test
  void prefersNoneInSmallCluster() {
    assertThat(CommitGateways.selectGateways(List.of(), NODES.subList(0, 8), Map.of())).isEmpty();
  }

  @Test
  void takesTheFastestQuarterAndReplacesOnlySlowOnes() {
    Map<String, Long> nanos = new HashMap<>();
    NODES.forEach(node -> nanos.put(node, 100L - NODES.indexOf(node)));
    List<String> first = CommitGateways.selectGateways(List.of(), NODES, nanos);
    assertThat(first).containsExactlyInAnyOrderElementsOf(NODES.subList(30, 40));

    nanos.put("n39", 200L);
    nanos.put("n38", 80L);
    assertThat(CommitGateways.selectGateways(first, NODES, nanos))
        .containsExactlyInAnyOrderElementsOf(NODES.subList(29, 39));
  }
}
