package io.foldlake.transfer.commit;

import io.foldlake.client.CommitResult;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Commits the batches of an import in file order, and knows which prefix of the file is in the
 * table.
 */
public final class ImportCommits {
  private TableWriter writer;
  private final String unit;
  private final String advice;
  private final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
  private volatile long rowCount;
  private volatile long committedEnd;
  private volatile long snapshotId;

  /** The end of the last step of several commits, which is not atomic. */
  private volatile long stepEnd;

  private long submittedEnd;
  private volatile long unfinishedEnd;
  private @Nullable String sourcePosition;
  private boolean isStopped;

  /** A batch that ends at line or row {@code end} of the file. */
  private record Commit(int rowCount, long end, CompletableFuture<CommitResult> result) {}

  /**
   * {@code unit} names the positions in the file: line or row. {@code advice} says how to continue
   * after a failure.
   */
  public ImportCommits(TableWriter writer, String unit, String advice) {
    this.advice = advice;
    this.writer = writer;
    this.unit = unit;
  }

  /**
   * Closes the writer, and commits through {@code next}, whose source position is {@code position}.
   */
  public void replaceWriter(TableWriter next, @Nullable String position) {
    writer.close();
    writer = next;
    sourcePosition = position;
  }

  /** Starts a commit. Throws the error of an earlier one. */
  public void commitBatch(VectorSchemaRoot batch, long end) {
    commitBatch(batch, end, null);
  }

  /** A null {@code position} keeps the writer's source position. */
  public void commitBatch(VectorSchemaRoot batch, long end, @Nullable String position) {
    sourcePosition = position != null ? position : sourcePosition;
    Commit commit = recordCommit(batch.getRowCount(), end);
    try {
      var _ =
          (sourcePosition == null
                  ? writer.commitRowsAsync(batch)
                  : writer.commitRowsAsync(batch, sourcePosition))
              .whenComplete((result, error) -> {
                if (error == null) {
                  commit.result().complete(result);
                } else {
                  commit.result().completeExceptionally(error);
                }
              });
    } catch (RuntimeException | Error e) {
      commits.remove(commit);
      commit.result().completeExceptionally(e);
      throw e;
    }
    submittedEnd = end;
    checkCommits();
  }

  /** Records a commit before it is sent, so that {@link #describeOutcome} cannot miss it. */
  private synchronized Commit recordCommit(int batchRowCount, long end) {
    if (isStopped) {
      throw new CancellationException("The import was interrupted");
    }
    Commit commit = new Commit(batchRowCount, end, new CompletableFuture<>());
    commits.add(commit);
    return commit;
  }

  /**
   * Makes every later commit throw CancellationException. The returned future completes when the
   * earlier ones have an outcome. Thread-safe.
   */
  public synchronized CompletableFuture<?> stopCommits() {
    isStopped = true;
    return CompletableFuture.allOf(
            commits.stream().map(Commit::result).toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true);
  }

  /**
   * Records that the line or row {@code end} has effects beyond its own commit; 0 when they are
   * committed.
   */
  public void setUnfinishedEnd(long end) {
    unfinishedEnd = end;
  }

  /** Begins to apply the file up to {@code end} with several calls of {@link #commitPart}. */
  public void beginStep(long end) {
    stepEnd = end;
  }

  public void commitPart(VectorSchemaRoot batch) {
    commitBatch(batch, submittedEnd);
  }

  /** Waits for the commits of the step. */
  public void finishStep() {
    awaitCommits();
    submittedEnd = stepEnd;
    committedEnd = stepEnd;
  }

  public void awaitCommits() {
    writer.awaitCommits();
    // The callbacks that complete the recorded commits can run after the writer has returned.
    commits.forEach(commit -> commit.result().handle((_, _) -> true).join());
    countCommits();
  }

  /** Throws the error of a commit that has failed. */
  public void checkCommits() {
    countCommits();
    Commit first = commits.peek();
    if (first != null && first.result().isCompletedExceptionally()) {
      writer.awaitCommits();
    }
  }

  /**
   * Waits for the commits in flight and ends the writer. Throws the error of the first that failed.
   */
  public void finishCommits() {
    try {
      writer.close();
    } finally {
      stopCommits().join();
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

  public long getSubmittedEnd() {
    return submittedEnd;
  }

  public synchronized long getRowCount() {
    return rowCount;
  }

  public synchronized long getSnapshotId() {
    return snapshotId;
  }

  /** Says what was and was not committed. */
  public synchronized String describeOutcome() {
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
    long partialEnd = unfinishedEnd != 0 ? unfinishedEnd : stepEnd > committedEnd ? stepEnd : 0;
    if (partialEnd != 0) {
      return "The file is applied through %s %d, and partly through %s %d. Nothing later is. %s"
          .formatted(unit, Math.min(committedEnd, partialEnd - 1), unit, partialEnd, advice);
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
