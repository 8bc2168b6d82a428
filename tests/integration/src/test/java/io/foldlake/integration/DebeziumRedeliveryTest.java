package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Redeliveries inside transactions, inputs that end in a redelivery, and late removals. */
class DebeziumRedeliveryTest extends DebeziumEventTest {
  private static DebeziumSource createSwappedRows() {
    DebeziumSource source = new DebeziumSource(true);
    source.insertRows(1, 2);
    source.changeKeys(id -> 3 - id);
    return source;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void equalsTheSourceAfterRedeliveriesInsideTransactions(int seed) throws IOException {
    Table table = createTable("transactions" + seed);
    Random random = new Random(seed);
    DebeziumSource source = new DebeziumSource(seed % 2 == 1);
    for (int end = 1; end < 60; ) {
      source.runRandomTransaction(random);
      List<String> input = new ArrayList<>();
      for (; end <= source.events.size(); end++) {
        input.addAll(
            source.events.subList(random.nextInt(4) == 0 ? random.nextInt(end) : end - 1, end));
      }
      importEvents(table, input);
      assertRows(table, source);
    }
  }

  @Test
  @ExpectedToFail(
      value = "skipped events can be late ones",
      withExceptions = FoldlakeException.class)
  void acceptsAnInputThatEndsInsideARedelivery() throws IOException {
    Table table = createTable("partly_redelivered");
    DebeziumSource source = createSwappedRows();
    source.events.addAll(List.copyOf(source.events.subList(0, 2)));
    for (int count = 0; count < 2; count++) {
      importEvents(table, source.events);
      assertRows(table, source);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a partial replay is refused, or leaves earlier values",
      withExceptions = {FoldlakeException.class, AssertionError.class})
  void equalsTheSourceWhereverARedeliveryEnds() throws IOException {
    assertRowsAfterPartialRedeliveries(3);
    assertRowsAfterPartialRedeliveries(1);
  }

  private void assertRowsAfterPartialRedeliveries(int seed) throws IOException {
    Random random = new Random(seed);
    DebeziumSource source = createSwappedRows();
    while (source.events.size() < 24) {
      source.runRandomStatement(random);
    }
    for (int end = 1; end < source.events.size(); end++) {
      Table table = createTable("redelivery" + seed + "_" + end);
      List<String> input = new ArrayList<>(source.events);
      input.addAll(source.events.subList(random.nextInt(end), end));
      importEvents(table, input);
      assertRows(table, source);
    }
  }

  @Test
  void appliesADeleteAtTheLsnOfAnIncrementalSnapshot() throws IOException {
    DebeziumSource source = createSwappedRows();
    source.readIncrementallyWithoutPosition(2);
    source.deleteRow(2);
    source.events.replaceAll(event -> event.replaceFirst("\"ts_ms\":\\d+", "\"ts_ms\":1"));
    assertImports("chunk_delete", source);
  }

  @ParameterizedTest
  @CsvSource({"t,false", "t,true", "d,true"})
  void refusesToSkipALateRemoval(char operation, boolean hasNewSnapshot) throws IOException {
    Table table = createTable("late_removal_" + operation + hasNewSnapshot);
    DebeziumSource source = createSwappedRows();
    if (operation == 't') {
      source.truncateTable();
    } else {
      source.deleteRow(2);
    }
    String lateEvent = source.events.removeLast();
    source.insertRows(5, 6);
    source.changeKeys(id -> id < 5 ? id : id + 1);
    if (hasNewSnapshot) {
      source.takeSnapshot();
      source.events.removeLast();
    }
    importWithDefaults(table, source.events);
    assertThatThrownBy(() -> importWithDefaults(table, List.of(lateEvent)))
        .hasMessageContainingAll("line=1 was skipped", "--reapply-events");
  }
}
