package io.foldlake.client;

import static io.foldlake.client.ScriptedCluster.createRange;
import static io.foldlake.client.ScriptedCluster.getIds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connections that are slow, or silent while new ones work. */
class SlowLinkTest extends ScriptedClusterTest {
  private static final List<Long> IDS = createRange(0, 100_000);

  @Override
  int getGatewayCount() {
    return 1;
  }

  /** Sends each snapshot once a permit is released. */
  private Semaphore scriptSnapshots(List<Long> ids) {
    Semaphore permits = new Semaphore(0);
    cluster.script =
        exchange -> {
          long snapshotId = exchange.request.path("after_snapshot_id").asLong();
          if (exchange.attempt > 0) {
            exchange.sendRows(ids, "end_of_snapshot", ++snapshotId);
            Thread.sleep(Long.MAX_VALUE);
          }
          permits.acquire();
          exchange.sendRows(ids, "end_of_snapshot", snapshotId + 1);
          Thread.sleep(Long.MAX_VALUE);
        };
    return permits;
  }

  @Test
  void keepsACallWhoseOneMessageTakesLongerThanTheConnectionTimeout() {
    List<Long> ids = createRange(0, 130_000);
    Semaphore permits = scriptSnapshots(ids);
    try (var reader = table.openChangelogReader(ChangelogRequest.startAfter(0))) {
      cluster.gateways.get(0).proxy.throttleConnections();
      permits.release();
      assertThat(getIds(reader.readBatch().rows())).isEqualTo(ids);
    }
    assertThat(cluster.streamCount).hasValue(1);
  }

  @Test
  @Timeout(120)
  void replacesEachSilentConnectionAfterTheSameTimeout() {
    scriptSnapshots(IDS).release();
    try (var reader = table.openChangelogReader(ChangelogRequest.startAfter(0))) {
      assertThat(reader.readBatch().snapshotId()).isEqualTo(1);
      for (long snapshotId = 2; snapshotId <= 3; snapshotId++) {
        cluster.gateways.get(0).proxy.delayConnections(Duration.ofHours(1));
        // The timeout is 10 s, and its first extension would be 40 s.
        assertThat(reader.readBatch(Duration.ofSeconds(38))).isNotNull();
      }
    }
  }
}
