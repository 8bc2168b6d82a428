package io.foldlake.flink.sink;

import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.common.FoldlakeException;
import io.foldlake.flink.UnrecoverableException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Commits the transactions of one writer id, each batch once. Every commit stores its {@link
 * CommitPosition}, which tells a later instance where to continue. Not thread-safe.
 */
final class TransactionCommitter implements AutoCloseable {
  private final Table table;
  private final BufferAllocator allocator;
  private final String writerId;
  private @Nullable TableWriter writer;
  private long writerSchemaSnapshotId;
  private @Nullable CommitPosition lastPosition;

  TransactionCommitter(Table table, BufferAllocator allocator, String writerId) {
    this.table = table;
    this.allocator = allocator;
    this.writerId = writerId;
  }

  /** Returns the last published commit, or null if this instance has seen none. */
  @Nullable CommitPosition getLastPosition() {
    return lastPosition;
  }

  /**
   * Commits what is not yet published of the transactions, and deletes their files.
   *
   * @param history ends with the last checkpoint that is known to be complete
   */
  void commitTransactions(List<Transaction> transactions, SinkHistory history) throws IOException {
    try {
      for (int index = 0; index < transactions.size(); index++) {
        Transaction transaction = transactions.get(index);
        TableWriter current = openWriter(transaction.schemaSnapshotId(), history);
        CommitPosition published = lastPosition;
        List<Transaction> following = transactions.subList(index + 1, transactions.size());
        if (published == null || following.stream().noneMatch(t -> t.containsPosition(published))) {
          commitBatches(current, transaction);
        }
        Files.delete(transaction.file());
      }
    } catch (FoldlakeException e) {
      throw UnrecoverableException.wrapIfPermanent(e);
    }
  }

  /**
   * Commits the one transaction of a job without checkpoints. It stores no position, so the writer
   * id expires.
   */
  void commitWithoutCheckpoint(@Nullable Transaction transaction, boolean isReplayAllowed)
      throws IOException {
    long sequence = table.getWriterSequence(writerId);
    if (sequence > 0 && !isReplayAllowed) {
      throw new UnrecoverableException(
          ("An earlier attempt of writer_id=%s made commit_count=%d to table=%s, and without"
                  + " checkpoints the sink cannot tell which rows they had. See sink.allow-replay")
              .formatted(writerId, sequence, table.getName()));
    }
    if (transaction != null) {
      try (TableWriter finalWriter = table.openWriter(writerId, sequence + 1)) {
        transaction.readBatches(
            allocator,
            (rows, batchIndex) -> {
              var unused = finalWriter.commitRowsAsync(rows);
            });
      } catch (FoldlakeException e) {
        throw UnrecoverableException.wrapIfPermanent(e);
      }
    }
  }

  /** Opening fences every former instance, so the position that it reads is final. */
  private TableWriter openWriter(long schemaSnapshotId, SinkHistory history) {
    if (writer != null && writerSchemaSnapshotId == schemaSnapshotId) {
      return writer;
    }
    close();
    TableWriter opened = table.withSchemaOf(schemaSnapshotId).resumeWriter(writerId);
    writer = opened;
    writerSchemaSnapshotId = schemaSnapshotId;
    String position = opened.getSourcePosition();
    lastPosition = position == null ? null : CommitPosition.parsePosition(position);
    if (lastPosition != null && !history.containsPosition(lastPosition)) {
      throw SinkRecovery.createConflictError(table, writerId, lastPosition);
    }
    return opened;
  }

  private void commitBatches(TableWriter current, Transaction transaction) throws IOException {
    int firstBatchIndex =
        lastPosition != null && transaction.containsPosition(lastPosition)
            ? lastPosition.batchIndex() + 1
            : 0;
    int batchCount =
        transaction.readBatches(
            allocator,
            (rows, batchIndex) -> {
              if (batchIndex >= firstBatchIndex) {
                var unused =
                    current.commitRowsAsync(
                        rows, transaction.getPosition(batchIndex).formatPosition());
              }
            });
    current.awaitCommits();
    lastPosition = transaction.getPosition(batchCount - 1);
  }

  @Override
  public void close() {
    TableWriter closing = writer;
    writer = null;
    if (closing != null) {
      closing.close();
    }
  }
}
