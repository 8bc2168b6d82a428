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
  private final String runId;
  private final @Nullable JobRegister jobRegister;

  SinkRecovery(
      Table table,
      BufferAllocator allocator,
      boolean isReplayAllowed,
      String runId,
      @Nullable JobRegister jobRegister) {
    this.table = table;
    this.allocator = allocator;
    this.isReplayAllowed = isReplayAllowed;
    this.runId = runId;
    this.jobRegister = jobRegister;
  }

  SinkRecovery withTable(Table otherTable) {
    return new SinkRecovery(otherTable, allocator, isReplayAllowed, runId, jobRegister);
  }

  static UnrecoverableException createConflictError(
      Table table, String writerId, @Nullable CommitPosition position) {
    return new UnrecoverableException(
        ("table=%s does not match the restored checkpoint: writer_id=%s is at position=%s. The"
                + " checkpoint is not the latest, another job runs from the same state, or the"
                + " cluster was restored from a backup. Restore the latest checkpoint, or the savepoint of an interrupted stop, which has that checkpoint_id; or see"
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
    SinkHistory history = restoredHistory.addRestore(runId);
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
      if (!hasUncommittedRows(state, history)) {
        continue;
      }
      Transaction last = state.transactions().get(state.transactions().size() - 1);
      if (jobRegister != null) {
        jobRegister.registerRestoredRows(last.checkpointId());
      }
      new CheckpointRegister(table, history)
          .advancePosition(
              restoredHistory.containsRun(runId)
                  ? last.getPosition(0)
                  : restoredHistory.getRestorePosition());
      try (TransactionCommitter committer =
          new TransactionCommitter(table, allocator, history.getWriterId(state.writerIndex()))) {
        committer.commitTransactions(state.transactions(), history);
      }
    }
    return history;
  }

  /** A restore that commits nothing leaves the registers to the job that is still running. */
  private boolean hasUncommittedRows(WriterState state, SinkHistory history) throws IOException {
    if (state.transactions().isEmpty()) {
      return false;
    }
    Transaction last = state.transactions().get(state.transactions().size() - 1);
    int batchCount = last.readBatches(allocator, (rows, batchIndex) -> {});
    return !last.getPosition(batchCount - 1)
        .equals(readPosition(history.getWriterId(state.writerIndex())));
  }

  /**
   * Fails a job without checkpoints if an attempt at another parallelism has begun to commit. Its
   * rows had other subtasks, so a subtask's own writer does not show them.
   */
  void checkParallelismOfAttempts(SinkHistory history, int parallelism) {
    if (isReplayAllowed) {
      return;
    }
    // A single subtask registers nothing, so its writer is read before the registry.
    boolean hasFirstWriterCommitted = table.getWriterSequence(history.getWriterId(0)) > 0;
    String registryId = history.getRegistryId();
    if (parallelism > 1 && !hasFirstWriterCommitted) {
      CheckpointRegister.updatePosition(
          table, registryId, Integer.toString(parallelism), stored -> false);
    }
    int firstParallelism =
        Math.max(1, parseWriterCount(table.describeWriter(registryId).sourcePosition()));
    if (firstParallelism != parallelism) {
      throw new UnrecoverableException(
          ("An earlier attempt committed to table=%s at parallelism=%d, and without checkpoints the"
                  + " sink cannot tell at parallelism=%d which rows it had. See sink.allow-replay")
              .formatted(table.getName(), firstParallelism, parallelism));
    }
  }

  /** Returns whether a checkpoint that is not in {@code history} has begun to commit its rows. */
  boolean hasSuccessor(SinkHistory history) {
    return new CheckpointRegister(table, history.addRestore(runId)).findConflict() != null;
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
