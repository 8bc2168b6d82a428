package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.DebeziumOptions;
import io.foldlake.transfer.FileFormat;
import io.foldlake.transfer.FileImport;
import io.foldlake.transfer.ImportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Interrupts and repeats imports of PostgreSQL's events. An import commits a prefix of its input
 * and stores nothing at its end, so an input that ends at an event stands for a kill after it.
 */
class DebeziumReplayTest extends RunningClusterTest {
  private static final String UNAVAILABLE = "__debezium_unavailable_value";
  private static final int KEY_COUNT = 3;

  private Path directory;

  /** A model of the source table, which emits each statement's events as one transaction. */
  private static final class Source {
    private record Row(String document, int revision, String weights) {}

    final List<String> events = new ArrayList<>();
    final Map<Integer, Row> rows = new HashMap<>();
    private int lsn;
    long timeMillis;

    void addEvent(char operation, int id, Row row) {
      events.add(
          ("{'op':'%c','source':{'connector':'postgresql','ts_ms':%d,'txId':%d,'lsn':%3$d,"
                  + "'sequence':'[\\'%d\\',\\'%3$d\\']'},"
                  + "'%s':{'id':%d,'document':'%s','revision':%d,'weights':%s}}")
              .formatted(
                  operation,
                  timeMillis + lsn,
                  lsn,
                  lsn - 5,
                  operation == 'd' ? "before" : "after",
                  id,
                  row.document(),
                  row.revision(),
                  row.weights())
              .replace('\'', '"'));
    }

    void insertRow(int id) {
      lsn += 10;
      Row row = new Row("text" + lsn, lsn, "null");
      rows.put(id, row);
      addEvent('c', id, row);
    }

    void updateRow(int id, Row oldRow, boolean changesDocument, boolean setsWeights) {
      lsn += 10;
      String document = changesDocument ? "text" + lsn : oldRow.document();
      String weights = setsWeights ? "[" + lsn + "]" : oldRow.weights();
      rows.put(id, new Row(document, lsn, weights));
      addEvent('u', id, new Row(changesDocument ? document : UNAVAILABLE, lsn, weights));
    }

    Row deleteRow(int id) {
      lsn += 10;
      addEvent('d', id, new Row("", 0, "null"));
      return Objects.requireNonNull(rows.remove(id));
    }

    void changeKey(int oldId, int newId) {
      Row row = deleteRow(oldId);
      rows.put(newId, row);
      addEvent('c', newId, new Row(UNAVAILABLE, row.revision(), row.weights()));
    }

    void truncateTable() {
      lsn += 10;
      rows.clear();
      addEvent('t', 0, new Row("", 0, "null"));
    }

    void runRandomStatement(Random random, boolean changesKeys) {
      int id = random.nextInt(KEY_COUNT);
      int newId = random.nextInt(KEY_COUNT);
      int choice = random.nextInt(10);
      Row row = rows.get(id);
      if (row == null) {
        insertRow(id);
      } else if (changesKeys && !rows.containsKey(newId)) {
        changeKey(id, newId);
      } else if (choice == 0) {
        truncateTable();
      } else if (choice < 4) {
        deleteRow(id);
      } else {
        updateRow(id, row, choice == 4, choice > 7);
      }
    }

    List<String> listRows() {
      return rows.entrySet().stream()
          .map(entry -> {
            Row row = entry.getValue();
            return List.of(entry.getKey(), row.document(), row.revision(), row.weights())
                .toString();
          })
          .toList();
    }

    List<String> listEventsFrom(int index) {
      return events.subList(index, events.size());
    }
  }

  @Override
  int getNodeCount() {
    return 1;
  }

  @BeforeAll
  void setDirectory(@TempDir Path directory) {
    this.directory = directory;
  }

  private Table createTable(String name) {
    ArrowType integer = new ArrowType.Int(32, true);
    List<Field> fields =
        List.of(
            Field.nullable("id", integer),
            Field.nullable("document", ArrowType.Utf8.INSTANCE),
            Field.nullable("revision", integer),
            Field.nullable("weights", ArrowType.Utf8.INSTANCE));
    return client.createTable(name, new Schema(fields), List.of("id"));
  }

  private Path writeEvents(List<String> events) throws IOException {
    return Files.write(Files.createTempFile(directory, "events", ""), events);
  }

  private FileImport.Result importEvents(Table table, List<String> events) throws IOException {
    var options =
        new ImportOptions(
            writeEvents(events),
            FileFormat.JSONL,
            UTF_8,
            List.of("id"),
            null,
            null,
            null,
            null,
            Map.of(),
            null,
            new DebeziumOptions(List.of(), null));
    return new FileImport(client, table.getName(), options, (_, _) -> {}).runImport();
  }

  private static void assertRows(Table table, Source source) {
    assertRows(table, source.listRows());
  }

  private static void assertRows(Table table, List<String> expectedRows) {
    List<String> rows = new ArrayList<>();
    ScanRequest request =
        ScanRequest.ALL_ROWS.withColumns(List.of("id", "document", "revision", "weights"));
    try (TableScanner scanner = table.openScanner(request)) {
      for (var batch = scanner.readBatch(); batch != null; batch = scanner.readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          rows.add(ArrowValues.readRow(batch, row).values().toString());
        }
      }
    }
    assertThat(rows).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  /** An odd seed changes keys. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7})
  void equalsTheSourceAfterInterruptedReplaysFromEveryEvent(int seed) throws IOException {
    Table table = createTable("seed" + seed);
    Random random = new Random(seed);
    Source source = new Source();
    while (source.events.size() < 30) {
      source.runRandomStatement(random, seed % 2 == 1);
    }
    for (String event : source.events) {
      importEvents(table, List.of(event));
    }
    assertRows(table, source);

    for (int start = 0; start < source.events.size(); start++) {
      int end = random.nextInt(start, source.events.size());
      try {
        importEvents(table, source.events.subList(start, end));
      } catch (FoldlakeException e) {
        // The input ends before the event that replaces an unavailable or a skipped value.
        // A replay skips events only up to the last key change.
        boolean skipsEvents =
            source.listEventsFrom(start).stream()
                .anyMatch(
                    event -> event.startsWith("{\"op\":\"c\"") && event.contains(UNAVAILABLE));
        assertThat(e)
            .hasMessageFindingMatch(
                "an unchanged TOAST value|--null-arrays" + (skipsEvents ? "|ends inside" : ""));
      }
      importEvents(
          table, source.listEventsFrom(random.nextBoolean() ? end : random.nextInt(end + 1)));
      assertRows(table, source);
      importEvents(table, source.listEventsFrom(start));
      assertRows(table, source);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void equalsTheSourceAfterRedeliveriesInOneInput(int seed) throws IOException {
    Table table = createTable("redelivered" + seed);
    Random random = new Random(seed);
    Source source = new Source();
    List<String> input = new ArrayList<>();
    while (source.events.size() < 100) {
      int start = source.events.size();
      source.runRandomStatement(random, seed % 2 == 1);
      input.addAll(
          source.listEventsFrom(random.nextInt(3) == 0 ? random.nextInt(start + 1) : start));
    }
    importEvents(table, input);
    assertRows(table, source);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 23, 37})
  void equalsTheSourceAfterSnapshotsAndRedeliveries(int seed) throws IOException {
    Table table = createTable("history" + seed);
    DebeziumHistory history = new DebeziumHistory(seed);
    List<String> input = history.generateInput();
    for (int start = 0; start < input.size(); start += 15) {
      importEvents(table, input.subList(start, input.size()));
      assertRows(table, history.listRows());
    }
  }

  private static Source createSwappedRows() {
    Source source = new Source();
    source.insertRow(1);
    source.insertRow(2);
    source.changeKey(1, 9);
    source.changeKey(2, 1);
    source.changeKey(9, 2);
    return source;
  }

  @Test
  void refusesToSkipEventsThatARestoreHasUndone() throws IOException {
    Table table = createTable("restored");
    Source source = createSwappedRows();
    long snapshotId = importEvents(table, source.events.subList(0, 2)).snapshotId();
    importEvents(table, source.listEventsFrom(2));
    String file = writeEvents(source.listEventsFrom(2)).toString();
    assertThat(
            cluster.tryCommand("import", "restored", file, "--format=debezium-json").errorOutput())
        .contains("Skipped 6 events");
    table.restoreTable(snapshotId);

    assertThatThrownBy(() -> importEvents(table, source.listEventsFrom(2)))
        .hasMessageContainingAll("line=4 column=revision", "--reapply-events");
    cluster.runCommand("import", "restored", file, "--format=debezium-json", "--reapply-events");
    assertRows(table, source);
  }

  @Test
  void refusesToSkipAnEventThatArrivesLate() {
    Table table = createTable("late");
    Source source = createSwappedRows();
    source.insertRow(3);
    source.changeKey(1, 4);
    source.events.add(source.events.remove(8));
    assertThatThrownBy(() -> importEvents(table, source.events))
        .hasMessageContainingAll("line=11", "--reapply-events");
  }

  @Test
  void appliesALateEventAfterAKeyChange() throws IOException {
    Table table = createTable("late_event");
    Source source = createSwappedRows();
    source.insertRow(3);
    source.insertRow(4);
    source.events.add(source.events.remove(8));
    importEvents(table, source.events);
    assertRows(table, source);
  }

  @Test
  void refusesToSkipALateInputBeforeAKeyChange() throws IOException {
    Table table = createTable("late_before_key_change");
    Source source = createSwappedRows();
    source.insertRow(3);
    String lateEvent = source.events.removeLast();
    source.changeKey(1, 4);
    importEvents(table, source.events);
    for (List<String> input : List.of(List.of(lateEvent), List.of(lateEvent, lateEvent))) {
      assertThatThrownBy(() -> importEvents(table, input))
          .hasMessageContainingAll("column=id differs", "--reapply-events");
    }
    String file = writeEvents(List.of(lateEvent)).toString();
    cluster.runCommand(
        "import", table.getName(), file, "--format=debezium-json", "--reapply-events");
    assertRows(table, source);
  }

  @Test
  void refusesToSkipALateTruncate() throws IOException {
    Table table = createTable("late_truncate");
    Source source = createSwappedRows();
    source.truncateTable();
    String lateEvent = source.events.removeLast();
    source.insertRow(3);
    source.changeKey(3, 4);
    importEvents(table, source.events);
    assertThatThrownBy(() -> importEvents(table, List.of(lateEvent)))
        .hasMessageContainingAll("line=1 has a truncate", "--reapply-events");
  }

  /** The redelivery starts in the same input, or in the previous one. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 8", "0, 10", "10, 0", "10, 8", "10, 9", "10, 10"})
  void completesAKeyChangeThatARedeliverySplits(int inputStart, int redeliveryStart)
      throws IOException {
    Table table = createTable("split" + inputStart + "_" + redeliveryStart);
    Source source = createSwappedRows();
    source.insertRow(3);
    source.insertRow(4);
    source.changeKey(1, 5);
    importEvents(table, source.events.subList(0, inputStart));
    List<String> input = new ArrayList<>(source.events.subList(inputStart, 11));
    input.addAll(source.listEventsFrom(redeliveryStart));
    importEvents(table, input);
    assertRows(table, source);
  }

  @Test
  void appliesALateInputAfterAKeyChange() throws IOException {
    Table table = createTable("late_input");
    Source source = createSwappedRows();
    source.insertRow(3);
    String lateEvent = source.events.removeLast();
    source.insertRow(4);
    importEvents(table, source.events);
    importEvents(table, List.of(lateEvent));
    assertRows(table, source);
  }

  @Test
  void appliesEventsOfSeveralPartitionsWithoutKeyChanges() throws IOException {
    Table table = createTable("partitions");
    Source source = new Source();
    source.insertRow(1);
    source.insertRow(2);
    importEvents(table, source.listEventsFrom(1));
    importEvents(table, source.events.subList(0, 1));
    assertRows(table, source);
  }

  @Test
  void appliesLaterEventsOfASourceWhoseLsnsStartAgain() throws IOException {
    Table table = createTable("rebuilt");
    Source source = createSwappedRows();
    importEvents(table, source.events);
    Source rebuilt = new Source();
    rebuilt.timeMillis = 1000;
    rebuilt.rows.putAll(source.rows);
    rebuilt.changeKey(1, 3);
    rebuilt.insertRow(1);
    importEvents(table, rebuilt.events);
    assertRows(table, rebuilt);
  }

  /** A restarted connector does not know the commit before its first transaction. */
  @Test
  void recognizesARepeatedTransactionWithoutItsPreviousCommit() throws IOException {
    Table table = createTable("restarted");
    Source source = createSwappedRows();
    importEvents(table, source.events);
    for (int start = 2; start < source.events.size(); start += 2) {
      Stream<String> firstTransaction =
          source.events.subList(start, start + 2).stream()
              .map(event -> event.replaceFirst("\\[[^,]+,", "[null,"));
      List<String> input =
          Stream.concat(firstTransaction, source.listEventsFrom(start + 2).stream()).toList();
      assertThat(importEvents(table, input).rowCount()).isZero();
    }
  }

  @Test
  void appliesTheTransactionAfterARepeatedSnapshot() throws IOException {
    Table table = createTable("repeated_snapshot");
    importEvents(table, listEventsAfterKeyChange());
    List<String> input =
        List.of(
            formatEvent('r', 0, 400, 9, 2, "a"),
            formatEvent('d', 0, 300, 3, 2, ""),
            formatEvent('c', 0, 310, 3, 3, "b"));
    Source source = new Source();
    source.rows.put(3, new Source.Row("b", 0, "null"));
    for (int count = 0; count < 2; count++) {
      importEvents(table, input);
      assertRows(table, source);
    }
  }

  @Test
  void acceptsAnInputThatEndsInsideARedelivery() throws IOException {
    Table table = createTable("partly_redelivered");
    Source source = createSwappedRows();
    List<String> input =
        Stream.concat(source.events.stream(), source.events.stream().limit(2)).toList();
    for (int count = 0; count < 2; count++) {
      importEvents(table, input);
      assertRows(table, source);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void equalsTheSourceWhereverARedeliveryEnds(int seed) throws IOException {
    Random random = new Random(seed);
    Source source = createSwappedRows();
    while (source.events.size() < 24) {
      source.runRandomStatement(random, source.events.size() < 16);
    }
    for (int end = 1; end < source.events.size(); end++) {
      Table table = createTable("redelivery" + seed + "_" + end);
      List<String> input = new ArrayList<>(source.events);
      input.addAll(source.events.subList(random.nextInt(end), end));
      importEvents(table, input);
      assertRows(table, source);
    }
  }

  /** All such events have one time, so only their LSNs order them. */
  private static String formatEvent(
      char operation, int previousCommitLsn, int lsn, int transactionId, int id, String document) {
    return ("{'op':'%c','source':{'connector':'postgresql','ts_ms':1,'snapshot':'%s','txId':%d,"
            + "'lsn':%d,'sequence':'[%s,\\'%4$d\\']'},'%s':{'id':%d,'document':'%s','revision':0,"
            + "'weights':null}}")
        .formatted(
            operation,
            operation != 'r' ? "false" : transactionId == 0 ? "incremental" : "true",
            transactionId,
            lsn,
            previousCommitLsn == 0 ? "null" : "\\'" + previousCommitLsn + "\\'",
            operation == 'd' ? "before" : "after",
            id,
            document)
        .replace('\'', '"');
  }

  /** Returns events that move the row "a" to key 2, followed by {@code laterEvents}. */
  private static List<String> listEventsAfterKeyChange(String... laterEvents) {
    return Stream.concat(
            Stream.of(
                formatEvent('c', 0, 100, 1, 1, "a"),
                formatEvent('d', 150, 200, 2, 1, ""),
                formatEvent('c', 150, 200, 2, 2, UNAVAILABLE)),
            Stream.of(laterEvents))
        .toList();
  }

  private static Source createSource(Map<Integer, String> documents) {
    Source source = new Source();
    documents.forEach((id, document) -> source.rows.put(id, new Source.Row(document, 0, "null")));
    return source;
  }

  /** Imports {@code events} as one input, as one input each, and again from each of them. */
  private void assertImports(String name, List<String> events, Map<Integer, String> documents)
      throws IOException {
    Source expected = createSource(documents);
    Table table = createTable(name);
    importEvents(table, events);
    assertRows(table, expected);
    table = createTable(name + "_interrupted");
    for (String event : events) {
      importEvents(table, List.of(event));
    }
    assertRows(table, expected);
    for (int start = 0; start < events.size(); start++) {
      importEvents(table, events.subList(start, events.size()));
      assertRows(table, expected);
    }
  }

  @Test
  void completesAKeyChangeThatAnIncrementalSnapshotSplits() throws IOException {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('r', 250, 300, 0, 2, "a"),
            formatEvent('d', 250, 300, 3, 2, ""),
            formatEvent('r', 250, 300, 0, 7, "b"),
            formatEvent('c', 250, 300, 3, 3, UNAVAILABLE));
    assertImports("split", events, Map.of(3, "a", 7, "b"));
  }

  @Test
  void appliesADeleteAtTheLsnOfAnIncrementalSnapshot() throws IOException {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('r', 250, 300, 0, 2, "a"), formatEvent('d', 250, 300, 3, 2, ""));
    assertImports("chunk_delete", events, Map.of());
  }

  @Test
  void appliesTransactionsWithLowerLsnsThanTheSnapshot() throws IOException {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('r', 0, 500, 9, 2, "a"),
            formatEvent('c', 0, 300, 3, 3, "b"),
            formatEvent('c', 550, 400, 4, 4, "c"));
    assertImports("concurrent", events, Map.of(2, "a", 3, "b", 4, "c"));
  }

  @Test
  void appliesATransactionThatWasOpenDuringARestart() throws IOException {
    Table table = createTable("open_transaction");
    Source source = createSwappedRows();
    importEvents(table, source.events);
    String first = formatEvent('c', 0, 12, 12, 3, "b");
    assertThatThrownBy(() -> importEvents(table, List.of(first)))
        .hasMessageContainingAll("line=1", "--reapply-events");
    source.rows.put(3, new Source.Row("b", 0, "null"));
    source.insertRow(4);
    importEvents(table, List.of(first, source.events.getLast()));
    assertRows(table, source);
  }

  @Test
  void changesAKeyToThatOfARowThatANewSnapshotLacks() throws IOException {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('r', 0, 500, 9, 3, "b"),
            formatEvent('d', 0, 600, 10, 3, ""),
            formatEvent('c', 0, 600, 10, 2, UNAVAILABLE));
    assertImports("stale", events, Map.of(2, "b"));
  }

  @Test
  void repeatsAKeyChangeOntoARowWhoseDeleteIsMissing() throws IOException {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('c', 250, 300, 3, 3, "b"),
            formatEvent('r', 0, 500, 9, 2, "a"),
            formatEvent('d', 0, 600, 10, 2, ""),
            formatEvent('c', 0, 600, 10, 3, UNAVAILABLE));
    assertImports("missing_delete", events, Map.of(3, "a"));
  }

  /** Imports {@code events} as one input, twice, and as two inputs split at each event. */
  private void assertImport(String name, List<String> events, Map<Integer, String> documents)
      throws IOException {
    assertWholeImport(name, events, documents);
    for (int split = 1; split < events.size(); split++) {
      assertSplitImport(name, events, split, documents);
    }
  }

  private void assertWholeImport(String name, List<String> events, Map<Integer, String> documents)
      throws IOException {
    Table table = createTable(name);
    for (int count = 0; count < 2; count++) {
      importEvents(table, events);
      assertRows(table, createSource(documents));
    }
  }

  /** The two imports must give the expected rows or report an ambiguous key change. */
  private void assertSplitImport(
      String name, List<String> events, int split, Map<Integer, String> documents)
      throws IOException {
    Table table = createTable(name + "_split" + split);
    try {
      importEvents(table, events.subList(0, split));
      importEvents(table, events.subList(split, events.size()));
    } catch (FoldlakeException e) {
      assertThat(e).hasMessageFindingMatch("snapshot's row|a snapshot has read");
      return;
    }
    assertRows(table, createSource(documents));
  }

  @Test
  @ExpectedToFail(
      value = "Debezium: an input that ends in a transaction of unknown order is not applied",
      withExceptions = FoldlakeException.class)
  void appliesANewDeleteOfUnknownOrderAfterANewSnapshot() throws IOException {
    Table table = createTable("new_delete_of_unknown_order");
    importEvents(
        table,
        listEventsAfterKeyChange(
            formatEvent('r', 0, 500, 9, 7, "b"), formatEvent('d', 0, 120, 3, 2, "")));
    assertRows(table, createSource(Map.of(7, "b")));
  }

  @ParameterizedTest
  @ValueSource(chars = {'c', 'd', 't'})
  void refusesToSkipAnEventOfUnknownOrderAfterANewSnapshot(char operation) {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('r', 0, 500, 9, 7, "b"), formatEvent(operation, 0, 120, 3, 2, "c"));
    assertThatThrownBy(() -> importEvents(createTable("unknown_order_" + operation), events))
        .hasMessageContainingAll("line=5", "--reapply-events");
  }

  @ParameterizedTest
  @ValueSource(chars = {'d', 't'})
  void refusesToSkipALateRemovalAfterANewSnapshot(char operation) {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('c', 350, 400, 4, 7, "b"),
            formatEvent('r', 0, 500, 9, 7, "b"),
            formatEvent(operation, 250, 300, 3, 2, ""));
    assertThatThrownBy(() -> importEvents(createTable("late_removal_" + operation), events))
        .hasMessageContainingAll("line=6", "--reapply-events");
  }

  @Test
  void returnsAReadRowFromAKeyThatWasReadWithALaterRow() throws IOException {
    List<String> events =
        List.of(
            formatEvent('r', 0, 100, 1, 1, "a"),
            formatEvent('r', 0, 100, 1, 2, "b"),
            formatEvent('r', 150, 200, 0, 1, "a"),
            formatEvent('r', 150, 200, 0, 20, "b"),
            formatEvent('d', 250, 300, 3, 1, ""),
            formatEvent('c', 250, 300, 3, 20, UNAVAILABLE),
            formatEvent('d', 250, 310, 3, 20, ""),
            formatEvent('c', 250, 310, 3, 1, UNAVAILABLE),
            formatEvent('d', 250, 320, 3, 2, ""),
            formatEvent('c', 250, 320, 3, 20, UNAVAILABLE));
    assertImport("returned_read_row", events, Map.of(1, "a", 20, "b"));
  }

  /** Returns events in which the row "a" passes through key 3, which was read with a later row. */
  private static List<String> listEventsThroughLaterRead() {
    return listEventsAfterKeyChange(
        formatEvent('r', 250, 200, 0, 3, "b"),
        formatEvent('d', 250, 300, 3, 2, ""),
        formatEvent('c', 250, 300, 3, 3, UNAVAILABLE),
        formatEvent('d', 350, 400, 4, 3, ""),
        formatEvent('c', 350, 400, 4, 4, UNAVAILABLE),
        formatEvent('c', 450, 500, 5, 3, "b"));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void reportsAMovedValueThatIsOnlyInMemoryAtTheEndOfTheInput(int end) {
    List<String> events = listEventsThroughLaterRead().subList(0, end);
    assertThatThrownBy(() -> importEvents(createTable("only_in_memory" + end), events))
        .hasMessageContainingAll("line=" + end, "key=[3]", "new snapshot");
  }

  @Test
  @ExpectedToFail(
      value = "Debezium: the value of a row at a key that was read later is only in memory",
      withExceptions = AssertionError.class)
  void movesARowThroughALaterReadAfterAnInterruption() throws IOException {
    Table table = createTable("interrupted_at_later_read");
    List<String> events = listEventsThroughLaterRead();
    try {
      importEvents(table, events.subList(0, 6));
    } catch (FoldlakeException e) {
      // A killed import has the same commits and no error.
      assertThat(e).hasMessageContaining("a snapshot has read");
    }
    importEvents(table, events.subList(6, events.size()));
    assertRows(table, createSource(Map.of(3, "b", 4, "a")));
  }

  private static String setWeights(String event, String weights) {
    return event.replace("\"weights\":null", "\"weights\":\"" + weights + "\"");
  }

  /** Returns events in which key 2 is read with {@code readWeights}, a second TOAST value. */
  private static List<String> listEventsWithTwoToastColumns(String readWeights) {
    return List.of(
        setWeights(formatEvent('c', 0, 100, 1, 1, "a"), "w"),
        setWeights(formatEvent('r', 150, 100, 0, 2, "b"), readWeights),
        formatEvent('d', 150, 200, 2, 1, ""),
        setWeights(formatEvent('c', 150, 200, 2, 2, UNAVAILABLE), UNAVAILABLE),
        setWeights(formatEvent('u', 150, 210, 2, 2, "b"), UNAVAILABLE));
  }

  @Test
  void acceptsAnUpdateOfTheOnlyToastColumnThatDiffersFromARead() throws IOException {
    Table table = createTable("equal_second_column");
    importEvents(table, listEventsWithTwoToastColumns("w"));
    Source expected = new Source();
    expected.rows.put(2, new Source.Row("b", 0, "w"));
    assertRows(table, expected);
  }

  @Test
  void reportsASecondToastColumnThatStillDiffersFromARead() {
    Table table = createTable("differing_second_column");
    assertThatThrownBy(() -> importEvents(table, listEventsWithTwoToastColumns("x")))
        .hasMessageContainingAll("line=4", "key=[2]", "new snapshot");
  }

  /** Returns events that move the row "a" from key 3 to 1, then read and insert "b" at key 3. */
  private static List<String> listEventsWithReadOfOldKey() {
    return List.of(
        formatEvent('r', 0, 100, 1, 3, "a").replace("\"true\"", "\"first\""),
        formatEvent('d', 150, 200, 2, 3, ""),
        formatEvent('c', 150, 200, 2, 1, UNAVAILABLE),
        formatEvent('r', 240, 250, 0, 3, "b"),
        formatEvent('c', 240, 300, 3, 3, "b"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsAMovedValueInAReplayAfterAReadOfTheOldKey(int start) throws IOException {
    List<String> events = listEventsWithReadOfOldKey();
    Source expected = createSource(Map.of(1, "a", 3, "b"));
    List<String> input = new ArrayList<>(events.subList(0, 4));
    Table table = createTable("old_key_read_split" + start);
    importEvents(table, input);
    importEvents(table, events.subList(start, 5));
    assertRows(table, expected);
    input.addAll(events.subList(start, 5));
    table = createTable("old_key_read_redelivered" + start);
    importEvents(table, input);
    assertRows(table, expected);
  }

  @Test
  @ExpectedToFail(
      value = "Debezium: the position does not record that its delete was applied again",
      withExceptions = AssertionError.class)
  void keepsAMovedValueInAnInterruptedReplayAfterAReadOfTheOldKey() throws IOException {
    List<String> events = listEventsWithReadOfOldKey();
    Table table = createTable("old_key_read_interrupted");
    importEvents(table, events.subList(0, 4));
    importEvents(table, events.subList(1, 2));
    importEvents(table, events.subList(2, 5));
    assertRows(table, createSource(Map.of(1, "a", 3, "b")));
  }

  /** Returns events in which both keys of a key change were read after it. */
  private static List<String> listEventsAfterTwoLaterReads() {
    return listEventsAfterKeyChange(
        formatEvent('r', 0, 500, 9, 2, "b"),
        formatEvent('r', 0, 500, 9, 3, "a"),
        formatEvent('d', 0, 600, 10, 2, ""),
        formatEvent('c', 0, 600, 10, 3, UNAVAILABLE),
        formatEvent('c', 650, 700, 11, 2, "b"));
  }

  @Test
  @ExpectedToFail(
      value = "Debezium: an import does not know the reads of an earlier one",
      withExceptions = AssertionError.class)
  void completesAKeyChangeBetweenRowsThatAnEarlierImportHasRead() throws IOException {
    for (int split : List.of(5, 6)) {
      assertSplitImport(
          "earlier_import", listEventsAfterTwoLaterReads(), split, Map.of(2, "b", 3, "a"));
    }
  }

  @Test
  void completesAKeyChangeBetweenRowsThatWereReadAfterIt() throws IOException {
    List<String> events = listEventsAfterTwoLaterReads();
    Map<Integer, String> documents = Map.of(2, "b", 3, "a");
    assertWholeImport("later_reads", events, documents);
    for (int split : List.of(1, 2, 3, 4, 7)) {
      assertSplitImport("later_reads", events, split, documents);
    }
    // Without the last insert, the read of key 2 can also precede the key change.
    Table table = createTable("undecided_later_reads");
    assertThatThrownBy(() -> importEvents(table, events.subList(0, 7)))
        .hasMessageContainingAll("line=7", "key=[3]", "new snapshot");
    assertRows(table, createSource(Map.of(3, "a")));
  }

  @Test
  void completesAKeyChangeWhoseRowWasReadAfterAnUpdate() throws IOException {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('r', 250, 200, 0, 3, "b"),
            formatEvent('d', 250, 300, 3, 2, ""),
            formatEvent('c', 250, 300, 3, 3, UNAVAILABLE),
            formatEvent('u', 350, 400, 4, 3, "b"));
    assertImport("read_after_update", events, Map.of(3, "b"));
  }

  @Test
  void movesARowThroughAKeyThatWasReadWithALaterRow() throws IOException {
    List<String> events = listEventsThroughLaterRead();
    assertImport("moved_through", events, Map.of(3, "b", 4, "a"));
    // Without the last insert, the read can show the moved row after a gap in the events.
    assertThatThrownBy(() -> importEvents(createTable("moved_after_gap"), events.subList(0, 8)))
        .hasMessageContaining("line=8 has a key change");
  }

  /** Returns events in which the row "a" leaves key 2, which was read with a later row. */
  private static List<String> listEventsAfterLaterRead(String... laterEvents) {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('r', 0, 500, 9, 2, "b"),
            formatEvent('d', 0, 600, 10, 2, ""),
            formatEvent('c', 0, 600, 10, 3, UNAVAILABLE),
            formatEvent('c', 650, 700, 11, 2, "b"));
    return Stream.concat(events.stream(), Stream.of(laterEvents)).toList();
  }

  @Test
  void reportsAMovedValueThatALaterReadHasReplaced() throws IOException {
    Table table = createTable("reported_later_read");
    assertThatThrownBy(() -> importEvents(table, listEventsAfterLaterRead()))
        .hasMessageContainingAll("line=6 has a key change", "key=[3]", "snapshot");
    importEvents(table, List.of(formatEvent('r', 750, 800, 0, 3, "a")));
    assertRows(table, createSource(Map.of(2, "b", 3, "a")));
  }

  @Test
  void acceptsAMovedValueThatAnEventReplaces() throws IOException {
    assertImport(
        "replaced_by_read",
        listEventsAfterLaterRead(formatEvent('r', 650, 700, 0, 3, "a")),
        Map.of(2, "b", 3, "a"));
    assertImport(
        "replaced_by_update",
        listEventsAfterLaterRead(formatEvent('u', 750, 800, 12, 3, "c")),
        Map.of(2, "b", 3, "c"));
    assertImport(
        "replaced_by_delete",
        listEventsAfterLaterRead(formatEvent('d', 750, 800, 12, 3, "")),
        Map.of(2, "b"));
  }

  @Test
  void acceptsAReusedKeyAfterAnEarlierRead() throws IOException {
    String read = formatEvent('r', 0, 500, 9, 2, "a");
    String delete = formatEvent('d', 0, 600, 10, 2, "");
    String insert = formatEvent('c', 0, 600, 10, 3, UNAVAILABLE);
    assertImport(
        "other_row",
        List.of(read, delete, insert, formatEvent('c', 650, 700, 11, 2, "b")),
        Map.of(2, "b", 3, "a"));
    assertImport(
        "returned_row",
        List.of(
            read,
            delete,
            insert,
            formatEvent('d', 650, 700, 11, 3, ""),
            formatEvent('c', 650, 700, 11, 2, UNAVAILABLE)),
        Map.of(2, "a"));
    // A whole snapshot after the key change would have had key 3.
    assertImport(
        "equal_row",
        List.of(
            read.replace("\"true\"", "\"first\""),
            delete,
            insert,
            formatEvent('c', 650, 700, 11, 2, "a")),
        Map.of(2, "a", 3, "a"));
  }

  @Test
  @ExpectedToFail(
      value = "Debezium: a read does not tell that it is later than a following key change",
      withExceptions = AssertionError.class)
  void movesTheValueThatALaterReadHasReplaced() throws IOException {
    Table table = createTable("later_read");
    for (String event : listEventsAfterLaterRead()) {
      importEvents(table, List.of(event));
    }
    assertRows(table, createSource(Map.of(2, "b", 3, "a")));
  }

  @Test
  void repeatsASnapshotWhoseOpenTransactionChangesAKey() throws IOException {
    List<String> events =
        List.of(
            formatEvent('r', 0, 400, 3, 1, "a").replace("\"true\"", "\"first\""),
            formatEvent('r', 0, 400, 3, 5, "e"),
            formatEvent('d', 0, 300, 4, 1, ""),
            formatEvent('c', 0, 300, 4, 2, UNAVAILABLE),
            formatEvent('c', 0, 310, 4, 1, "b"));
    assertImports("open_key_change", events, Map.of(1, "b", 2, "a", 5, "e"));
  }

  @ParameterizedTest
  @ValueSource(chars = {'c', 'u', 'd'})
  void repeatsEventsBeforeAFinalSnapshot(char lastOperation) throws IOException {
    List<String> events =
        listEventsAfterKeyChange(
            formatEvent('u', 210, 220, 3, 2, UNAVAILABLE),
            formatEvent('d', 230, 240, 4, 2, ""),
            formatEvent(lastOperation, 250, 260, 5, 5, "e"),
            formatEvent('r', 0, 400, 7, 5, "f"),
            formatEvent('r', 0, 400, 7, 6, "g"));
    assertImports("final_snapshot_" + lastOperation, events, Map.of(5, "f", 6, "g"));
  }

  /** A connector that takes a new snapshot streams from its stored offset afterwards. */
  @Test
  void skipsARedeliveryAfterANewSnapshot() throws IOException {
    Table table = createTable("redelivered_after_snapshot");
    List<String> events = listEventsAfterKeyChange();
    importEvents(table, events);
    List<String> input = new ArrayList<>();
    input.add(formatEvent('r', 0, 500, 9, 1, "b"));
    input.add(formatEvent('r', 0, 500, 9, 2, "a"));
    input.addAll(events);
    input.add(formatEvent('c', 250, 300, 3, 1, "b"));
    importEvents(table, input);
    assertRows(table, createSource(Map.of(1, "b", 2, "a")));
  }

  private static void commitPosition(Table table, String position) {
    try (var writer = table.openWriter("debezium-d41d8cd9-8f00-3204-a980-0998ecf8427e")) {
      writer.commitPosition(position.replace('\'', '"'));
    }
  }

  @Test
  void readsAPositionOfVersion1() {
    Table table = createTable("version1");
    commitPosition(
        table,
        "{'version':1,'event':{'database':'.','previousCommitLsn':55,'lsn':60,'transactionId':60,"
            + "'timeMillis':60},'kind':'UPDATE','maxTimeMillis':60,'hasMovedValues':true}");
    assertThatThrownBy(() -> importEvents(table, createSwappedRows().events))
        .hasMessageContaining("differs from the table");
    assertRows(table, new Source());
  }

  @Test
  void readsAPositionOfVersion2() {
    Table table = createTable("version2");
    commitPosition(
        table,
        "{'version':2,'event':{'database':'.','previousCommitLsn':55,'lsn':60,'transactionId':60,"
            + "'timeMillis':60},'kind':'UPDATE','maxTimeMillis':60,'hasMovedValues':true,"
            + "'hasSnapshot':false,'snapshotLsn':0,'followsSnapshot':true,"
            + "'lastSkippedEvent':{'database':'','previousCommitLsn':5,"
            + "'lsn':10,'transactionId':10,'timeMillis':10}}");
    Source source = new Source();
    source.insertRow(1);
    source.insertRow(2);
    assertThatThrownBy(() -> importEvents(table, source.events))
        .hasMessageContaining("line=1 column=id differs from the table");
    source.rows.remove(1);
    assertRows(table, source);
  }

  @Test
  void completesAKeyChangeAfterAColumnWasAdded() throws IOException {
    Table table = createTable("altered");
    Source source = createSwappedRows();
    source.events.set(3, source.events.get(3).replace("\"id\"", "\"note\":null,\"id\""));
    assertThatThrownBy(() -> importEvents(table, source.events))
        .hasMessageContaining("line=4 has column=note");
    table.alterTable(List.of(TableChange.addColumn("note", "string")));
    importEvents(table, source.listEventsFrom(3));
    assertRows(table, source);
  }
}
