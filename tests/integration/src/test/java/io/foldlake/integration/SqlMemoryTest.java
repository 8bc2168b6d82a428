package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries whose reads together exceed the heap of a small node. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SqlMemoryTest {
  private ProcessCluster cluster;
  private FoldlakeClient client;
  private Connection connection;

  @BeforeAll
  void loadTable(@TempDir Path directory) throws IOException, SQLException {
    cluster = new ProcessCluster(directory);
    cluster.startNodes(1);
    String endpoint = "grpc://127.0.0.1:" + cluster.getBasePort();
    client = FoldlakeClient.connectTo(endpoint);
    connection = DriverManager.getConnection(SqlTest.formatJdbcUrl(endpoint));
    Table table = client.createTable("photos", SecuredCluster.SCHEMA, List.of("id"), 4, Map.of());
    try (TableWriter writer = table.openWriter()) {
      for (int first = 0; first < 160; first += 10) {
        List<List<?>> rows =
            IntStream.range(first, first + 10)
                .<List<?>>mapToObj(key -> List.of(key, "%010d".formatted(key).repeat(90_000)))
                .toList();
        try (VectorSchemaRoot batch =
            ArrowValues.createBatch(SecuredCluster.SCHEMA, rows, client.getAllocator())) {
          writer.commitRows(batch);
        }
      }
    }
  }

  @AfterAll
  void stopCluster() throws IOException, SQLException {
    try (ProcessCluster _ = cluster;
        FoldlakeClient _ = client) {
      connection.close();
    }
  }

  @Test
  void releasesScansThatLimitEnds() throws SQLException {
    String samples =
        IntStream.range(0, 300)
            .mapToObj(
                "(SELECT length(value) n FROM photos WHERE length(value) > %d LIMIT 1)"::formatted)
            .collect(Collectors.joining(" UNION ALL "));
    assertThat(SqlTest.runQuery(connection, samples)).hasSize(300).containsOnly("900000");
  }

  @Test
  void looksUpKeysWhoseRowsExceedTheLimitOfOneLookup() throws SQLException {
    String keys =
        IntStream.range(0, 160).mapToObj(Integer::toString).collect(Collectors.joining(","));
    assertThat(SqlTest.runQuery(connection, "SELECT id FROM photos WHERE id IN (999," + keys + ")"))
        .hasSize(160);
  }
}
