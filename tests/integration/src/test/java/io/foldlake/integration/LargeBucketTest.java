package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** From a million rows in a bucket, a gateway waits for an owner instead of reading the files. */
@Timeout(600)
class LargeBucketTest {
  private static final long ROW_COUNT = 1_100_000;
  private static final long COMMIT_ROW_COUNT = 100_000;

  @Test
  void answersLookupsAndTotalsAfterItsOwnerStops(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.startCluster(directory, 3);
        FoldlakeClient client = connectClient(cluster.getEndpoints())) {
      Schema schema = new Schema(List.of(Field.notNullable("id", new ArrowType.Int(64, true))));
      Table table = client.createTable("large", schema, List.of("id"), 1, Map.of());
      try (TableWriter writer = table.openWriter()) {
        for (long first = 0; first < ROW_COUNT; first += COMMIT_ROW_COUNT) {
          try (VectorSchemaRoot rows =
              ArrowValues.createBatch(
                  schema,
                  LongStream.range(first, first + COMMIT_ROW_COUNT).mapToObj(List::of).toList(),
                  client.getAllocator())) {
            writer.commitRows(rows);
          }
        }
      }
      String owner = table.describeTable().bucketOwners().getFirst();
      int ownerIndex =
          IntStream.range(0, 3)
              .filter(index -> cluster.getConfig(index).nodeId().equals(owner))
              .findFirst()
              .orElseThrow();
      try (FoldlakeClient otherClient =
              connectClient(List.of(cluster.getEndpoints().get((ownerIndex + 1) % 3)));
          LookupSession lookups = otherClient.openTable("large").openLookupSession()) {
        assertAnswers(table, lookups);
        cluster.stopNode(ownerIndex);
        assertAnswers(table, lookups);
      }
    }
  }

  private static FoldlakeClient connectClient(List<String> endpoints) {
    return FoldlakeClient.connectTo(
        ClientOptions.forEndpoints(endpoints).withDiscovery(endpoints.size() > 1));
  }

  private static void assertAnswers(Table table, LookupSession lookups) {
    assertThat(lookups.lookUpRow(ROW_COUNT - 1)).contains(Map.of("id", ROW_COUNT - 1));
    assertThat(lookups.lookUpRow(ROW_COUNT)).isEmpty();
    assertThat(table.computeTotals(ScanRequest.ALL_ROWS).sums())
        .containsEntry("id", BigDecimal.valueOf(ROW_COUNT * (ROW_COUNT - 1) / 2));
  }
}
