package io.foldlake.flink.sink;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.flink.TableReference;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.JobID;
import org.jspecify.annotations.Nullable;

/**
 * A {@link CheckpointRegister} that all sinks of a job advance before their own. With only their
 * own, each of two jobs from one state could win one, and neither could continue.
 *
 * @param history the same in every sink
 * @param restorePosition null after a failover; see {@link SinkHistory#getRestorePosition}
 */
record JobRegister(
    Table table, SinkHistory history, String runId, @Nullable CommitPosition restorePosition) {
  static final String STATE_NAME = "job-history";

  /**
   * What the planner decided for a job with several sinks.
   *
   * @param table stores the register
   * @param sinksHash of the sinks' uids. The parts of a job that is split get registers of their
   *     own
   * @param isReplayAllowed whether any sink allows it
   */
  record Settings(TableReference table, String planId, String sinksHash, boolean isReplayAllowed)
      implements Serializable {

    /**
     * Fails the job if another has won the register.
     *
     * @param ownHistory that of the sink's state, if it has one
     * @param checkpoint the one that the job starts from, through which sinks without state agree
     */
    JobRegister openRegister(
        FoldlakeClient client,
        JobID jobId,
        @Nullable SinkHistory ownHistory,
        @Nullable StoredCheckpoint checkpoint)
        throws IOException {
      String runId = SinkHistory.createId(planId + jobId);
      SinkHistory history = ownHistory;
      String seed = runId;
      List<StoredWriter> writers = checkpoint == null ? List.of() : checkpoint.readWriters();
      if (checkpoint != null && !writers.isEmpty()) {
        seed = writers.get(0).history().sinkId() + checkpoint.checkpointId();
        history =
            writers.stream()
                .map(StoredWriter::jobHistory)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
      }
      if (history == null || !history.sinkId().endsWith(sinksHash)) {
        history =
            new SinkHistory(
                SinkHistory.createId(seed) + "-" + sinksHash, table.tableId(), Map.of());
      }
      CommitPosition restorePosition =
          history.containsRun(runId) ? null : history.getRestorePosition();
      history = history.addRestore(runId);
      Table opened = table.openTable(client);
      CommitPosition conflict = new CheckpointRegister(opened, history).findConflict();
      if (conflict != null) {
        if (!isReplayAllowed) {
          throw SinkRecovery.createConflictError(opened, history.getCheckpointWriterId(), conflict);
        }
        history = history.addCheckpoint(conflict.runId(), conflict.checkpointId());
      }
      return new JobRegister(opened, history, runId, restorePosition);
    }
  }

  /** Returns once this run may commit its rows up to {@code checkpointId}, or fails the job. */
  void registerCheckpoint(long checkpointId) {
    new CheckpointRegister(table, history)
        .advancePosition(new CommitPosition(runId, checkpointId, 0));
  }

  /** Returns once the restored rows, up to {@code checkpointId}, may be committed. */
  void registerRestoredRows(long checkpointId) {
    if (restorePosition == null) {
      registerCheckpoint(checkpointId);
    } else {
      new CheckpointRegister(table, history).advancePosition(restorePosition);
    }
  }
}
