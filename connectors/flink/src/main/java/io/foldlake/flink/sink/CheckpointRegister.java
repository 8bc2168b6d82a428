package io.foldlake.flink.sink;

import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.flink.UnrecoverableException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last checkpoint whose rows may be committed, stored as the source position of one writer id.
 * Every subtask advances it by compare-and-set before it commits, and only from a checkpoint in its
 * history. So of two jobs from one state, only one commits new rows, whichever subtasks have them.
 */
record CheckpointRegister(Table table, SinkHistory history) {
  /** Returns the registered position if it is not in the history. */
  @Nullable CommitPosition findConflict() {
    String stored = table.describeWriter(history.getCheckpointWriterId()).sourcePosition();
    CommitPosition position = stored == null ? null : CommitPosition.parsePosition(stored);
    return position == null || history.containsPosition(position) ? null : position;
  }

  /** Returns once the rows up to {@code position} may be committed, or fails the job. */
  void advancePosition(CommitPosition position) {
    String writerId = history.getCheckpointWriterId();
    updatePosition(
        table,
        writerId,
        position.formatPosition(),
        storedPosition -> {
          CommitPosition registered = CommitPosition.parsePosition(storedPosition);
          if (registered.runId().equals(position.runId())) {
            return registered.checkpointId() < position.checkpointId();
          }
          if (!history.containsPosition(registered)) {
            throw SinkRecovery.createConflictError(table, writerId, registered);
          }
          return true;
        });
  }

  /** Stores {@code position} if the writer has none, or one that {@code isOutdated} accepts. */
  static void updatePosition(
      Table table, String writerId, String position, Predicate<String> isOutdated) {
    while (true) {
      try (TableWriter writer = table.openWriter(writerId)) {
        String storedPosition = writer.getSourcePosition();
        if (storedPosition == null || isOutdated.test(storedPosition)) {
          writer.commitPosition(position);
        }
        return;
      } catch (FoldlakeException e) {
        // These mean that another subtask or job has advanced the writer since it was read.
        if (e.getCode() != ErrorCode.SEQUENCE_REUSED && e.getCode() != ErrorCode.SEQUENCE_TOO_OLD) {
          throw UnrecoverableException.wrapIfPermanent(e);
        }
      }
    }
  }
}
