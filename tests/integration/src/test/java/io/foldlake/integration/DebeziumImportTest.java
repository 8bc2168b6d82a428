package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.Table;
import io.foldlake.client.TableSummary;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Imports the events of the scripts in {@code resources/debezium}, and compares the table with
 * PostgreSQL's own export. {@code events.jsonl} and {@code rows.jsonl} there are captured from
 * Debezium 3.7.1 and PostgreSQL 15.
 */
class DebeziumImportTest extends RunningClusterTest {
  private static final Path RESOURCES = Path.of("src/test/resources/debezium");
  private static final String COLUMNS =
      "id:int64,label:string,is_fragile:boolean,piece_count:int16,weight:double,charge:decimal(12,2),"
          + "rate:string,sent_on:date,cutoff:string,scanned_at:timestamp[ms],sorted_at:timestamp[us],"
          + "delivered_at:timestamp[us, tz=UTC],document:string,photo:binary,tags:string,stops:string,details:string";
  private static final String INSERT = "{\"op\":\"c\",\"after\":{\"id\":1}}";

  @Override
  int getNodeCount() {
    return 1;
  }

  private void createTable(String name, String columns) {
    cluster.runCommand("table", "create", name, "--primary-key", "id", "--columns", columns);
  }

  private ProcessBuilder prepareImport(String table, String file) {
    return cluster
        .prepareCommand(
            "import",
            table,
            file,
            "--format",
            "debezium-json",
            "--primary-key",
            "id",
            "--decimal-mode",
            "precise",
            "--timestamp-unit",
            "us,scanned_at=ms",
            "--source-table",
            "public.parcels")
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  /** Without a schema, a time of day is a plain number, so {@code cutoff} is then not compared. */
  private void assertRows(String table, Path exportedRows, boolean hasSchemas) throws IOException {
    String expectedTable = table + "_expected";
    createTable(expectedTable, COLUMNS);
    cluster.runCommand("import", expectedTable, exportedRows.toString());
    List<String> columns = new ArrayList<>();
    client.openTable(expectedTable).getSchema().getFields().stream()
        .map(field -> field.getName())
        .filter(name -> hasSchemas || !name.equals("cutoff"))
        .forEach(columns::add);
    JsonNode expected =
        cluster.runJsonCommand("scan", expectedTable, "--columns", String.join(",", columns));
    assertThat(expected).hasSize(5);
    assertThat(cluster.runJsonCommand("scan", table, "--columns", String.join(",", columns)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(client.openTable(table).describeTable().columns())
        .isEqualTo(client.openTable(expectedTable).describeTable().columns());
  }

  private boolean hasRow(String table, long id) {
    if (client.listTables().stream().map(TableSummary::table).noneMatch(table::equals)) {
      return false;
    }
    try (var session = client.openTable(table).openLookupSession()) {
      return session.lookUpRow(id).isPresent();
    }
  }

  @Test
  void createsTableFromFileAndImportsItAgain() throws Exception {
    for (int count = 0; count < 2; count++) {
      assertThat(
              prepareImport("from_file", RESOURCES.resolve("events.jsonl").toString())
                  .start()
                  .waitFor())
          .isZero();
    }
    assertRows("from_file", RESOURCES.resolve("rows.jsonl"), true);
  }

  /** Each event is a commit of its own, so unavailable values come from the table. */
  @Test
  void commitsEachEventOfSlowPipeWithoutSchemas() throws Exception {
    createTable("from_pipe", COLUMNS);
    Table table = client.openTable("from_pipe");
    Process process = prepareImport("from_pipe", "-").start();
    try (PrintStream pipe = new PrintStream(process.getOutputStream(), true, UTF_8)) {
      for (String line : Files.readAllLines(RESOURCES.resolve("events.jsonl"))) {
        JsonNode payload = ProcessCluster.parseJson(line).path("payload");
        long snapshotId = table.describeTable().snapshotId();
        pipe.println(payload.isObject() ? payload : "");
        if (payload.at("/source/table").asText().equals("parcels")) {
          ProcessCluster.waitUntil(
              () -> !process.isAlive() || table.describeTable().snapshotId() > snapshotId);
        }
      }
    }
    assertThat(process.waitFor()).isZero();
    assertRows("from_pipe", RESOURCES.resolve("rows.jsonl"), false);
  }

  private ProcessCluster.CommandResult importLines(Path directory, String table, String... lines)
      throws IOException {
    Path file = Files.write(Files.createTempFile(directory, "events", ""), List.of(lines));
    return cluster.tryCommand("import", table, file.toString(), "--format=debezium-json");
  }

  @Test
  void movesRowWhoseUpdateChangesKey(@TempDir Path directory) throws IOException {
    createTable("moved", "id:int64,note:string,amount:decimal(30,2),weight:double");
    importLines(
        directory,
        "moved",
        "{\"op\":\"c\",\"after\":{\"id\":1,\"note\":\"kept\"}}",
        "{\"op\":\"u\",\"before\":{\"id\":1},\"after\":{\"id\":2,\"note\":\"kept\","
            + "\"amount\":12345678901234567890.12,\"weight\":-0.0}}");
    assertThat(cluster.runCommand("scan", "moved", "--format", "jsonl").strip())
        .isEqualTo(
            "{\"id\":2,\"note\":\"kept\",\"amount\":\"12345678901234567890.12\",\"weight\":-0.0}");
  }

  @Test
  void namesInvalidLineAndCommittedPrefix(@TempDir Path directory) throws IOException {
    createTable("invalid", "id:int64,note:string,amount:decimal(9,0),at:timestamp[us]");
    String[][] cases = {
      {"{\"op\":\"c\",\"after\":{\"id\"", "line=2 is not one complete JSON event"},
      {"{\"id\":2}", "line=2 is not a Debezium change event"},
      {"{\"op\":\"c\",\"after\":{\"id\":2,\"new\":1}}", "line=2 has column=new"},
      {"{\"op\":\"c\",\"after\":{\"id\":2,\"amount\":\"1234\"}}", "give --decimal-mode"},
      {"{\"op\":\"c\",\"after\":{\"id\":2,\"amount\":\"BNI=\"}}", "scale=0, which makes it 1234"},
      {"{\"op\":\"c\",\"after\":{\"id\":2,\"at\":1799316000123}}", "--timestamp-unit"},
      {"{\"op\":\"t\",\"source\":{\"table\":\"other\"}}", "choose with --source-table"}
    };
    for (String[] invalid : cases) {
      ProcessCluster.CommandResult result = importLines(directory, "invalid", INSERT, invalid[0]);
      assertThat(result.errorOutput()).contains(invalid[1], "through line 1, are committed");
      assertThat(result.exitCode()).isOne();
    }
    assertThat(
            importLines(
                    directory,
                    "invalid",
                    "{\"op\":\"u\",\"after\":{\"id\":2,\"note\":\"__debezium_unavailable_value\"}}")
                .errorOutput())
        .contains("line=1 column=note is an unchanged TOAST value", "No row was committed");
    assertThat(client.openTable("invalid").describeTable().rowCount()).isOne();
  }

  /** Needs the module {@code tests/engine/debezium} built, and PostgreSQL's programs. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @EnabledIfSystemProperty(named = "postgresProgramDirectory", matches = ".+")
  void followsDebeziumOnPostgres(boolean hasSchemas, @TempDir Path directory) throws Exception {
    String table = "live_" + hasSchemas;
    if (!hasSchemas) {
      createTable(table, COLUMNS);
    }
    try (PostgresServer postgres =
        new PostgresServer(Path.of(System.getProperty("postgresProgramDirectory")), directory)) {
      postgres.runScript(Files.readString(RESOURCES.resolve("setup.sql")));
      List<Process> pipeline =
          ProcessBuilder.startPipeline(
              List.of(
                  postgres.prepareDebezium("converter.schemas.enable=" + hasSchemas),
                  prepareImport(table, "/dev/stdin")));
      try {
        ProcessCluster.waitUntil(() -> hasRow(table, 2));
        postgres.runScript(Files.readString(RESOURCES.resolve("changes.sql")));
        ProcessCluster.waitUntil(() -> hasRow(table, 8));
        pipeline.getFirst().getOutputStream().close();
        assertThat(pipeline.getLast().waitFor()).isZero();
      } finally {
        pipeline.forEach(Process::destroyForcibly);
      }
      String rows = postgres.runScript(Files.readString(RESOURCES.resolve("export.sql")));
      assertRows(table, Files.writeString(directory.resolve("rows.jsonl"), rows), hasSchemas);
    }
  }
}
