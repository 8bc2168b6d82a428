package io.foldlake.integration;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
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
  private final Map<String, String> environment = new HashMap<>();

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
    builder.environment().putAll(environment);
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

  /** Returns the rights of the token {@code billing} that a page creates, by table. */
  private static Map<String, String> readDocumentedRights(String page) throws IOException {
    String text = Files.readString(ProcessCluster.PROJECT_ROOT.resolve(page));
    String command =
        text.lines()
            .filter(line -> line.contains("token create billing"))
            .findFirst()
            .orElseThrow();
    return Pattern.compile("--(read|write|admin) '?([\\w*]+)")
        .matcher(command)
        .results()
        .collect(toMap(right -> right.group(2), right -> right.group(1)));
  }

  @Test
  void runsWithDocumentedToken(@TempDir Path clusterDirectory) throws Exception {
    Map<String, String> rights = readDocumentedRights("docs/operating/deployment.md");
    try (var secured = new SecuredCluster(clusterDirectory, 1, "1g")) {
      var integer = new ArrowType.Int(64, true);
      secured.admin.createTable(
          "shipments",
          new Schema(
              List.of(
                  Field.notNullable("shipment_id", integer),
                  Field.nullable("customer_id", integer),
                  Field.nullable("charge", integer))),
          List.of("shipment_id"),
          2,
          Map.of());
      Path tokenFile = directory.resolve("billing.token");
      Files.writeString(tokenFile, secured.admin.createToken("billing", rights).token());
      environment.put("FOLDLAKE_ENDPOINT", secured.getEndpoint(0));
      environment.put("FOLDLAKE_CA_FILE", secured.credentials.getCaFile().toString());
      environment.put("FOLDLAKE_TOKEN_FILE", tokenFile.toString());

      Path occupiedPath = Files.createFile(directory.resolve("state"));
      checkVerification(2, "choose another --state-dir");
      Files.delete(occupiedPath);
      checkVerification(0, "customer_count=0 difference_count=0");
    }
    assertThat(readDocumentedRights("examples/billing/README.md")).isEqualTo(rights);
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
