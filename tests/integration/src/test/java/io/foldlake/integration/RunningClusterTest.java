package io.foldlake.integration;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.CommitResult;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The fixture of tests that share three healthy nodes. Each test uses its own table. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RunningClusterTest {
  ProcessCluster cluster;
  FoldlakeClient client;

  int getNodeCount() {
    return 3;
  }

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ProcessCluster(directory);
    cluster.startNodes(getNodeCount());
    client = cluster.connectClient();
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
    if (client != null) {
      client.close();
    }
  }

  CommitResult commitRows(Table table, List<?>... rows) {
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot batch =
            ArrowValues.createBatch(table.getSchema(), List.of(rows), client.getAllocator())) {
      return writer.commitRows(batch);
    }
  }
}
