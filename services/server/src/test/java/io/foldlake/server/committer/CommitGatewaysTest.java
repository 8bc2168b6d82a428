package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitGatewaysTest {
  private static final int GROUPS_PER_SECOND = 5;

  private final CommitGateways gateways = new CommitGateways(0);
  private final List<String> nodeIds = new ArrayList<>();
  private final Map<String, Long> ownerNanos = new HashMap<>();
  private long nowNanos;

  /** A node with a higher index is faster. */
  private void addNodes(int nodeCount) {
    for (int index = 0; index < nodeCount; index++) {
      nodeIds.add("n" + index);
      setPrepareMillis("n" + index, 100 - index);
    }
  }

  private void setPrepareMillis(String nodeId, int millis) {
    ownerNanos.put(nodeId, Duration.ofMillis(millis).toNanos());
  }

  private List<String> runLoad(int seconds, int commitsPerSecond, long commitBytes) {
    long[] sizes = new long[commitsPerSecond / GROUPS_PER_SECOND];
    Arrays.fill(sizes, commitBytes);
    List<String> selected = List.of();
    for (int group = 0; group < seconds * GROUPS_PER_SECOND; group++) {
      gateways.recordGroup(sizes);
      nowNanos += Duration.ofSeconds(1).toNanos() / GROUPS_PER_SECOND;
      selected = gateways.selectGateways(nodeIds, ownerNanos, nowNanos);
    }
    return selected;
  }

  @Test
  void prefersNoneInSmallClusterWithSmallGroups() {
    addNodes(8);
    assertThat(runLoad(30, 20, 10_000)).isEmpty();
  }

  @Test
  void shrinksFromTheFastestQuarterToTwoAndReturnsWhenIdle() {
    addNodes(40);
    assertThat(runLoad(9, 1000, 10_000))
        .containsExactlyInAnyOrderElementsOf(nodeIds.subList(30, 40));
    assertThat(runLoad(1, 1000, 10_000)).containsExactly("n38", "n39");
    assertThat(runLoad(9, 0, 0)).hasSize(2);
    assertThat(runLoad(1, 0, 0)).hasSize(10);
  }

  @Test
  void growsWithCommitsAndBytesWithinTwoSeconds() {
    addNodes(40);
    runLoad(10, 100, 100);
    assertThat(runLoad(2, 10_000, 100)).hasSize(8).contains("n38", "n39");
    assertThat(runLoad(2, 500, 1_000_000)).hasSize(26);
  }

  @Test
  void namesAllGatewaysOfSmallClusterWhenWritersMustSpreadAgain() {
    addNodes(4);
    assertThat(runLoad(10, 100, 100)).hasSize(2);
    assertThat(runLoad(2, 10_000, 100)).isEqualTo(nodeIds);
  }

  @Test
  void ignoresStallsAndLoadThatOscillatesAroundThreshold() {
    addNodes(40);
    List<String> expected = runLoad(10, 1500, 10_000);
    assertThat(runLoad(3, 0, 0)).isEqualTo(expected);
    assertThat(runLoad(1, 6000, 10_000)).isEqualTo(expected);
    for (int cycle = 0; cycle < 5; cycle++) {
      assertThat(runLoad(4, 1500, 10_000)).isEqualTo(expected);
      assertThat(runLoad(4, 2000, 10_000)).isEqualTo(expected);
    }
  }

  @Test
  void replacesUnavailableGatewayImmediatelyAndOneSlowGatewayPerMinute() {
    addNodes(40);
    runLoad(10, 100, 100);
    setPrepareMillis("n39", 120);
    assertThat(runLoad(1, 100, 100)).containsExactly("n38", "n39");
    setPrepareMillis("n39", 300);
    setPrepareMillis("n38", 200);
    assertThat(runLoad(59, 100, 100)).containsExactly("n37", "n38");
    assertThat(runLoad(2, 100, 100)).containsExactly("n36", "n37");
    nodeIds.remove("n37");
    assertThat(runLoad(1, 100, 100)).containsExactly("n35", "n36");
  }
}
