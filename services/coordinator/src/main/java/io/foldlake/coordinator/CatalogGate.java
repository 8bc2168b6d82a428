package io.foldlake.coordinator;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the catalog requests of one leader's term until its state is known not to be an old
 * copy.
 *
 * <p>An acknowledged entry is on a majority, so it is lost only if a majority restarts. The gate
 * therefore opens once a majority of the members has run since an open gate was seen. Otherwise a
 * node must first compare the catalog with the object store. Thread-safe.
 */
final class CatalogGate {
  /** Shorter than a client's timeout for one attempt. */
  private static final Duration HOLD_TIME = Duration.ofMillis(250);

  private final CompletableFuture<Void> opening = new CompletableFuture<>();
  private final Set<String> witnessAddresses = new HashSet<>();
  private volatile @Nullable String problem;
  private boolean hasRestoreBegun;

  boolean isOpen() {
    return opening.isDone();
  }

  void openGate() {
    opening.complete(null);
  }

  /** Records that the process at {@code address} has seen an open gate since its start. */
  void addWitness(String address, List<String> memberAddresses) {
    synchronized (this) {
      witnessAddresses.add(address);
      if (hasRestoreBegun
          || 2 * memberAddresses.stream().filter(witnessAddresses::contains).count()
              <= memberAddresses.size()) {
        return;
      }
      hasRestoreBegun = true;
    }
    openGate();
  }

  /** Returns true to at most one caller, which restores the catalog and then opens the gate. */
  synchronized boolean beginRestore() {
    boolean isFirst = !hasRestoreBegun && !isOpen();
    hasRestoreBegun = true;
    return isFirst;
  }

  /** Lets another caller begin, after an entry of the restore was not appended. */
  synchronized void abortRestore() {
    hasRestoreBegun = false;
    witnessAddresses.clear();
  }

  void setProblem(String description) {
    problem = description;
  }

  /** Returns why the comparison has failed so far, unless the gate is open. */
  @Nullable String findProblem() {
    return isOpen() ? null : problem;
  }

  /** Completes when the gate is open, or soon fails with TEMPORARILY_REFUSED. */
  CompletableFuture<Void> awaitOpening(Scheduler scheduler) {
    if (isOpen()) {
      return opening;
    }
    CompletableFuture<Void> wait = opening.copy();
    scheduler.schedule(HOLD_TIME, () -> wait.completeExceptionally(createRefusal()));
    return wait;
  }

  FoldlakeException createRefusal() {
    return new FoldlakeException(
        ErrorCode.TEMPORARILY_REFUSED,
        "most coordinators have restarted, and their catalog is not yet confirmed by the object store"
            + (problem == null ? "" : ": " + problem));
  }
}
