package io.foldlake.flink.sink;

import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.flink.UnrecoverableException;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the table to the checkpoint that a subtask starts from, or refuses the checkpoint. */
final class SinkRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkRecovery.class);

  private final Table table;
  private final BufferAllocator allocator;
  private final boolean isReplayAllowed;

  SinkRecovery(Table table, BufferAllocator allocator, boolean isReplayAllowed) {
    this.table = table;
    this.allocator = allocator;
    this.isReplayAllowed = isReplayAllowed;
  }

  static UnrecoverableException createConflictError(
      Table table, String writerId, @Nullable CommitPosition position) {
    return new UnrecoverableException(
        ("table=%s does not match the restored checkpoint: writer_id=%s is at position=%s. The"
                + " checkpoint is not the latest, another job runs from the same state, or the"
                + " cluster was restored from a backup. Restore the latest checkpoint, or see"
                + " sink.allow-replay")
            .formatted(table.getName(), writerId, position));
  }

  /** Records the parallelism, so that a job restored with a lower one checks every writer. */
  void registerWriters(SinkHistory history, int parallelism) {
    try (TableWriter registry = table.openWriter(history.getRegistryId())) {
      if (parseWriterCount(registry.getSourcePosition()) < parallelism) {
        registry.commitPosition(Integer.toString(parallelism));
      }
    }
  }

  private static int parseWriterCount(@Nullable String position) {
    return position == null ? 0 : Integer.parseInt(position);
  }

  /**
   * Commits the restored transactions. It checks all writers of the sink first, so that no subtask
   * changes the table or fences a running job when the checkpoint is refused.
   *
   * @return the history, extended by the commits that {@code sink.allow-replay} accepts
   */
  SinkHistory recoverWriters(SinkHistory restoredHistory, List<WriterState> states)
      throws IOException {
    SinkHistory history = restoredHistory;
    int writerCount =
        parseWriterCount(table.describeWriter(history.getRegistryId()).sourcePosition());
    List<String> writerIds =
        Stream.concat(
                IntStream.range(0, writerCount).mapToObj(history::getWriterId),
                Stream.of(history.getCheckpointWriterId()))
            .toList();
    for (String writerId : writerIds) {
      CommitPosition position = readPosition(writerId);
      if (position != null && !history.containsPosition(position)) {
        handleConflict(writerId, position);
        history = history.addCheckpoint(position.runId(), position.checkpointId());
      }
    }
    for (WriterState state : states) {
      CommitPosition position = readPosition(history.getWriterId(state.writerIndex()));
      if (!canContinueFrom(state, position)) {
        handleConflict(history.getWriterId(state.writerIndex()), position);
      }
    }
    for (WriterState state : states) {
      CheckpointRegister.registerCheckpoint(table, history, state.transactions());
      try (TransactionCommitter committer =
          new TransactionCommitter(table, allocator, history.getWriterId(state.writerIndex()))) {
        committer.commitTransactions(state.transactions(), history);
      }
    }
    return history;
  }

  /** Returns whether a checkpoint that is not in {@code history} has begun to commit its rows. */
  boolean hasSuccessor(SinkHistory history) {
    CommitPosition position = readPosition(history.getCheckpointWriterId());
    return position != null && !history.containsPosition(position);
  }

  /** Detects a writer that is behind its state, which the history alone does not show. */
  private static boolean canContinueFrom(WriterState state, @Nullable CommitPosition position) {
    return state.lastPosition() == null
        || state.lastPosition().equals(position)
        || (position != null
            && state.transactions().stream()
                .anyMatch(transaction -> transaction.containsPosition(position)));
  }

  private void handleConflict(String writerId, @Nullable CommitPosition position) {
    if (!isReplayAllowed) {
      throw createConflictError(table, writerId, position);
    }
    LOGGER.warn(
        "Replaying rows into table={}, whose writer_id={} is at position={}",
        table.getName(),
        writerId,
        position);
  }

  private @Nullable CommitPosition readPosition(String writerId) {
    String position = table.describeWriter(writerId).sourcePosition();
    return position == null ? null : CommitPosition.parsePosition(position);
  }
}
