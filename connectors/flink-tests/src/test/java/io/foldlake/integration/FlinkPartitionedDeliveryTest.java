package io.foldlake.integration;

import static io.foldlake.integration.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.NodeStatistics;
import io.foldlake.client.Table;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A source on a table with several owners. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkPartitionedDeliveryTest {
  private static final int COMMIT_COUNT = 40;
  private static final int COMMIT_ROW_COUNT = 1000;
  private static final int NOTE_BYTES = 3000;

  private final FlinkTestCluster cluster;
  private final Random random = new Random(1);
  private int nextId;

  FlinkPartitionedDeliveryTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  private long commitNewRows() {
    byte[] note = new byte[NOTE_BYTES];
    return cluster.commitRows(
        "partitioned",
        IntStream.range(0, COMMIT_ROW_COUNT)
            .mapToObj(_ -> {
              random.nextBytes(note);
              return List.of(nextId++, Base64.getEncoder().encodeToString(note));
            })
            .toArray(List<?>[]::new));
  }

  private Map<String, Long> countSentChanges() {
    return cluster.client.describeNodes().stream()
        .collect(
            Collectors.toMap(
                NodeStatistics::id, node -> node.counters().get("gateway_sent_changes")));
  }

  private long sumSentChanges() {
    return countSentChanges().values().stream().mapToLong(Long::longValue).sum();
  }

  @Test
  void readsFromEveryOwnerInOrderAndStopsReadingUnderBackpressure() throws Exception {
    TableEnvironment tables =
        cluster.createEnvironment("streaming", Map.of("parallelism.default", "1"));
    tables.executeSql("CREATE TABLE partitioned (id INT PRIMARY KEY NOT ENFORCED, note STRING)");
    Table table = cluster.client.openTable("partitioned");
    commitNewRows();
    waitUntil(() ->
        cluster.commitRows("partitioned", List.of(0, "")) > 0
            && Set.copyOf(table.describeTable().bucketOwners()).size()
                == FlinkTestCluster.NODE_COUNT);
    long startId = table.describeTable().snapshotId();
    for (int index = 0; index < COMMIT_COUNT; index++) {
      commitNewRows();
    }
    int rowCount = COMMIT_COUNT * COMMIT_ROW_COUNT;
    List<String> expectedIds;
    try (StockFlightClient stock = new StockFlightClient(cluster.nodes.getEndpoint(0))) {
      String ticket =
          "{'op': 'changes', 'table': 'partitioned', 'columns': ['id'], 'after_snapshot_id': %d, 'end_snapshot_id': %d}"
              .formatted(startId, table.describeTable().snapshotId());
      expectedIds = stock.readStream(ticket).rows().stream().map(row -> "" + row.get(0)).toList();
    }
    Map<String, Long> initialCounts = countSentChanges();
    long initialSum = sumSentChanges();

    try (var changes =
        tables
            .executeSql(
                "SELECT * FROM partitioned /*+ OPTIONS('scan.mode' = 'changes', 'scan.snapshot-id' = '%d') */"
                    .formatted(startId))
            .collect()) {
      String firstId = "" + changes.next().getField(0);
      long sentSum;
      do {
        sentSum = sumSentChanges();
        Thread.sleep(1000);
      } while (sentSum != sumSentChanges());
      assertThat((sentSum - initialSum) * NOTE_BYTES).as("buffered bytes").isLessThan(64 << 20);

      Stream<String> laterIds = Stream.generate(() -> "" + changes.next().getField(0));
      assertThat(Stream.concat(Stream.of(firstId), laterIds.limit(rowCount - 1)).toList())
          .isEqualTo(expectedIds);
    }
    assertThat(countSentChanges())
        .hasSize(FlinkTestCluster.NODE_COUNT)
        .allSatisfy((nodeId, count) ->
            assertThat(count - initialCounts.get(nodeId)).isGreaterThan(rowCount / 10));
  }
}
