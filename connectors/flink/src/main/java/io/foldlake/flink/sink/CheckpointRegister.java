package io.foldlake.flink.sink;

import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.flink.UnrecoverableException;
import java.util.List;

/**
 * The last checkpoint of a sink whose rows may be committed, stored as the source position of one
 * writer id. Every subtask advances it by compare-and-set before it commits, and only from a
 * checkpoint in its history. So of two jobs from one state, only one commits new rows, whichever
 * subtasks have them.
 */
final class CheckpointRegister {
  private CheckpointRegister() {}

  /** Returns once the rows of {@code transactions} may be committed, or fails the job. */
  static void registerCheckpoint(Table table, SinkHistory history, List<Transaction> transactions) {
    if (transactions.isEmpty()) {
      return;
    }
    Transaction transaction = transactions.get(transactions.size() - 1);
    String writerId = history.getCheckpointWriterId();
    while (true) {
      try (TableWriter writer = table.openWriter(writerId)) {
        String storedPosition = writer.getSourcePosition();
        if (storedPosition != null) {
          CommitPosition registered = CommitPosition.parsePosition(storedPosition);
          if (registered.runId().equals(transaction.runId())
              && registered.checkpointId() >= transaction.checkpointId()) {
            return;
          }
          if (!history.containsPosition(registered)) {
            throw SinkRecovery.createConflictError(table, writerId, registered);
          }
        }
        writer.commitPosition(transaction.getPosition(0).formatPosition());
        return;
      } catch (FoldlakeException e) {
        // These mean that another subtask or job has advanced the register since it was read.
        if (e.getCode() != ErrorCode.SEQUENCE_REUSED && e.getCode() != ErrorCode.SEQUENCE_TOO_OLD) {
          throw UnrecoverableException.wrapIfPermanent(e);
        }
      }
    }
  }
}
