package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.delete;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.ColumnChange;
import io.foldlake.table.metadata.MergeOptions.Rule;
import io.foldlake.table.metadata.TableAlteration;
import io.foldlake.table.metadata.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Alterations that race with commits, failures and retention. */
class SchemaScenarioTest {
  static final TableAlteration ADD_COLUMN =
      TableAlteration.of(ColumnChange.addColumn("weight", ColumnType.of(ColumnType.Kind.FLOAT)));

  private static CommitResult alterTable(Scenario scenario, TableAlteration alteration) {
    return scenario.queryTable(
        table -> Futures.join(table.alterTable(alteration, "alter-" + alteration.computeHash())));
  }

  private static TableAlteration setOption(String name, String value) {
    return new TableAlteration(List.of(), new TreeMap<>(Map.of(name, value)));
  }

  @Test
  void keepsLastOperationOfKeyWhenColumnIsAddedDuringCommit() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.callTable(
              scenario.cluster.chooseNode(),
              table -> {
                TableDefinition definition = table.getDefinition();
                try (CommitBuilder commit = table.beginCommit(definition, null, 0)) {
                  TABLE.appendOperations(
                      commit, definition, List.of(put(1, "a"), put(2, "a")), 100);
                  Futures.join(table.alterTable(ADD_COLUMN, null));
                  TABLE.appendOperations(commit, definition, List.of(put(1, "b"), delete(2)), 100);
                  return Futures.join(commit.submitCommit());
                }
              });

          assertThat(scenario.readChanges()).containsExactly("+I 1=b");
        });
  }

  @Test
  void preparesLargeCommitAgainAfterAlteration() {
    runScenario(
        Map.of(),
        scenario -> {
          alterTable(scenario, ADD_COLUMN);
          History.Operation[] operations = putRange(0, 1000, "L".repeat(300));
          operations[1] = put(1, "U".repeat(300));
          TABLE.getExtraColumns().expectUpdate(operations[1].value(), "small");
          Scenario.HeldCall write = scenario.holdNextCall("put");
          CompletableFuture<CommitResult> large =
              scenario.callTable(
                  scenario.cluster.chooseNode(),
                  table -> TABLE.submitCommit(table, null, 0, List.of(operations)));
          write.arrival().join();

          alterTable(
              scenario,
              TableAlteration.of(
                  ColumnChange.widenColumn("weight", ColumnType.of(ColumnType.Kind.DOUBLE)),
                  ColumnChange.addColumn("note", ColumnType.of(ColumnType.Kind.STRING))));
          scenario.commitRows(put(1, "small"));
          write.release().complete(null);

          assertThat(scenario.scanRows(large.join().snapshotId())).hasSize(1000);
          assertThat(scenario.readChanges()).contains("-U 1=small");
        });
  }

  @Test
  void publishesLargeCommitDuringContinualAlterations() {
    runScenario(
        Rule.FIRST_ROW,
        scenario -> {
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().startsWith("put")
                && call.arguments[0].toString().endsWith(".parquet")) {
              scenario.sleepSeconds(1);
            }
            return call.invokeMethod();
          });
          CompletableFuture<CommitResult> large =
              scenario.queryTable(table ->
                  scenario.simulatedTable.submitCommit(
                      table, null, 0, List.of(putRange(0, 40, "a".repeat(10_000)))));

          for (int index = 0; index < 60 && !large.isDone(); index++) {
            alterTable(scenario, setOption("writer_retention", (100 + index) + "h"));
            scenario.sleepSeconds(1);
          }

          assertThat(large).isCompleted();
          assertThat(scenario.scanRows(null)).hasSize(40);
        });
  }

  @Test
  void appliesAlterationOnceAfterLostReply() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.interceptNextCall(
              "updateHead",
              call -> {
                call.invokeMethod();
                throw new FoldlakeException(ErrorCode.COMMIT_UNKNOWN, "injected loss of the reply");
              });

          assertThat(alterTable(scenario, ADD_COLUMN)).isEqualTo(new CommitResult(1, 0, true));
          assertThat(scenario.queryTable(TableHandle::getDefinition).schema().columns()).hasSize(3);
        });
  }

  @Test
  void keepsSchemasOfTagAndChangelogAfterCheckpointsAndExpiry() {
    runScenario(
        Map.of("snapshot_retention", "1s"),
        scenario -> {
          long addedId = alterTable(scenario, ADD_COLUMN).snapshotId();
          long taggedId = scenario.commitRows(put(1, "tagged"));
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.createTag(tableId, "tag", taggedId));
          alterTable(scenario, TableAlteration.of(ColumnChange.dropColumn("weight")));
          IntStream.range(0, 70).forEach(index -> scenario.commitRows(put(1, "v" + index)));
          scenario.sleepSeconds(3);
          scenario.runTableTask(TableHandle::expireSnapshots);
          scenario.deposeCommitter(scenario.findCommitter());
          scenario.cluster.getNetwork().healLinks();

          alterTable(
              scenario,
              TableAlteration.of(
                  ColumnChange.addColumn("weight", ColumnType.of(ColumnType.Kind.STRING))));

          TableDefinition definition = scenario.queryTable(TableHandle::getDefinition);
          assertThat(scenario.readState().snapshotFloor()).isGreaterThan(taggedId + 1);
          assertThat(definition.schema().getColumn("weight").fieldId()).isEqualTo(4);
          assertThat(definition.revertColumnsTo(addedId).schema().getColumn("weight").fieldId())
              .isEqualTo(3);
          assertThat(
                  scenario
                      .queryTable(table -> TABLE.lookUpRows(table, taggedId, 0, List.of(1L)))
                      .schema())
              .isEqualTo(definition.revertColumnsTo(taggedId).schema());
        });
  }

  @Test
  void doesNotReviveExpiredWriterWithLongerRetention() {
    runScenario(
        Map.of("writer_retention", "2s"),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          scenario.commitSequence(2, put(1, "b"));
          scenario.sleepSeconds(3);
          scenario.commitRows(put(2, "a"));

          alterTable(scenario, setOption("writer_retention", "1h"));

          assertThat(scenario.commitSequence(1, put(1, "c")).isDuplicate()).isFalse();
        });
  }

  @Test
  void refusesRunBoundThatTableAlreadyExceeds() {
    runScenario(
        Map.of(),
        Duration.ofSeconds(20),
        scenario -> {
          IntStream.range(0, 6).forEach(index -> scenario.commitRows(put(1, "v" + index)));

          assertFailure(
              ErrorCode.INVALID_ARGUMENT,
              () -> alterTable(scenario, setOption("max_sorted_runs", "4")));
          scenario.runTableTask(TableHandle::compactTable);
          alterTable(scenario, setOption("max_sorted_runs", "4"));

          assertThat(scenario.queryTable(TableHandle::getDefinition).options().maxSortedRuns())
              .isEqualTo(4);
        });
  }
}
