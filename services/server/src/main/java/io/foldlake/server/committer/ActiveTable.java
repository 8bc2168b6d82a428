package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One term of a table on this node, from the attempt to begin it until its committer has stopped.
 * It counts the sessions and requests that use the committer, so that none of them is refused
 * because the table becomes idle. Thread-safe.
 */
final class ActiveTable {
  private final CompletableFuture<Committer> committer = new CompletableFuture<>();
  private final long startNanos;
  private int userCount;
  private long acquisitionCount;
  private boolean isLastPassRunning;
  private @Nullable Long maintenanceMillis;

  ActiveTable(long startNanos) {
    this.startNanos = startNanos;
  }

  /** Completes when the term has begun, and fails if it cannot begin. */
  CompletableFuture<Committer> getCommitter() {
    return committer;
  }

  @Nullable Committer findCommitter() {
    return committer.state() == Future.State.SUCCESS ? committer.resultNow() : null;
  }

  /** Keeps the table active until {@link #releaseTable}, unless its committer is stopping. */
  synchronized void acquireTable() {
    userCount++;
    acquisitionCount++;
  }

  synchronized void releaseTable() {
    userCount--;
  }

  /** Returns whether the term began after {@code nanos}, and nothing has used it. */
  synchronized boolean isUnusedAndNewerThan(long nanos) {
    return acquisitionCount == 0 && startNanos - nanos > 0;
  }

  /**
   * Returns the task that suspends the table, if it has no user, no work and no such task. The
   * committer keeps serving during the last maintenance pass, and continues if it was used.
   */
  synchronized @Nullable Runnable pollSuspension() {
    Committer current = findCommitter();
    if (userCount > 0
        || isLastPassRunning
        || current == null
        || current.isStopping()
        || !current.isSettled()) {
      return null;
    }
    isLastPassRunning = true;
    long expectedAcquisitionCount = acquisitionCount;
    return () -> {
      try {
        stopIfUnused(expectedAcquisitionCount, current.getMaintenance().runLastPass());
      } finally {
        synchronized (this) {
          isLastPassRunning = false;
        }
      }
    };
  }

  private void stopIfUnused(long expectedAcquisitionCount, long nextPassMillis) {
    Committer current = requireNonNull(findCommitter());
    synchronized (this) {
      if (acquisitionCount == expectedAcquisitionCount && !current.isStopping()) {
        maintenanceMillis = nextPassMillis;
        current.stopCommitter();
      }
    }
  }

  /** Returns when maintenance is due, if the committer was stopped because the table is idle. */
  synchronized @Nullable Long findMaintenanceMillis() {
    return maintenanceMillis;
  }
}
