package io.foldlake.cli;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Delays the exit after SIGINT or SIGTERM until a sent request has an outcome. Otherwise a paused
 * gateway could apply that request after the user's next one.
 */
final class ShutdownGuard {
  private ShutdownGuard() {}

  static <T> T runRequest(Supplier<T> request) {
    Thread caller = Thread.currentThread();
    CompletableFuture<String> outcome = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              if (!outcome.isDone()) {
                // The client then ends an unsent or refused request, and repeats an unanswered one.
                caller.interrupt();
                System.err.println("Waiting for the outcome of the request");
                System.err.println(outcome.join());
              }
            }));
    try {
      T result = request.get();
      var _ = Thread.interrupted();
      outcome.complete("Interrupted, but the request took effect");
      return result;
    } catch (CancellationException e) {
      outcome.complete("Interrupted; the request had no effect");
      throw e;
    } catch (RuntimeException | Error e) {
      outcome.complete("Interrupted; the request failed: " + e.getMessage());
      throw e;
    }
  }
}
