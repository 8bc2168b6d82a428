package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The rights of S3 requests while their table is renamed and dropped. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TableNameAccessTest {
  private SecuredCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecuredCluster(directory, 3, "1g");
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  private int fetchStatus(String path, String token) throws IOException, InterruptedException {
    return cluster.fetchPath(path, "Authorization", "Bearer " + token).statusCode();
  }

  @Test
  void checksCurrentNameAndRefusesDroppedTable() throws Exception {
    Table table = cluster.createTable("staging", List.of(List.of(1, "a")));
    String token = cluster.createToken("staging", "read");
    String path = "/foldlake/" + table.getTableId() + "/1/data-manifest.avro";
    assertThat(fetchStatus(path, token)).isEqualTo(200);
    Table renamed = table.renameTable("payroll");
    assertThat(fetchStatus(path, token)).isEqualTo(403);
    assertThat(fetchStatus(path, cluster.adminToken)).isEqualTo(200);
    renamed.dropTable();
    assertThat(fetchStatus(path, token)).isEqualTo(404);
    assertThat(fetchStatus(path, cluster.adminToken)).isEqualTo(404);
  }

  @Test
  void servesObjectsDuringRenames() throws Exception {
    Table table = cluster.createTable("orders", List.of(List.of(0, "a")));
    int snapshotCount = 100;
    for (int key = 1; key < snapshotCount; key++) {
      cluster.commitRows(table, List.of(List.of(key, "a")));
    }
    var isFinished = new AtomicBoolean();
    CompletableFuture<?> renames =
        CompletableFuture.runAsync(() -> {
          Table renamed = table;
          for (int index = 0; !isFinished.get(); index++) {
            renamed = renamed.renameTable("orders_" + index);
          }
        });
    try {
      for (int snapshotId = 1; snapshotId <= snapshotCount; snapshotId++) {
        String path =
            "/foldlake/%s/%d/manifest-list.avro".formatted(table.getTableId(), snapshotId);
        assertThat(fetchStatus(path, cluster.adminToken)).as(path).isEqualTo(200);
      }
    } finally {
      isFinished.set(true);
      renames.join();
    }
  }
}
