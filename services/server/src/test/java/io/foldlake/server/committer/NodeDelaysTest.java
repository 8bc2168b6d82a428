package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.server.protocol.OwnerProtocol.StageTimes;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeDelaysTest {
  private final NodeDelays delays = new NodeDelays();

  /** Adds an owner that applies for 100 microseconds after its fetches from "g" and "h". */
  private void addOwner(String nodeId, long firstMicros, long secondMicros) {
    long fetchMicros = Math.max(firstMicros, secondMicros);
    delays.addOwner(
        nodeId,
        1000 * (fetchMicros + 100),
        new StageTimes(fetchMicros, 100, 0),
        Map.of("g", firstMicros, "h", secondMicros));
  }

  @Test
  void chargesSlowGatewayAndSlowOwnerOnly() {
    addOwner("a", 10, 300);
    addOwner("b", 10, 300);
    addOwner("c", 500, 500);
    assertThat(delays.getOwnerNanos())
        .isEqualTo(Map.of("a", 110_000L, "b", 110_000L, "c", 600_000L));
    assertThat(delays.computeNanosByNode())
        .containsAllEntriesOf(delays.getOwnerNanos())
        .containsEntry("g", 0L)
        .containsEntry("h", 290_000L);
  }
}
