package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
    cluster = new SecuredCluster(directory, 1, "1g");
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
}
