package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.foldlake.server.protocol.RoutingHints.Relay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelayBalancerTest {
  private static final List<String> NODES = List.of("a", "b", "c", "d", "e");

  private final RelayBalancer balancer = new RelayBalancer(0);
  private long nowNanos;
  private int readerCount = 40;

  private Map<String, Relay> runSteps(int stepCount, long... delayMillis) {
    Map<String, Long> delays = new HashMap<>();
    NODES.forEach(node -> delays.put(node, delayMillis[NODES.indexOf(node)] * 1_000_000));
    balancer.setReaderCount(readerCount);
    Map<String, Relay> relays = Map.of();
    for (int step = 0; step < stepCount; step++) {
      for (int round = 0; round < 20; round++) {
        balancer.recordRound(delays);
      }
      nowNanos += 4_000_000_000L;
      relays = balancer.updateRelays(NODES, nowNanos);
    }
    return relays;
  }

  @Test
  void movesReadersByQuartersAndThenLookups() {
    assertThat(runSteps(1, 600, 200, 200, 200, 100))
        .containsOnly(entry("a", new Relay("e", 25, false)));
    assertThat(runSteps(3, 600, 200, 200, 200, 100))
        .containsOnly(entry("a", new Relay("e", 100, false)));
    assertThat(balancer.canRelieve("a")).isTrue();
    assertThat(runSteps(3, 600, 200, 200, 200, 100))
        .containsOnly(entry("a", new Relay("e", 100, true)));
    assertThat(balancer.canRelieve("a")).isFalse();
    assertThat(balancer.canRelieve("e")).isTrue();
  }

  @Test
  void ignoresSmallDifferencesAndUniformSlowness() {
    assertThat(runSteps(5, 50, 20, 20, 20, 5)).isEmpty();
    assertThat(runSteps(5, 2400, 2000, 2000, 2000, 1500)).isEmpty();
  }

  @Test
  void keepsClientsWhileBalancedAndReturnsThemAfterwards() {
    runSteps(3, 600, 200, 200, 200, 100);
    assertThat(runSteps(5, 210, 200, 200, 200, 190))
        .containsOnly(entry("a", new Relay("e", 75, false)));
    assertThat(runSteps(1, 210, 200, 200, 200, 400))
        .containsOnly(entry("a", new Relay("e", 50, false)));
    assertThat(runSteps(2, 100, 200, 200, 200, 200)).isEmpty();
  }

  @Test
  void givesEachSlowOwnerItsOwnRelay() {
    assertThat(runSteps(8, 600, 500, 200, 150, 100).values())
        .extracting(Relay::nodeId)
        .containsExactly("e", "d");
  }

  @Test
  void hasNoRelaysWithoutReaders() {
    runSteps(2, 600, 200, 200, 200, 100);
    readerCount = 1;
    assertThat(runSteps(3, 600, 200, 200, 200, 100)).isEmpty();
    assertThat(balancer.canRelieve("a")).isFalse();
  }

  @Test
  void dropsUnavailableRelayAtOnce() {
    runSteps(2, 600, 200, 200, 200, 100);
    assertThat(balancer.updateRelays(NODES.subList(0, 4), nowNanos)).isEmpty();
  }
}
