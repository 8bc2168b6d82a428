package io.foldlake.integration;

import static io.foldlake.integration.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.ClusterDiagnosis;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP endpoints and {@code cluster status}. The last test stops nodes. */
@Execution(ExecutionMode.SAME_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringTest extends RunningClusterTest {
  private final HttpClient http = HttpClient.newHttpClient();

  private HttpResponse<String> sendRequest(int nodeIndex, String method, String path) {
    int port = cluster.getBasePort() + 10 * nodeIndex + 3;
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  private int getStatusCode(String path) {
    return sendRequest(0, "GET", path).statusCode();
  }

  private JsonNode fetchJson(int nodeIndex, String path) {
    try {
      return ProcessCluster.parseJson(sendRequest(nodeIndex, "GET", path).body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the first output of {@code cluster status} that contains {@code expectedText}. */
  private String waitForStatus(String expectedText, String format) throws InterruptedException {
    var result = new AtomicReference<ProcessCluster.CommandResult>();
    waitUntil(() -> {
      result.set(cluster.tryCommand("cluster", "status", "--format", format));
      return result.get().output().contains(expectedText);
    });
    assertThat(result.get().exitCode()).isZero();
    return result.get().output();
  }

  private double sumMetric(String name) {
    return IntStream.range(0, 3)
        .boxed()
        .flatMap(nodeIndex -> sendRequest(nodeIndex, "GET", "/metrics").body().lines())
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  @Test
  void metricsAndPlotsCountCommitsAndLookups() throws InterruptedException {
    Table table = CounterTable.createTable(client, "measured", Map.of());
    try (LookupSession session = table.openLookupSession()) {
      assertThat(session.lookUpRow(1)).isEmpty();
    }
    waitUntil(() -> sumMetric("foldlake_lookup_duration_seconds_count") >= 1);

    // Node 2 has the series from the collector, node 0.
    waitUntil(() -> {
      commitRows(table, List.of(1, 10), List.of(2, 20));
      return fetchJson(2, "/console/api/cluster").findValues("committed_row_rate").stream()
          .anyMatch(rate -> rate.asDouble() > 0);
    });
    assertThat(sumMetric("foldlake_committed_rows_total")).isGreaterThanOrEqualTo(2);
    assertThat(sumMetric("foldlake_commit_duration_seconds_sum")).isPositive();
    assertThat(sumMetric("foldlake_cpu_seconds_total")).isPositive();
    for (String metric :
        List.of(
            "class_cpu_seconds_total{class=\"commit\"}",
            "class_cpu_seconds_total{class=\"transport\"}",
            "class_cpu_seconds_total{class=\"flight\"}",
            "class_cpu_seconds_total{class=\"gc\"}",
            "class_cpu_seconds_total{class=\"compiler\"}",
            "class_gateway_received_bytes_total{class=\"commit\"}",
            "class_gateway_sent_bytes_total{class=\"interactive\"}",
            "class_disk_written_bytes_total{class=\"commit\",directory=\"storage\"}",
            "round_stage_seconds_total{stage=\"store\"}")) {
      assertThat(sumMetric("foldlake_" + metric)).as(metric).isPositive();
    }
    assertThat(
            fetchJson(2, "/console/api/table?name=measured")
                .at("/rounds/micros_by_stage/store")
                .asLong())
        .isPositive();
  }

  @Test
  void namesAreEscapedInMetricsAndQueries() throws InterruptedException {
    String name = "a\"} 1&b=+%2e<é>";
    Table table = CounterTable.createTable(client, name, Map.of());
    table.setConsumer("c\\n", 0);
    long snapshotId = commitRows(table, List.of(1, 10)).snapshotId();

    waitUntil(() ->
        sendRequest(1, "GET", "/metrics/cluster")
            .body()
            .contains(
                "foldlake_consumer_expires_in_seconds{consumer=\"c\\\\n\",table=\"a\\\"} 1&b=+%2e<é>\"} 604"));
    JsonNode detail = fetchJson(1, "/console/api/table?name=" + URLEncoder.encode(name, UTF_8));
    assertThat(detail.get("name").asText()).isEqualTo(name);
    assertThat(detail.get("sorted_run_counts")).hasSize(8);
    assertThat(detail.findValuesAsText("id")).contains("" + snapshotId);
  }

  @Test
  void servesOnlyReadsOfKnownPaths() {
    assertThat(sendRequest(0, "GET", "/").headers().firstValue("Location")).hasValue("console/");
    assertThat(sendRequest(0, "HEAD", "/health").statusCode()).isEqualTo(200);
    assertThat(sendRequest(0, "POST", "/console/api/cluster").statusCode()).isEqualTo(405);
    assertThat(getStatusCode("/console/api/table")).isEqualTo(400);
    assertThat(getStatusCode("/console/api/table?name=missing")).isEqualTo(404);
    assertThat(getStatusCode("/console/%2e%2e/Metrics.class")).isEqualTo(404);
    assertThat(getStatusCode("/console/missing.js")).isEqualTo(404);
  }

  @Test
  void statusReportsAConsumerWhenItsTimeHasRunOut() throws Exception {
    Table table =
        CounterTable.createTable(
            client,
            "expiring",
            Map.of(
                "snapshot_retention", "0s", "changelog_retention", "0s", "consumer_max_lag", "0s"));
    table.setConsumer("billing", 0);
    commitRows(table, List.of(1, 10));
    commitRows(table, List.of(2, 20));
    waitUntil(() -> table.findConsumer("billing").orElseThrow().isExpired());

    assertThat(waitForStatus("consumer_expired", "text"))
        .containsPattern("expiring +billing +0 .* expired")
        .contains("CRITICAL consumer_expired", "    foldlake consumer delete expiring billing");
    String json = waitForStatus("consumer_expired", "json");
    assertThat(ProcessCluster.parseJson(json).findValuesAsText("code"))
        .contains("consumer_expired");
  }

  @Test
  void statusDividesATableByWhatHoldsItsBytes() throws Exception {
    Table table =
        CounterTable.createTable(
            client, "held", Map.of("snapshot_retention", "0s", "changelog_retention", "0s"));
    table.setConsumer("audit", 0);
    table.setConsumer("billing", 0);
    commitRows(table, List.of(1, 10));
    table.createTag("first", 1);
    commitRows(table, List.of(1, 20));
    table.setConsumer("audit", 2);
    table.compactTable();

    waitUntil(() -> findTableDisk("held").filter(disk -> disk.heldBy() != null).isPresent());
    ClusterDiagnosis.TableDisk disk = findTableDisk("held").orElseThrow();
    assertThat(disk.heldBy()).isEqualTo("billing");
    assertThat(List.of(disk.liveBytes(), disk.snapshotBytes(), disk.heldChangelogBytes()))
        .allMatch(sizeBytes -> sizeBytes > 0);
    assertThat(waitForStatus("held_by", "text"))
        .containsPattern("row_files +spill +free +full_in")
        .containsPattern("held .*B +billing");

    table.deleteConsumer("billing");
    table.deleteConsumer("audit");
    waitUntil(
        () -> findTableDisk("held").filter(each -> each.heldChangelogBytes() == 0).isPresent());
    table.dropTable();
  }

  private Optional<ClusterDiagnosis.TableDisk> findTableDisk(String tableName) {
    return client.diagnoseCluster().disk().tables().stream()
        .filter(disk -> disk.table().equals(tableName))
        .findFirst();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusReportsAFileThatEveryReplicaHasLost(boolean isDamaged) throws Exception {
    Table table = CounterTable.createTable(client, "damaged", Map.of());
    // Only a large object has a file of its own to delete.
    List<List<Object>> changes =
        new Random(1)
            .longs(isDamaged ? 1 : 50_000)
            .mapToObj(id -> List.<Object>of(id, id, "U"))
            .toList();
    try (var writer = table.openWriter();
        var rows = CounterTable.createChanges(changes, client)) {
      writer.commitRows(rows);
    }
    // The rows of a small commit have no data file before their first merge.
    table.compactTable();
    assertThat(client.diagnoseCluster().hasProblem("files_missing")).isFalse();
    waitUntil(() -> findDataFiles(table).size() == 3);
    List<StoredCopy> copies = findDataFiles(table);
    byte[] content = copies.getFirst().readBytes();
    for (StoredCopy copy : copies) {
      if (isDamaged) {
        copy.writeBytes(new byte[content.length]);
      } else {
        assertThat(copy.offset()).isZero();
        Files.delete(copy.file());
      }
    }
    // The read finds the damage before the scrubber does.
    cluster.tryCommand("verify", "damaged");

    assertThat(waitForStatus("files_missing", "text"))
        .contains(
            "CRITICAL files_missing",
            "\"damaged\" that no reachable node holds intact: 1, such as");
    waitUntil(() ->
        sendRequest(1, "GET", "/metrics/cluster")
            .body()
            .contains("{code=\"files_missing\",severity=\"critical\"} 1"));
    copies.getFirst().writeBytes(content);
    waitUntil(() -> !client.diagnoseCluster().hasProblem("files_missing"));
    table.dropTable();
  }

  @Test
  void verificationFindsAChangelogFileWithoutAnIntactCopy() throws Exception {
    Table table = CounterTable.createTable(client, "unverified", Map.of());
    try {
      commitRows(table, List.of(1, 10));
      // Only the changelog needs the file from here on.
      table.compactTable();
      waitUntil(() ->
          IntStream.range(0, 3)
              .noneMatch(index ->
                  StoredCopy.listCopies(cluster, index, table.getTableId(), ".changelog")
                      .isEmpty()));
      for (int index = 0; index < 3; index++) {
        for (StoredCopy copy :
            StoredCopy.listCopies(cluster, index, table.getTableId(), ".changelog")) {
          copy.writeBytes(new byte[copy.sizeBytes()]);
        }
      }
      assertThat(table.verifyTable(null, null).violations()).isNotEmpty();
    } finally {
      table.dropTable();
    }
  }

  private List<StoredCopy> findDataFiles(Table table) {
    return IntStream.range(0, 3)
        .boxed()
        .flatMap(index -> StoredCopy.listDataFiles(cluster, index, table.getTableId()).stream())
        .toList();
  }

  /**
   * Returns whether n2 is reported as down. Its removal is advised exactly if no file is at risk.
   */
  private boolean checkRemovalAdvice() {
    JsonNode reply = fetchJson(0, "/console/api/cluster");
    String problems = reply.required("problems").toString();
    if (!problems.contains("Node n2 is down")) {
      return false;
    }
    boolean areFilesComplete = reply.requiredAt("/cluster/file_state").asText().equals("complete");
    assertThat(problems.contains("foldlake cluster remove n2"))
        .as("%s", reply)
        .isEqualTo(areFilesComplete);
    assertThat(problems.contains("Remove no node")).as("%s", reply).isEqualTo(!areFilesComplete);
    return true;
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void statusAndReadinessFollowTheLossOfNodes() throws Exception {
    waitUntil(() -> getStatusCode("/ready") == 200);
    commitRows(CounterTable.createTable(client, "replicated", Map.of()), List.of(1, 10));
    cluster.sendSignal(2, "KILL");
    waitUntil(this::checkRemovalAdvice);
    waitUntil(() -> client.diagnoseCluster().hasProblem("under_replicated"));
    String firstStatus = waitForStatus("Node n2 is down", "text");
    assertThat(firstStatus).contains("quorum_at_risk", "Restart the process");
    assertThat(firstStatus.contains("foldlake cluster remove n2"))
        .as("status=%s either advises the removal or forbids it", firstStatus)
        .isNotEqualTo(firstStatus.contains("Remove no node"));
    assertThat(waitForStatus("foldlake cluster remove n2", "text"))
        .contains("Node n2 is down", "quorum_at_risk");

    cluster.sendSignal(1, "KILL");
    waitUntil(() -> getStatusCode("/ready") == 503);
    assertThat(getStatusCode("/health")).isEqualTo(200);
    ProcessCluster.CommandResult status = cluster.tryCommand("cluster", "status");
    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.output()).contains("CRITICAL no_quorum", "n1, n2.");
    waitUntil(() ->
        sendRequest(0, "GET", "/metrics/cluster")
            .body()
            .contains("foldlake_problems{code=\"no_quorum\",severity=\"critical\"} 1"));
  }
}
