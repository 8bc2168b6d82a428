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
 * therefore opens once a majority of the members has run since an open gate was seen. Otherwise,
 * and whenever the state is marked as outdated, a node must first compare the catalog with the
 * object store. Thread-safe.
 */
final class CatalogGate {
  /** Shorter than a client's timeout for one attempt. */
  private static final Duration HOLD_TIME = Duration.ofMillis(250);

  private final Set<String> witnessAddresses = new HashSet<>();
  private volatile CompletableFuture<Void> opening = new CompletableFuture<>();
  private volatile @Nullable String problem;
  private volatile @Nullable List<TokenState> copiedTokens;
  private boolean hasRestoreBegun;
  private boolean acceptsWitnesses = true;

  boolean isOpen() {
    return opening.isDone();
  }

  void openGate() {
    opening.complete(null);
  }

  /** Makes the gate wait for a further comparison with the object store. */
  synchronized void closeGate() {
    acceptsWitnesses = false;
    hasRestoreBegun = false;
    if (isOpen()) {
      problem = null;
      copiedTokens = null;
      opening = new CompletableFuture<>();
    }
  }

  /** Records that the process at {@code address} has seen an open gate since its start. */
  void addWitness(String address, List<String> memberAddresses) {
    synchronized (this) {
      witnessAddresses.add(address);
      if (hasRestoreBegun
          || !acceptsWitnesses
          || 2 * memberAddresses.stream().filter(witnessAddresses::contains).count()
              <= memberAddresses.size()) {
        return;
      }
      hasRestoreBegun = true;
    }
    openGate();
  }

  /** Returns true to one caller at a time, which then opens or closes the gate. */
  synchronized boolean beginRestore() {
    boolean isFirst = !hasRestoreBegun && !isOpen();
    hasRestoreBegun = true;
    return isFirst;
  }

  /** {@code laterTokens} are those of a catalog copy that is later than the leader's state. */
  void setProblem(String description, @Nullable List<TokenState> laterTokens) {
    if (laterTokens != null) {
      copiedTokens = laterTokens;
    }
    problem = description;
  }

  /** Returns why the comparison has failed so far, unless the gate is open. */
  @Nullable String findProblem() {
    return isOpen() ? null : problem;
  }

  /** Returns the latest tokens that are known. Throws until a comparison has looked for them. */
  List<TokenState> selectLatestTokens(List<TokenState> leaderTokens) {
    if (isOpen()) {
      return leaderTokens;
    }
    if (problem == null) {
      throw createRefusal();
    }
    List<TokenState> tokens = copiedTokens;
    return tokens == null ? leaderTokens : tokens;
  }

  /** Completes when the gate is open, or soon fails with TEMPORARILY_REFUSED. */
  CompletableFuture<Void> awaitOpening(Scheduler scheduler) {
    CompletableFuture<Void> current = opening;
    if (current.isDone()) {
      return current;
    }
    CompletableFuture<Void> wait = current.copy();
    scheduler.schedule(HOLD_TIME, () -> wait.completeExceptionally(createRefusal()));
    return wait;
  }

  FoldlakeException createRefusal() {
    return new FoldlakeException(
        ErrorCode.TEMPORARILY_REFUSED,
        "the catalog of the coordinators is not confirmed by the object store"
            + (problem == null ? " yet, since most of them have restarted" : ": " + problem));
  }
}
