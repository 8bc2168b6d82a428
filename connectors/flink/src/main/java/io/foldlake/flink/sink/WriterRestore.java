package io.foldlake.flink.sink;

import io.foldlake.flink.UnrecoverableException;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StatePartitionStreamProvider;
import org.jspecify.annotations.Nullable;

/**
 * Finds the states that a starting subtask must recover: its own, and those of {@link
 * UnclaimedWriters}.
 *
 * @param directory receives the files of the restored transactions
 */
record WriterRestore(
    StateInitializationContext context,
    Environment environment,
    SinkSettings settings,
    SinkRecovery recovery,
    Path directory) {

  /** Returns the history that the subtask continues, or null if the writer is new. */
  @Nullable SinkHistory recoverStates(
      String runId, WriterIdentity identity, List<WriterIdentity> jobWriters, boolean isChained)
      throws Exception {
    var historyState = SinkHistory.openState(context.getOperatorStateStore());
    SinkHistory history =
        historyState.iterator().hasNext() ? SinkHistory.decodeState(historyState) : null;
    boolean isFailover = history != null && history.lastCheckpointIds().containsKey(runId);
    StoredCheckpoint checkpoint =
        isFailover
            ? null
            : StoredCheckpoint.findRestored(environment, context.getRestoredCheckpointId());
    UnclaimedWriters unclaimed =
        checkpoint == null ? null : new UnclaimedWriters(checkpoint, identity, jobWriters);
    StoredWriter predecessor = history == null ? findPredecessor(unclaimed) : null;
    if (predecessor != null) {
      history = predecessor.history();
    }
    if (settings.inputCheck() != null) {
      settings
          .inputCheck()
          .checkInput(
              context.getOperatorStateStore(),
              environment,
              isChained,
              history == null ? null : checkpoint);
    }
    TaskInfo task = environment.getTaskInfo();
    if (history != null) {
      settings.table().checkTableId(history.tableId());
      List<WriterState> states =
          predecessor == null
              ? readOwnStates()
              : predecessor.readStates(
                  task.getIndexOfThisSubtask(), task.getNumberOfParallelSubtasks(), directory);
      history = recovery.recoverWriters(history, states);
    }
    if (unclaimed != null && task.getIndexOfThisSubtask() == 0) {
      for (StoredWriter removed : unclaimed.listRemovedWriters()) {
        recovery.recoverWriters(removed.history(), removed.readStates(0, 1, directory));
      }
    }
    return history;
  }

  private @Nullable StoredWriter findPredecessor(@Nullable UnclaimedWriters unclaimed)
      throws IOException {
    if (unclaimed != null) {
      return unclaimed.findPredecessor(settings.table());
    }
    if (context.isRestored()) {
      throw new UnrecoverableException(
          ("The sink of table=%s has no state in the restored checkpoint_id=%d, which can have its"
                  + " uncommitted rows under another operator id. Set %s to that checkpoint")
              .formatted(
                  settings.table().name(),
                  context.getRestoredCheckpointId().orElseThrow(),
                  StateRecoveryOptions.SAVEPOINT_PATH.key()));
    }
    return null;
  }

  private List<WriterState> readOwnStates() throws IOException {
    List<WriterState> states = new ArrayList<>();
    for (StatePartitionStreamProvider partition : context.getRawOperatorStateInputs()) {
      states.add(WriterState.readState(new DataInputStream(partition.getStream()), directory));
    }
    return states;
  }
}
