package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/billing/run.sh, and with it the connector's bundle. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(900)
class FlinkBillingExampleTest {
  @TempDir private Path directory;
  private final FlinkTestCluster cluster;

  FlinkBillingExampleTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  private Process startExample(String logName, String option) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                ProcessCluster.PROJECT_ROOT.resolve("examples/billing/run.sh").toString(),
                "--state-dir=" + directory.resolve("state"),
                option)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(logName).toFile());
    builder.environment().put("FOLDLAKE_ENDPOINT", cluster.getEndpoints());
    builder.environment().put("JAVA_TOOL_OPTIONS", "-Xmx1g -Djava.io.tmpdir=" + directory);
    return builder.start();
  }

  private void checkVerification(int expectedExitCode, String expectedOutput) throws Exception {
    Process process = startExample("verify.log", "--verify");
    try {
      int exitCode = process.waitFor();
      assertThat(Files.readString(directory.resolve("verify.log"))).contains(expectedOutput);
      assertThat(exitCode).isEqualTo(expectedExitCode);
    } finally {
      process.destroyForcibly();
    }
  }

  private static void copyDirectory(Path source, Path target) throws Exception {
    assertThat(new ProcessBuilder("cp", "-R", source + "/.", target.toString()).start().waitFor())
        .isZero();
  }

  @Test
  void verifiesAfterKillAndReportsWrongRows() throws Exception {
    cluster
        .createEnvironment("batch", Map.of())
        .executeSql(
            "CREATE TABLE shipments (shipment_id BIGINT PRIMARY KEY NOT ENFORCED, customer_id BIGINT, charge DECIMAL(12, 2))");
    cluster.commitRows(
        "shipments",
        List.of(1, 10, BigDecimal.ONE),
        List.of(2, 20, BigDecimal.TEN),
        Arrays.asList(3, null, BigDecimal.TEN));
    Process job = startExample("job.log", "--parallelism=3");
    try {
      ProcessCluster.waitUntil(() ->
          !job.isAlive()
              || cluster.client.openTable("shipments").findConsumer("billing").isPresent());
      assertThat(job.isAlive()).as(Files.readString(directory.resolve("job.log"))).isTrue();
    } finally {
      job.destroyForcibly().waitFor();
    }
    cluster.commitRows("shipments", List.of(2, 10, BigDecimal.TWO), Arrays.asList(4, 30, null));

    Path stateDirectory = directory.resolve("state");
    Path outdatedCopy = directory.resolve("outdated");
    copyDirectory(stateDirectory, outdatedCopy);
    checkVerification(0, "customer_count=2 difference_count=0");
    assertThat(cluster.scanRows("customer_charges"))
        .containsExactlyInAnyOrder(
            List.of(10L, 2L, new BigDecimal("3.00")), Arrays.asList(30L, 1L, null));

    cluster.commitRows(
        "customer_charges", List.of(10, 2, new BigDecimal("3.01")), Arrays.asList(40, null, null));
    // The outdated checkpoint now has the latest file time.
    copyDirectory(outdatedCopy, stateDirectory);
    checkVerification(1, "difference_count=2 first_customer_id=10");
  }
}
