package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.Table;
import io.foldlake.transfer.options.DebeziumOptions;
import io.foldlake.transfer.options.DebeziumOptions.AmbiguousNullAction;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports the events of Debezium on PostgreSQL, and compares the table with the source table. */
@Execution(ExecutionMode.SAME_THREAD)
@EnabledIfSystemProperty(named = "postgresProgramDirectory", matches = ".+")
class DebeziumPostgresTest extends DebeziumEventTest {
  /** A value of several kilobytes by its type. */
  private static final Map<String, String> TOAST_VALUES =
      Map.ofEntries(
          Map.entry("text", "repeat('a b', 1000)"),
          Map.entry("bytea", "repeat('a', 3000)::bytea"),
          Map.entry("numeric", "('0.' || repeat('3', 5000))::numeric"),
          Map.entry("varbit", "repeat('10', 12000)::varbit"),
          Map.entry("hstore", "hstore('a', repeat('b', 3000))"),
          Map.entry("jsonb", "to_jsonb(repeat('j', 3000))"),
          Map.entry("polygon", "polygon(200, circle '<(0,0),1>')"),
          Map.entry("oid[]", "array_fill(1::oid, ARRAY[900])"),
          Map.entry("date[]", "array_fill(date '2020-01-01', ARRAY[900])"),
          Map.entry("uuid[]", "array_fill(gen_random_uuid(), ARRAY[900])"),
          Map.entry("float8[]", "array_fill(1.5, ARRAY[900])"),
          Map.entry("integer_list", "array_fill(1, ARRAY[900])"));

  private PostgresServer postgres;
  private int connectorCount;

  @BeforeEach
  void startPostgres(@TempDir Path directory) throws IOException {
    postgres =
        new PostgresServer(Path.of(System.getProperty("postgresProgramDirectory")), directory);
    postgres.runScript(
        """
        CREATE EXTENSION hstore;
        CREATE DOMAIN integer_list AS integer[];
        CREATE TABLE signals (id text PRIMARY KEY, type text, data text);
        CREATE PUBLICATION dbz_publication FOR ALL TABLES;
        """);
  }

  @AfterEach
  void stopPostgres() throws IOException {
    postgres.close();
  }

  /** Returns the events of a new connector: its snapshot, and those of {@code script}. */
  private List<String> captureEvents(String script, String... properties) throws IOException {
    ProcessBuilder builder = postgres.prepareDebezium(properties);
    String name = "connector" + ++connectorCount;
    Collections.addAll(
        builder.command(), "slot.name=" + name, "signal.data.collection=public.signals");
    Process process = builder.start();
    try (BufferedReader output = process.inputReader(UTF_8)) {
      List<String> events = new ArrayList<>();
      readEventsUntil(output, "\"snapshot\":\"last\"", events);
      postgres.runScript(script);
      if (script.contains("execute-snapshot")) {
        readEventsUntil(output, "\"snapshot\":\"last\"", events);
      }
      postgres.runScript("INSERT INTO signals VALUES ('end of %s', 'log', '{}')".formatted(name));
      readEventsUntil(output, "end of " + name, events);
      return events;
    } finally {
      process.destroyForcibly();
    }
  }

  private static void readEventsUntil(BufferedReader output, String text, List<String> events)
      throws IOException {
    do {
      events.add(Objects.requireNonNull(output.readLine(), "the connector has ended"));
    } while (!events.getLast().contains(text));
  }

  private ProcessCluster.CommandResult tryImport(
      String table, String sourceTable, List<String> events) throws IOException {
    return cluster.tryCommand(
        "import",
        table,
        writeEvents(events).toString(),
        "--format=debezium-json",
        "--primary-key=id",
        "--source-table=" + sourceTable);
  }

  private void createStops(String keyOptions) throws IOException {
    postgres.runScript(
        """
        CREATE TABLE stops (id int PRIMARY KEY %s, document text NOT NULL, revision int NOT NULL DEFAULT 5, weights float8[]);
        INSERT INTO stops SELECT id, 'text' || id / 3, 0 FROM generate_series(1, 3000) id;
        """
            .formatted(keyOptions));
  }

  private void assertEqualsStops(Table table) throws IOException {
    String rows =
        postgres.runScript(
            "SELECT format('[%s, %s, %s, null]', id, document, revision) FROM stops");
    assertRows(table, rows.lines().toList());
  }

  @Test
  void followsADeferrableKey() throws IOException {
    createStops("DEFERRABLE INITIALLY DEFERRED");
    postgres.runScript("ALTER TABLE stops REPLICA IDENTITY FULL");
    List<String> events =
        captureEvents(
            """
            UPDATE stops SET id = id + 1;
            UPDATE stops SET id = 102 - id WHERE id <= 100;
            BEGIN;
            INSERT INTO stops VALUES (500, 'duplicate', 1);
            UPDATE stops SET revision = 2 WHERE id = 500 AND revision = 0;
            DELETE FROM stops WHERE revision = 2;
            COMMIT;
            DELETE FROM stops WHERE id % 7 = 0;
            """);
    Table table = createTable("deferrable");
    runImport(table, events.subList(0, events.size() / 2), "--source-table=stops");
    for (int start : List.of(events.size() / 2, events.size() / 3, 0)) {
      runImport(table, events.subList(start, events.size()), "--source-table=stops");
      assertEqualsStops(table);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void deletesTheKeysThatTheSnapshotOfANewSlotLacks(int threadCount) throws Exception {
    createStops("");
    Table table = createTable("new_slot" + threadCount);
    runImport(table, captureEvents("DELETE FROM stops WHERE id = 1"), "--source-table=stops");
    postgres.runScript("DELETE FROM stops WHERE id % 3 = 0");
    List<String> events =
        captureEvents(
            "INSERT INTO stops VALUES (3, 'again')", "snapshot.max.threads=" + threadCount);

    long snapshotId = table.describeTable().snapshotId();
    Process killed =
        cluster
            .prepareCommand(
                "import", table.getName(), "--format=debezium-json", "--source-table=stops")
            .start();
    try (PrintStream pipe = new PrintStream(killed.getOutputStream(), true, UTF_8)) {
      events.subList(0, events.size() / 2).forEach(pipe::println);
      ProcessCluster.waitUntil(() -> table.describeTable().snapshotId() > snapshotId);
      killed.destroyForcibly().waitFor();
    }
    assertThat(table.describeTable().rowCount()).isEqualTo(2999);
    assertThat(tryImport(table.getName(), "stops", events).errorOutput())
        .contains("--missing-keys delete");
    runImport(table, events, "--source-table=stops", "--missing-keys=delete");
    assertEqualsStops(table);
  }

  @Test
  void deletesNoKeyAfterAFilteredBlockingSnapshot() throws IOException {
    createStops("");
    List<String> events =
        captureEvents(
            """
            INSERT INTO signals VALUES ('1', 'execute-snapshot', '{"type": "blocking", "data-collections": ["public.stops"],
              "additional-conditions": [{"data-collection": "public.stops", "filter": "SELECT * FROM stops WHERE id < 9"}]}');
            """);
    Table table = createTable("blocking");
    assertThat(tryImport("blocking", "stops", events).errorOutput()).contains("--missing-keys");
    runImport(table, events, "--source-table=stops", "--missing-keys=keep");
    assertEqualsStops(table);
  }

  @ParameterizedTest
  @CsvSource({"double,true", "double,false", "precise,false"})
  void refusesTheNullOrDefaultOfAnUnchangedToastValue(String decimalMode, boolean hasSchemas)
      throws IOException {
    String numericType = decimalMode.equals("double") ? "double" : "string";
    String[][] cases = {
      {"numeric", "NULL", numericType},
      {"numeric", "7", numericType},
      {"varbit", "B'101'", "binary"},
      {"bytea", "'abc'", hasSchemas ? "string" : "binary"},
      {"float8[]", "'{1}'", "string"},
      {"polygon", "'((0,0),(1,1),(1,0))'", "string"}
    };
    StringBuilder script = new StringBuilder();
    for (int index = 0; index < cases.length; index++) {
      postgres.runScript(
          """
          CREATE TABLE defaults%d (id int PRIMARY KEY, value %s DEFAULT %s);
          ALTER TABLE defaults%1$d ALTER value SET STORAGE EXTERNAL;
          INSERT INTO defaults%1$d VALUES (1, %s);
          """
              .formatted(
                  index, cases[index][0], cases[index][1], TOAST_VALUES.get(cases[index][0])));
      script.append("UPDATE defaults%d SET id = 1;".formatted(index));
    }
    List<String> events =
        captureEvents(
            script.toString(),
            "binary.handling.mode=base64",
            "decimal.handling.mode=" + decimalMode,
            "converter.schemas.enable=" + hasSchemas);
    for (int index = 0; index < cases.length; index++) {
      String table = "defaults" + index + decimalMode + hasSchemas;
      cluster.runCommand(
          "table",
          "create",
          table,
          "--primary-key=id",
          "--columns=id:int32,value:" + cases[index][2]);
      var options = new DebeziumOptions(List.of("defaults" + index), null);
      assertThatThrownBy(() -> importEvents(table, events, options), "table=%s", table)
          .hasMessageContainingAll("column=value", "REPLICA IDENTITY FULL");
    }
  }

  /** The source's value never changes, so each import must keep that of the snapshot. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "binary.handling.mode=bytes",
        "binary.handling.mode=hex decimal.handling.mode=string",
        "binary.handling.mode=base64 hstore.handling.mode=map",
        "binary.handling.mode=base64-url-safe time.precision.mode=isostring"
      })
  void keepsOrRefusesEveryUnchangedToastValue(String properties) throws IOException {
    List<String> types = List.copyOf(TOAST_VALUES.keySet());
    StringBuilder script = new StringBuilder();
    for (int index = 0; index < types.size(); index++) {
      postgres.runScript(
          """
          CREATE TABLE toast%d (id int PRIMARY KEY, revision int, value %s);
          ALTER TABLE toast%1$d ALTER value SET STORAGE EXTERNAL;
          INSERT INTO toast%1$d SELECT id, 0, value FROM generate_series(1, 2) id, (SELECT %s OFFSET 0) AS large (value);
          """
              .formatted(index, types.get(index), TOAST_VALUES.get(types.get(index))));
      script.append(
          "UPDATE toast%d SET revision = 1 WHERE id = 2; UPDATE toast%1$d SET id = 3 WHERE id = 2;"
              .formatted(index));
    }
    List<String> events = captureEvents(script.toString(), properties.split(" "));
    for (int index = 0; index < types.size(); index++) {
      String table = "toast" + index + "_" + connectorCount;
      List<String> names = List.of("toast" + index);
      assertThatThrownBy(() -> importEvents(table, events, new DebeziumOptions(names, null)))
          .as(types.get(index))
          .hasMessageContainingAll("column=value", "REPLICA IDENTITY FULL");
      assertThatThrownBy(() ->
              importEvents(
                  table,
                  events,
                  new DebeziumOptions(names, null, false, false, AmbiguousNullAction.IGNORE)))
          .as(types.get(index))
          .hasMessageContaining("the event of a new key does not carry");
      try (var session = client.openTable(table).openLookupSession()) {
        Object expected = Objects.requireNonNull(session.lookUpRow(1).orElseThrow().get("value"));
        assertThat(session.lookUpRow(2).orElseThrow())
            .as(types.get(index))
            .containsEntry("value", expected);
        assertThat(session.lookUpRow(2).orElseThrow().get("revision")).hasToString("1");
      }
    }
  }
}
