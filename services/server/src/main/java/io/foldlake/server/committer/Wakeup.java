package io.foldlake.server.committer;

import java.util.concurrent.CompletableFuture;

/** Ends the wait of one task. Thread-safe. */
final class Wakeup {
  private volatile CompletableFuture<Void> signal = new CompletableFuture<>();

  /** Returns the result of the last {@link #renewSignal}. */
  CompletableFuture<Void> getSignal() {
    return signal;
  }

  void wakeTask() {
    signal.complete(null);
  }

  /**
   * Returns the future that later wake-ups complete. The task calls it before it reads its inputs.
   */
  CompletableFuture<Void> renewSignal() {
    CompletableFuture<Void> renewed = new CompletableFuture<>();
    signal = renewed;
    return renewed;
  }
}
