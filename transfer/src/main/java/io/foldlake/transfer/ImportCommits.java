package io.foldlake.transfer;

import io.foldlake.client.CommitResult;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Commits the batches of an import in file order, and knows which prefix of the file is in the
 * table.
 */
final class ImportCommits {
  private final TableWriter writer;
  private final String unit;
  private final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
  private volatile long rowCount;
  private volatile long committedEnd;
  private volatile long snapshotId;

  /** A batch that ends at line or row {@code end} of the file. */
  private record Commit(int rowCount, long end, CompletableFuture<CommitResult> result) {}

  /** {@code unit} names the positions in the file: line or row. */
  ImportCommits(TableWriter writer, String unit) {
    this.writer = writer;
    this.unit = unit;
  }

  /** Starts a commit. Throws the error of an earlier one. */
  void commitBatch(VectorSchemaRoot batch, long end) {
    commits.add(new Commit(batch.getRowCount(), end, writer.commitRowsAsync(batch)));
    countCommits();
    Commit first = commits.peek();
    if (first != null && first.result().isCompletedExceptionally()) {
      writer.awaitCommits();
    }
  }

  /**
   * Waits for the commits in flight and ends the writer. Throws the error of the first that failed.
   */
  void finishCommits() {
    try {
      writer.close();
    } finally {
      commits.forEach(commit -> commit.result().handle((_, _) -> true).join());
      countCommits();
    }
  }

  private synchronized void countCommits() {
    for (Commit commit = commits.peek();
        commit != null && commit.result().state() == Future.State.SUCCESS;
        commit = commits.peek()) {
      commits.remove();
      rowCount += commit.rowCount();
      committedEnd = commit.end();
      snapshotId = commit.result().resultNow().snapshotId();
    }
  }

  synchronized long getRowCount() {
    return rowCount;
  }

  synchronized long getSnapshotId() {
    return snapshotId;
  }

  /** Says what was and was not committed. */
  synchronized String describeOutcome() {
    countCommits();
    long unknownEnd =
        commits.stream()
            .filter(commit ->
                !commit.result().isCompletedExceptionally()
                    || (commit.result().exceptionNow() instanceof FoldlakeException error
                        && error.getCode() == ErrorCode.COMMIT_UNKNOWN))
            .mapToLong(Commit::end)
            .max()
            .orElse(0);
    if (rowCount == 0 && unknownEnd == 0) {
      return "No row was committed.";
    }
    return (rowCount == 0
            ? ""
            : "The first %d rows, through %s %d, are committed. "
                .formatted(rowCount, unit, committedEnd))
        + (unknownEnd == 0
            ? ""
            : "The rows after %s %d through %s %d may or may not be committed. "
                .formatted(unit, committedEnd, unit, unknownEnd))
        + "No later row is. Importing the whole file again gives the same rows as importing it once.";
  }
}
