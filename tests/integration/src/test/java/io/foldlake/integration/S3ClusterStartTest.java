package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@EnabledIfEnvironmentVariable(named = "FOLDLAKE_OBJECT_STORE", matches = ".+")
class S3ClusterStartTest {
  @Test
  void keepsTheObjectStoreOfItsFirstStart(@TempDir Path directory) throws Exception {
    try (var cluster = new ProcessCluster(directory)) {
      cluster.startNodes(1);
      cluster.runCommand("cluster", "stop", "--data-dir", cluster.getDataDirectory());
      ProcessBuilder start =
          cluster.prepareCommand("cluster", "start", "--data-dir", cluster.getDataDirectory());
      start.environment().remove("FOLDLAKE_OBJECT_STORE");

      Process process = start.redirectErrorStream(true).start();

      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
    }
  }
}
