package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.Table;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Event 1 changes the TOAST value of key 1, and event 2 has a placeholder for it. */
@Execution(ExecutionMode.SAME_THREAD)
class DebeziumKeyPositionsTest extends DebeziumEventTest {
  private final DebeziumSource source = new DebeziumSource(false);

  DebeziumKeyPositionsTest() {
    source.insertRows(1);
    source.updateRow(1, true, false);
    source.updateRow(1, false, false);
    source.insertRows(2);
  }

  private Table prepareTable(String name, boolean commitsRowsFirst) {
    System.setProperty("foldlake.commitRowsFirst", Boolean.toString(commitsRowsFirst));
    return createTable(name + commitsRowsFirst);
  }

  private void importIndexes(Table table, String indexes) throws IOException {
    importEvents(table, indexes.chars().mapToObj(digit -> source.events.get(digit - '0')).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsLateEventsAndIgnoresTheirReplay(boolean commitsRowsFirst) throws IOException {
    Table table = prepareTable("late", commitsRowsFirst);
    importIndexes(table, "03");
    importIndexes(table, "120");
    assertRows(table, source);
  }

  /** An invalid event ends the import between the two commits. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterAFailureBeforeTheRows(boolean commitsRowsFirst) throws IOException {
    Table table = prepareTable("before_rows", commitsRowsFirst);
    importIndexes(table, "0");
    List<String> input = List.of(source.events.get(1).replace("revision", "unknown"), source.events.get(2));
    assertThatThrownBy(() -> importEvents(table, input)).hasMessageContaining("column=unknown");
    importIndexes(table, "123");
    assertRows(table, source);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresAReplayAfterAFailureBehindTheRows(boolean commitsRowsFirst) throws IOException {
    Table table = prepareTable("behind_rows", commitsRowsFirst);
    List<String> input = List.of(source.events.get(0), source.events.get(1), source.events.get(2),
        source.events.get(3).replace("revision", "unknown"));
    assertThatThrownBy(() -> importEvents(table, input)).hasMessageContaining("column=unknown");
    importIndexes(table, "30");
    assertRows(table, source);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsEventsAfterARestore(boolean commitsRowsFirst) throws IOException {
    Table table = prepareTable("restored", commitsRowsFirst);
    importIndexes(table, "0");
    long snapshotId = table.describeTable().snapshotId();
    importIndexes(table, "123");
    table.restoreTable(snapshotId);
    importIndexes(table, "123");
    assertRows(table, source);
  }
}
