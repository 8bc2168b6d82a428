package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.WRITER_ID;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableRestore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The conditions that a commit has from its stream, its table's name and its kind of call. */
class CommitOriginScenarioTest {
  private static CommitResult sendCommit(
      Scenario scenario, long sequence, Consumer<CommitBuilder> setCondition) {
    return scenario.callTable(
        scenario.cluster.chooseNode(),
        table -> {
          try (CommitBuilder commit = table.beginCommit(WRITER_ID, sequence)) {
            setCondition.accept(commit);
            TABLE.appendOperations(commit, List.of(put(sequence, "a")), 1);
            return Futures.join(commit.submitCommit());
          }
        });
  }

  /** The interval decides whether the committer or the gateway knows of the failure first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 20, 500})
  void publishesNothingAfterAFailureThatADuplicateFollows(int intervalMillis) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          scenario.commitSequence(2, put(2, "a"));
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          List<CompletableFuture<CommitResult>> results =
              scenario.callTable(
                  gateway,
                  table -> {
                    List<CompletableFuture<CommitResult>> submitted = new ArrayList<>();
                    CommitBuilder commit = table.beginCommit(WRITER_ID, 1);
                    for (long key : List.of(100L, 2L, 3L)) {
                      TABLE.appendOperations(commit, List.of(put(key, "a")), 1);
                      submitted.add(commit.submitCommit());
                      gateway.getProcess().sleep(Duration.ofMillis(intervalMillis));
                      commit = commit.beginNextCommit();
                    }
                    commit.close();
                    return submitted;
                  });
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> Futures.join(results.getFirst()));
          assertFailure(ErrorCode.TEMPORARILY_REFUSED, () -> Futures.join(results.getLast()));
          assertThat(scenario.scanRows(null)).containsOnlyKeys(1L, 2L);
        });
  }

  @Test
  void fencesAnUnorderedCommitWithoutAnEpoch() {
    runScenario(
        Map.of(),
        scenario -> {
          sendCommit(scenario, 1, CommitBuilder::markUnordered);
          scenario.queryTable(
              table -> Futures.join(table.takeOverWriter(WRITER_ID, null, SimulatedTable.NAME)));
          assertFailure(
              ErrorCode.SEQUENCE_REUSED,
              () -> sendCommit(scenario, 3, CommitBuilder::markUnordered));
          assertThat(scenario.commitSequence(3, put(3, "a")).isDuplicate()).isFalse();
        });
  }

  @Test
  void acceptsAnUnorderedCommitAfterAnImport() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.queryTable(
              table -> Futures.join(table.importWriter(WRITER_ID, 7, null, SimulatedTable.NAME)));
          assertThat(sendCommit(scenario, 8, CommitBuilder::markUnordered).isDuplicate()).isFalse();
        });
  }

  @Test
  void importsNoWriterThatHasACommit() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          assertFailure(
              ErrorCode.SEQUENCE_REUSED,
              () ->
                  scenario.queryTable(table ->
                      Futures.join(table.importWriter(WRITER_ID, 100, null, SimulatedTable.NAME))));
          assertThat(scenario.commitSequence(2, put(2, "a")).isDuplicate()).isFalse();
        });
  }

  @Test
  void publishesNoRestoreOrAlterationOfAFormerName() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          scenario.cluster.callGateway(
              scenario.cluster.chooseNode(),
              service -> {
                TableHandle table = service.openTable(SimulatedTable.NAME, null);
                service.getCoordinator().renameTable(table.getTableId(), "renamed", 0);
                assertFailure(
                    ErrorCode.COMMIT_UNKNOWN,
                    () -> TableRestore.restoreTable(table, SimulatedTable.NAME, 0, 1L, null));
                assertFailure(
                    ErrorCode.TABLE_NOT_FOUND,
                    () ->
                        Futures.join(
                            table.alterTable(
                                SchemaScenarioTest.ADD_COLUMN, null, SimulatedTable.NAME)));
                return service
                    .getCoordinator()
                    .renameTable(table.getTableId(), SimulatedTable.NAME, 1);
              });
          assertThat(scenario.scanRows(null)).containsOnlyKeys(1L);
        });
  }

  @Test
  void publishesNoTakeoverOfAFormerName() {
    runScenario(
        Map.of(),
        scenario -> {
          long headId = scenario.commitRows(put(1, "a"));
          scenario.cluster.callGateway(
              scenario.cluster.chooseNode(),
              service -> {
                TableHandle table = service.openTable(SimulatedTable.NAME, null);
                service.getCoordinator().renameTable(table.getTableId(), "renamed", 0);
                assertFailure(
                    ErrorCode.COMMIT_UNKNOWN,
                    () -> Futures.join(table.takeOverWriter(WRITER_ID, null, SimulatedTable.NAME)));
                assertFailure(
                    ErrorCode.TABLE_NOT_FOUND,
                    () ->
                        Futures.join(table.importWriter(WRITER_ID, 7, null, SimulatedTable.NAME)));
                return service
                    .getCoordinator()
                    .renameTable(table.getTableId(), SimulatedTable.NAME, 1);
              });
          assertThat(scenario.readState().headSnapshotId()).isEqualTo(headId);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversNoCommitThatARenameHasRefused(boolean losesCoordinators) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          String tableId = scenario.readState().tableId();
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          CompletableFuture<?> commit =
              scenario.cluster.startTask(() ->
                  assertFailure(
                      ErrorCode.COMMIT_UNKNOWN,
                      () ->
                          sendCommit(
                              scenario, 1, each -> each.requireTableName(SimulatedTable.NAME))));
          update.arrival().join();
          renameTable(scenario, tableId, "renamed", 0);
          update.release().complete(null);
          commit.join();

          if (losesCoordinators) {
            scenario.cluster.replaceCoordinators();
            RecoverySteps.recoverTables(scenario, false);
          } else {
            scenario.cluster.cutPower();
            scenario.sleepSeconds(30);
          }

          assertThat(RecoverySteps.scanTable(scenario, "renamed")).containsOnlyKeys(0L);
          renameTable(scenario, tableId, SimulatedTable.NAME, 1);
        });
  }

  private static void renameTable(Scenario scenario, String tableId, String name, long count) {
    RecoverySteps.callService(
        scenario,
        service -> {
          service.finishRename(service.renameTable(tableId, name, count));
          return true;
        });
  }

  @Test
  void publishesNoCommitToAFormerName() {
    runScenario(
        Map.of(),
        scenario -> {
          sendCommit(scenario, 1, commit -> commit.requireTableName(SimulatedTable.NAME));
          scenario.cluster.callGateway(
              scenario.cluster.chooseNode(),
              service -> {
                TableHandle table = service.openTable(SimulatedTable.NAME, null);
                service.getCoordinator().renameTable(table.getTableId(), "renamed", 0);
                for (ErrorCode expected :
                    List.of(ErrorCode.COMMIT_UNKNOWN, ErrorCode.TABLE_NOT_FOUND)) {
                  try (CommitBuilder commit = table.beginCommit(WRITER_ID, 2)) {
                    commit.requireTableName(SimulatedTable.NAME);
                    TABLE.appendOperations(commit, List.of(put(2, "a")), 1);
                    assertFailure(expected, () -> Futures.join(commit.submitCommit()));
                  }
                }
                return service
                    .getCoordinator()
                    .renameTable(table.getTableId(), SimulatedTable.NAME, 1);
              });
          assertThat(scenario.scanRows(null)).containsOnlyKeys(1L);
          assertThat(
                  sendCommit(scenario, 2, commit -> commit.requireTableName(SimulatedTable.NAME))
                      .isDuplicate())
              .isFalse();
        });
  }
}
