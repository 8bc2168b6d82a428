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
  private final String advice;
  private final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
  private volatile long rowCount;
  private volatile long committedEnd;
  private volatile long snapshotId;

  /** The end of the last step of several commits, which is not atomic. */
  private volatile long stepEnd;

  private long submittedEnd;
  private long skippedEventCount;

  /** A batch that ends at line or row {@code end} of the file. */
  private record Commit(int rowCount, long end, CompletableFuture<CommitResult> result) {}

  /**
   * {@code unit} names the positions in the file: line or row. {@code advice} says how to continue
   * after a failure.
   */
  ImportCommits(TableWriter writer, String unit, String advice) {
    this.advice = advice;
    this.writer = writer;
    this.unit = unit;
  }

  /** Starts a commit. Throws the error of an earlier one. */
  void commitBatch(VectorSchemaRoot batch, long end) {
    commits.add(new Commit(batch.getRowCount(), end, writer.commitRowsAsync(batch)));
    submittedEnd = end;
    checkCommits();
  }

  /**
   * Commits a batch with a position through {@code other}, in file order, and closes that writer.
   */
  void commitThrough(TableWriter other, VectorSchemaRoot batch, long end, String position) {
    try (other) {
      awaitCommits();
      commits.add(new Commit(batch.getRowCount(), end, other.commitRowsAsync(batch, position)));
    } catch (FoldlakeException e) {
      if (e.getCode() == ErrorCode.SEQUENCE_REUSED) {
        commits.clear();
      }
      throw e;
    }
    submittedEnd = end;
    commits.forEach(commit -> commit.result().join());
    countCommits();
  }

  /** Begins to apply the file up to {@code end} with several calls of {@link #commitPart}. */
  void beginStep(long end) {
    stepEnd = end;
  }

  void commitPart(VectorSchemaRoot batch) {
    commitBatch(batch, submittedEnd);
  }

  /** Waits for the commits of the step. */
  void finishStep() {
    awaitCommits();
    submittedEnd = stepEnd;
    committedEnd = stepEnd;
  }

  void awaitCommits() {
    writer.awaitCommits();
    countCommits();
  }

  /** Throws the error of a commit that has failed. */
  void checkCommits() {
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

  synchronized void countSkippedEvent() {
    skippedEventCount++;
  }

  synchronized long getSkippedEventCount() {
    return skippedEventCount;
  }

  long getSubmittedEnd() {
    return submittedEnd;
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
    if (stepEnd > committedEnd) {
      return "The file is applied through %s %d, and partly through %s %d. Nothing later is. %s"
          .formatted(unit, committedEnd, unit, stepEnd, advice);
    }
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
        + "No later row is. "
        + advice;
  }
}
