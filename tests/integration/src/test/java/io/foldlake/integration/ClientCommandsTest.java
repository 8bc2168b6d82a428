package io.foldlake.integration;

import static io.foldlake.integration.ProcessCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientCommandsTest extends RunningClusterTest {
  private void assertFailure(int expectedExitCode, String expectedPrefix, String... arguments) {
    ProcessCluster.CommandResult result = cluster.tryCommand(arguments);
    assertThat(result.errorOutput()).startsWith(expectedPrefix).doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  @Test
  void createsDescribesAndDropsTable() throws IOException {
    cluster.runCommand(
        "table",
        "create",
        "lifecycle",
        "--columns",
        "id:int64, charge:decimal(12,2) not null",
        "--primary-key",
        "id",
        "--bucket-count",
        "2",
        "--option",
        "max_sorted_runs=16");
    JsonNode description = cluster.runJsonCommand("table", "describe", "lifecycle");
    assertThat(description.get("bucket_count").asInt()).isEqualTo(2);
    assertThat(description.at("/options/max_sorted_runs").asText()).isEqualTo("16");
    assertThat(description.at("/columns/1/nullable").toString()).isEqualTo("false");
    assertThat(cluster.runCommand("table", "describe", "lifecycle"))
        .containsPattern("charge +decimal128\\(12, 2\\) +false");
    assertThat(cluster.runJsonCommand("table", "list").findValuesAsText("table"))
        .contains("lifecycle");
    cluster.runCommand("table", "drop", "lifecycle");
    assertFailure(1, "TABLE_NOT_FOUND: ", "table", "describe", "lifecycle");
  }

  @Test
  void importCreatesTableWithBucketCount(@TempDir Path directory) throws IOException {
    String file = Files.writeString(directory.resolve("rows.csv"), "id\n1\n").toString();
    cluster.runCommand("import", "bucketed", file, "--primary-key", "id", "--bucket-count", "3");
    assertThat(client.openTable("bucketed").getBucketCount()).isEqualTo(3);
    assertFailure(
        1,
        "INVALID_ARGUMENT: table=bucketed has bucket_count=3",
        "import",
        "bucketed",
        file,
        "--bucket-count",
        "4");
  }

  @Test
  void printsAndFiltersEveryType() throws IOException {
    cluster.runCommand(
        "table",
        "create",
        "types",
        "--primary-key",
        "name,id",
        "--columns",
        "id:int64,name:string,flag:boolean,tiny:int8,ratio:float,weight:double,charge:decimal(30,2),content:binary,day:date,"
            + "local:timestamp,instant:timestamp[ns, tz=UTC]");
    commitRows(
        client.openTable("types"),
        List.of(
            -5,
            "@a\u001b[2J",
            true,
            -128,
            0.1f,
            Double.NaN,
            "1.50",
            new byte[] {1, 2},
            "2027-01-07",
            "2027-01-07T04:00",
            "1969-12-31T23:59:59.000000001Z"),
        Arrays.asList(6, "b", null, null, null, null, null, null, null, null, null));
    JsonNode expected =
        parseJson(
            """
            [{"id": -5, "name": "@a\\u001b[2J", "flag": true, "tiny": -128, "ratio": 0.1, "weight": "NaN", "charge": "1.50", "content": "AQI=",
              "day": "2027-01-07", "local": "2027-01-07T04:00:00", "instant": "1969-12-31T23:59:59.000000001Z"}]\
            """);
    assertThat(cluster.runJsonCommand("get", "types", "@a\u001b[2J", "-5")).isEqualTo(expected);
    assertThat(
            cluster.runJsonCommand(
                "scan",
                "types",
                "--filter",
                "charge=1.5",
                "--filter",
                "day in 2027-01-07,2027-01-08",
                "--filter",
                "local <= 2027-01-07T04:00",
                "--filter",
                "instant < 1970-01-01T00:00:00Z",
                "--filter",
                "content = AQI=",
                "--filter",
                "flag != false",
                "--filter",
                "ratio = 0.1"))
        .isEqualTo(expected);
    assertThat(
            cluster.runCommand(
                "scan", "types", "--columns", "id,name", "--filter", "tiny is_not_null"))
        .isEqualTo("id  name\n-5  @a\\x1b[2J\n");
    assertThat(
            cluster.runJsonCommand("get", "types", "@a\u001b[2J", "-5", "--min-snapshot-id", "1"))
        .isEqualTo(expected);
    assertFailure(1, "SNAPSHOT_NOT_FOUND: ", "get", "types", "b", "7", "--min-snapshot-id", "99");
    assertThat(cluster.runCommand("--format", "json", "get", "types", "b", "7")).isEqualTo("[]\n");
    assertThat(cluster.runJsonCommand("scan", "types", "--limit", "1")).hasSize(1);
  }

  @Test
  void resumesChangesFromConsumer() throws IOException {
    Table table = CounterTable.createTable(client, "consumed", Map.of());
    commitRows(table, List.of(1, 10));
    assertThat(
            cluster
                .runJsonCommand("changes", "consumed", "--consumer", "billing")
                .findValuesAsText("_kind"))
        .containsExactly("+I");
    long snapshotId = commitRows(table, List.of(1, 11)).snapshotId();
    // A snapshot that --limit cuts off is not consumed.
    assertThat(
            cluster.runJsonCommand("changes", "consumed", "--consumer", "billing", "--limit", "1"))
        .hasSize(1);
    assertThat(
            cluster
                .runJsonCommand("changes", "consumed", "--consumer", "billing")
                .findValuesAsText("value"))
        .containsExactly("10", "11");
    assertThat(cluster.runJsonCommand("consumer", "list", "consumed").at("/0/snapshot_id").asLong())
        .isGreaterThanOrEqualTo(snapshotId);
    cluster.runCommand("consumer", "set", "consumed", "billing", "0");
    cluster.runCommand("consumer", "set", "--owner", "job", "consumed", "billing");
    assertThat(table.findConsumer("billing").orElseThrow().snapshotId()).isZero();
    assertThat(cluster.runCommand("cluster", "status"))
        .containsPattern("consumed +billing +0")
        .containsPattern("n2 +up");
    cluster.runCommand("consumer", "delete", "consumed", "billing");
    assertThat(table.listConsumers()).isEmpty();
  }

  @Test
  void followsNewCommits() throws IOException {
    Table table = CounterTable.createTable(client, "followed", Map.of());
    Process process =
        cluster.prepareCommand("changes", "followed", "--follow", "--format", "jsonl").start();
    try (var lines = process.inputReader(StandardCharsets.UTF_8)) {
      for (int id = 0; id < 2; id++) {
        commitRows(table, List.of(id, 0));
        assertThat(parseJson(lines.readLine()).get("id").asInt()).isEqualTo(id);
      }
    } finally {
      process.destroy();
    }
  }

  @Test
  void compactsAndExpires() throws IOException {
    Table table =
        CounterTable.createTable(
            client, "maintained", Map.of("snapshot_retention", "0s", "changelog_retention", "0s"));
    for (int value = 0; value < 3; value++) {
      commitRows(table, List.of(1, value));
    }
    assertThat(
            cluster
                .runJsonCommand("table", "compact", "maintained")
                .get("max_sorted_run_count")
                .asInt())
        .isEqualTo(1);
    assertThat(
            cluster
                .runJsonCommand("table", "expire", "maintained")
                .get("earliest_snapshot_id")
                .asLong())
        .isGreaterThan(1);
    assertFailure(1, "SNAPSHOT_EXPIRED: ", "changes", "maintained", "--after", "0");
    assertFailure(1, "SNAPSHOT_EXPIRED: ", "get", "maintained", "1", "--snapshot-id", "1");
    assertThat(cluster.runCommand("verify", "maintained")).startsWith("Verified");
  }

  @Test
  void verifiesUnderLoadWithShortRetention() throws IOException {
    Table table =
        CounterTable.createTable(
            client, "busy", Map.of("snapshot_retention", "1s", "changelog_retention", "1s"));
    AtomicBoolean isRunning = new AtomicBoolean(true);
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              Random random = new Random(3);
              try (TableWriter writer = table.openWriter()) {
                while (isRunning.get()) {
                  try (VectorSchemaRoot changes =
                      CounterTable.generateChanges(
                          random, 200, new HashMap<>(), client.getAllocator())) {
                    writer.commitRows(changes);
                  }
                  table.expireSnapshots();
                }
              }
            },
            task -> new Thread(task).start());
    try {
      for (int run = 0; run < 3; run++) {
        assertThat(cluster.runJsonCommand("verify", "busy").get("verified").asBoolean()).isTrue();
      }
    } finally {
      isRunning.set(false);
      load.join();
    }
  }

  @Test
  void reportsBadInputWithoutStackTrace() {
    CounterTable.createTable(client, "guarded", Map.of());
    assertFailure(
        1, "INVALID_ARGUMENT: value=abc is not valid for column=id", "get", "guarded", "abc");
    assertFailure(1, "INVALID_ARGUMENT: filter=id ~ 1", "scan", "guarded", "--filter", "id ~ 1");
    assertFailure(
        1,
        "INVALID_ARGUMENT: column=id:money",
        "table",
        "create",
        "other",
        "--columns",
        "id:money",
        "--primary-key",
        "id");
    assertFailure(
        1, "INVALID_ARGUMENT: endpoint=no port", "table", "list", "--endpoint", "no port");
    assertFailure(1, "INVALID_ARGUMENT: ", "cluster", "drain", "absent");
    assertFailure(1, "SNAPSHOT_NOT_FOUND: ", "changes", "guarded", "--after", "99");
    assertFailure(2, "Missing required parameter", "scan");
    assertFailure(2, "INVALID_ARGUMENT: ", "node", "--unknown", "1");
  }
}
