package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.options.DebeziumOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interrupts, repeats and reorders imports of PostgreSQL's events. An odd seed has the full
 * identity.
 */
class DebeziumReplayTest extends DebeziumEventTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7})
  void equalsTheSourceAfterInterruptedReplaysFromEveryEvent(int seed) throws IOException {
    Table table = createTable("seed" + seed);
    Random random = new Random(seed);
    DebeziumSource source = new DebeziumSource(seed % 2 == 1);
    while (source.events.size() < 30) {
      int start = source.events.size();
      source.runRandomStatement(random);
      for (String event : source.listEventsFrom(start)) {
        importEvents(table, List.of(event));
      }
      assertRows(table, source);
    }

    for (int start = 0; start < source.events.size(); start++) {
      int end = random.nextInt(start, source.events.size());
      try {
        importEvents(table, source.events.subList(start, end));
        assertRows(table, source);
      } catch (FoldlakeException e) {
        // The input ends before the event that replaces an unavailable value, or at earlier values.
        assertThat(e)
            .hasMessageFindingMatch(
                seed % 2 == 1
                    ? "--ambiguous-nulls|ends inside"
                    : "an unchanged TOAST value|ends inside");
      }
      importEvents(
          table, source.listEventsFrom(random.nextBoolean() ? end : random.nextInt(end + 1)));
      assertRows(table, source);
      importEvents(table, source.listEventsFrom(start));
      assertRows(table, source);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 23, 37})
  void equalsTheSourceAfterRedeliveriesAtAnyEvent(int seed) throws IOException {
    Table table = createTable("redelivered" + seed);
    Random random = new Random(seed);
    DebeziumSource source = new DebeziumSource(seed % 2 == 1);
    List<String> input = new ArrayList<>();
    for (int end = 1; end < 100; ) {
      int inputStart = input.size();
      source.runRandomStatement(random);
      for (; end <= source.events.size(); end++) {
        input.addAll(
            source.events.subList(random.nextInt(4) == 0 ? random.nextInt(end) : end - 1, end));
      }
      importEvents(table, input.subList(inputStart, input.size()));
      assertRows(table, source);
    }
    table = createTable("redelivered_at_once" + seed);
    importEvents(table, input);
    assertRows(table, source);
  }

  /** Without a placeholder, the unavailable value is the null of an array. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesAKeyChangeWithAnUnavailableValue(boolean hasPlaceholder) throws IOException {
    DebeziumSource source = new DebeziumSource(false);
    source.insertRow(1, "a", hasPlaceholder ? "null" : "[1.5]");
    source.insertRows(2);
    List<String> initialRows = source.listRows();
    source.changeKeys(id -> id == 1 ? 3 : id);
    if (!hasPlaceholder) {
      source.events.replaceAll(event -> event.replace(DebeziumOptions.DEFAULT_PLACEHOLDER, "a"));
    }
    Table table = createTable("key_change_" + hasPlaceholder);
    String column = hasPlaceholder ? "column=document" : "column=weights";
    assertThatThrownBy(() -> importEvents(table, source.events))
        .hasMessageContainingAll("line=4 " + column, "REPLICA IDENTITY FULL");
    assertRows(table, initialRows);

    importEvents(table, source.events.subList(2, 3));
    for (int start : List.of(3, 2, 0)) {
      assertThatThrownBy(() -> importEvents(table, source.listEventsFrom(start)))
          .hasMessageContainingAll(column, "REPLICA IDENTITY FULL");
    }
    source.takeSnapshot();
    importEvents(table, source.listEventsFrom(4));
    assertRows(table, source);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsADeferrableKey(boolean hasEqualRows) throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    for (int id = 1; id <= 4; id++) {
      source.insertRow(id, hasEqualRows ? "a" : "a" + id, "null");
    }
    source.changeKeys(id -> id + 1);
    source.changeKeys(id -> 7 - id);
    assertImports("deferrable_" + hasEqualRows, source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mysql"})
  void appliesChangesAfterInsertOfRowThatIsAlreadyStored(String connector) throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    source.runInOneTransaction(() -> {
      source.insertRows(1, 2);
      source.updateRow(1, true, false);
      source.deleteRow(2);
    });
    source.events.replaceAll(event -> event.replace("postgresql", connector));
    Table table = createTable("already_stored_" + connector);
    importEvents(table, source.events.subList(0, 2));

    runImport(table, source.events, "--reapply-events");

    assertRows(table, source);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reappliesUpdateAndRefusesDeleteAfterKeyChangeThatIsAlreadyStored(boolean isDelete)
      throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1);
    source.runInOneTransaction(() -> {
      source.changeKeys(id -> id + 1);
      if (isDelete) {
        source.deleteRow(2);
      } else {
        source.updateRow(2, true, false);
      }
    });
    Table table = createTable("stored_key_change_" + isDelete);
    importEvents(table, source.events.subList(0, 3));

    if (isDelete) {
      assertThatThrownBy(() -> runImport(table, source.events, "--reapply-events"))
          .hasMessageContaining("DEFERRABLE");
    } else {
      runImport(table, source.events, "--reapply-events");
      assertRows(table, source);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"021", "102", "120", "201", "210"})
  void refusesAKeyChangeWithAnUnavailableValueAcrossPartitions(String eventIndexes)
      throws IOException {
    DebeziumSource source = new DebeziumSource(false);
    source.insertRow(1, "a", "[1.5]");
    Table table = createTable("halves" + eventIndexes);
    importEvents(table, source.events);
    source.changeKeys(id -> id + 1);
    source.insertRows(9);
    source.events.replaceAll(event -> event.replace(DebeziumOptions.DEFAULT_PLACEHOLDER, "a"));
    List<String> input =
        eventIndexes.chars().mapToObj(digit -> source.events.get(1 + digit - '0')).toList();
    assertThatThrownBy(() -> importEvents(table, input))
        .hasMessageContainingAll("column=weights", "REPLICA IDENTITY FULL");
  }

  @Test
  void refusesToResumeAmongManyDuplicateKeys() throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2, 3, 4, 5, 6);
    source.changeKeys(id -> 7 - id);
    Table whole = createTable("reversed");
    importEvents(whole, source.events);
    assertRows(whole, source);

    Table table = createTable("reversed_interrupted");
    importEvents(table, source.events.subList(0, 12));
    assertThatThrownBy(() -> importEvents(table, source.listEventsFrom(12)))
        .hasMessageContainingAll("line=1", "DEFERRABLE");
  }

  /**
   * The replayed insert displaces the row's own later state, and a long blank line ends the batch.
   */
  @Test
  void deletesARowWhoseInsertAndUpdateAreRepeatedInAnEarlierBatch() throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    source.insertRow(1, "a", "[1]");
    source.updateRow(1, true, false);
    source.deleteRow(1);
    source.events.replaceAll(event -> event.replace("sequence", "file").replace("txId", "row"));
    Table table = createTable("own_later_state");
    importEvents(table, source.events.subList(0, 2));
    source.events.add(2, " ".repeat(9 << 20));
    importEvents(table, source.events);
    assertRows(table, source);
  }

  /** Adding a column with a default to the source changes its rows without an event. */
  @Test
  void deletesARowWhoseBeforeImageHasChangedWithoutAnEvent() throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2);
    source.deleteRow(1);
    source.events.add(source.events.removeLast().replace("\"weights\":null", "\"weights\":[5]"));
    assertImports("added_default", source);
  }

  @Test
  void refusesToSkipALateEventBeforeADuplicateKey() throws IOException {
    Table table = createTable("late_before_key_change");
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2, 9);
    List<String> lateEvents = List.of(source.events.removeLast());
    source.changeKeys(id -> id == 9 ? id : id + 1);
    importEvents(table, source.events);
    assertThatThrownBy(() -> importEvents(table, lateEvents))
        .hasMessageContainingAll("line=1 was skipped", "--reapply-events");
    runImport(table, lateEvents, "--reapply-events");
    assertRows(table, source);
  }

  @Test
  void reappliesEventsThatARestoreHasUndone() throws IOException {
    Table table = createTable("restored");
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2);
    long snapshotId = importEvents(table, source.events).snapshotId();
    source.changeKeys(id -> id + 1);
    importEvents(table, source.listEventsFrom(2));
    assertThat(runImport(table, source.listEventsFrom(2))).contains("Skipped 3 events");
    table.restoreTable(snapshotId);

    assertThatThrownBy(() -> importEvents(table, source.listEventsFrom(2)))
        .hasMessageContainingAll("line=1", "--reapply-events");
    runImport(table, source.listEventsFrom(2), "--reapply-events");
    assertRows(table, source);
  }

  @Test
  void appliesEventsOfSeveralPartitions() throws IOException {
    DebeziumSource source = new DebeziumSource(false);
    source.insertRows(1);
    source.updateRow(1, false, true);
    source.insertRows(2);
    source.events.addFirst(source.events.removeLast());
    assertImportsLateEvents("partitions", source, 1);
  }

  @Test
  void appliesLaterEventsOfASourceWhoseLsnsStartAgain() throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2, 3);
    source.changeKeys(id -> id + 1);
    source.deleteRowWithoutEvent(3);
    source.resetLsn();
    source.takeSnapshot();
    source.insertRows(1);
    assertImports("rebuilt", source);
  }

  /** A restarted connector does not know the commit before its first transaction. */
  @Test
  void recognizesARepeatedTransactionWithoutItsPreviousCommit() throws IOException {
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2);
    source.changeKeys(id -> id == 1 ? 9 : id);
    source.changeKeys(id -> id == 2 ? 1 : id);
    source.changeKeys(id -> id == 9 ? 2 : id);
    source.updateRow(1, true, false);
    Table table = createTable("restarted");
    importEvents(table, source.events);
    for (int start = 2; start < 8; start += 2) {
      List<String> input = new ArrayList<>(source.listEventsFrom(start));
      input.subList(0, 2).replaceAll(event -> event.replaceFirst("\\[[^,]+,", "[null,"));
      importEvents(table, input);
      assertRows(table, source);
    }
  }

  @Test
  void appliesTheTransactionAfterARepeatedSnapshot() throws IOException {
    DebeziumSource source = new DebeziumSource(false);
    source.insertRows(2, 7);
    source.runInOneTransaction(() -> {
      source.deleteRow(2);
      source.insertRows(3);
    });
    source.takeSnapshot();
    Collections.rotate(source.listEventsFrom(2), 2);
    assertImports("repeated_snapshot", source);
  }

  /** A restarted connector does not know the commit before its first transaction. */
  @Test
  void appliesATransactionThatWasOpenDuringARestart() throws IOException {
    DebeziumSource source = new DebeziumSource(false);
    source.insertRows(1, 2);
    source.resetLsn();
    source.deleteRow(1);
    source.events.replaceAll(event -> event.replaceFirst("\"ts_ms\":\\d+", "\"ts_ms\":1"));
    assertImportsLateEvents("open_transaction", source, 2);
  }

  /**
   * The events from {@code lateIndex} precede an earlier one in the log. A later import applies
   * them too, but cannot tell them from the start of a replay.
   */
  private void assertImportsLateEvents(String name, DebeziumSource source, int lateIndex)
      throws IOException {
    Table whole = createTable(name);
    for (int start = -1; start < source.events.size(); start++) {
      importEvents(whole, source.listEventsFrom(Math.max(start, 0)));
      assertRows(whole, source);
    }
    Table table = createTable(name + "_interrupted");
    importEvents(table, source.events.subList(0, lateIndex));
    for (String event : source.listEventsFrom(lateIndex)) {
      assertThatThrownBy(() -> importEvents(table, List.of(event)))
          .hasMessageContainingAll("line=1 ends the input", "--reapply-events");
    }
    assertRows(table, source);
    runImport(table, source.listEventsFrom(lateIndex), "--reapply-events");
    assertRows(table, source);
  }

  /** Each position skips the events through LSN 110, and includes no later one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readsThePositionOfEveryVersion(int version) throws IOException {
    Table table = createTable("version" + version);
    try (var writer = table.openWriter("debezium-d41d8cd9-8f00-3204-a980-0998ecf8427e")) {
      writer.commitPosition(
          Files.readString(Path.of("src/test/resources/debezium/position-v" + version + ".json")));
    }
    DebeziumSource source = new DebeziumSource(false);
    source.insertRows(1, 2, 3);
    importEvents(table, source.events);
    assertRows(table, source.listRows().subList(2, 3));
  }

  @Test
  void continuesAfterAColumnWasAdded() throws IOException {
    Table table = createTable("altered");
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2);
    source.changeKeys(id -> id + 1);
    source.events.set(3, source.events.get(3).replace("\"id\"", "\"note\":null,\"id\""));
    assertThatThrownBy(() -> importEvents(table, source.events))
        .hasMessageContaining("line=4 has column=note");
    table.alterTable(List.of(TableChange.addColumn("note", "string")));
    importEvents(table, source.listEventsFrom(3));
    assertRows(table, source);
  }
}
