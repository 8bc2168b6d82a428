package io.foldlake.flink.sink;

import io.foldlake.flink.TableReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the writers of a table whose state Flink has given to no writer of the restored job.
 * Flink discards such state under {@code ignore-unclaimed-state}, with its uncommitted rows.
 *
 * <p>The job's n-th writer of the table without state continues the n-th unclaimed one. Its first
 * running writer commits the rows of the rest.
 */
final class UnclaimedWriters {
  private final StoredCheckpoint checkpoint;
  private final WriterIdentity identity;
  private final List<WriterIdentity> jobWriters;
  private final List<StoredWriter> unclaimed = new ArrayList<>();
  private final List<StoredWriter> otherTablesWriters = new ArrayList<>();

  /**
   * @param jobWriters all writers of the job, which include {@code identity}
   */
  UnclaimedWriters(
      StoredCheckpoint checkpoint, WriterIdentity identity, List<WriterIdentity> jobWriters)
      throws IOException {
    this.checkpoint = checkpoint;
    this.identity = identity;
    this.jobWriters = jobWriters;
    checkpoint.checkNoRemovedOperator();
    for (OperatorState state : checkpoint.states()) {
      if (StoredWriter.isWriterState(state)
          && jobWriters.stream().noneMatch(writer -> writer.claimsState(state))) {
        StoredWriter writer = StoredWriter.readWriter(state);
        (writer.history().tableId().equals(identity.tableId()) ? unclaimed : otherTablesWriters)
            .add(writer);
      }
    }
  }

  /** Returns the writer that this one continues, given that Flink has restored no state for it. */
  @Nullable StoredWriter findPredecessor(TableReference table) throws IOException {
    // In a changed plan, an operator whose id equals this writer's uid hash can take its state.
    for (OperatorState state : checkpoint.states()) {
      if (identity.claimsState(state) && StoredWriter.isWriterState(state)) {
        return StoredWriter.readWriter(state);
      }
    }
    int index = listWritersWithout(state -> true).indexOf(identity);
    if (index >= 0 && index < unclaimed.size()) {
      return unclaimed.get(index);
    }
    for (StoredWriter writer : otherTablesWriters) {
      if (StoredCheckpoint.hasName(writer.state(), SinkOperator.formatName(table))) {
        table.checkTableId(writer.history().tableId());
      }
    }
    return null;
  }

  /** Returns the writers without a successor whose rows this one must commit. */
  List<StoredWriter> listRemovedWriters() {
    return listWritersWithout(OperatorState::isFullyFinished).indexOf(identity) == 0
        ? unclaimed.stream().skip(listWritersWithout(state -> true).size()).toList()
        : List.of();
  }

  /**
   * Returns, for the job's first running writer, the unclaimed writers of the tables that have no
   * running writer.
   */
  List<StoredWriter> listWritersOfRemovedTables() {
    List<WriterIdentity> running = listJobWritersWithout(OperatorState::isFullyFinished);
    List<String> tableIds = running.stream().map(WriterIdentity::tableId).toList();
    return running.indexOf(identity) == 0
        ? otherTablesWriters.stream()
            .filter(writer -> !tableIds.contains(writer.history().tableId()))
            .toList()
        : List.of();
  }

  /** Returns the table's writers that claim no state that satisfies {@code predicate}. */
  private List<WriterIdentity> listWritersWithout(Predicate<OperatorState> predicate) {
    return listJobWritersWithout(predicate).stream()
        .filter(writer -> writer.tableId().equals(identity.tableId()))
        .toList();
  }

  private List<WriterIdentity> listJobWritersWithout(Predicate<OperatorState> predicate) {
    return jobWriters.stream()
        .filter(
            writer -> checkpoint.states().stream().filter(predicate).noneMatch(writer::claimsState))
        .toList();
  }
}
