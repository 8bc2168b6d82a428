package io.foldlake.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Operations on futures that keep the original exception type. */
public final class Futures {
  private Futures() {}

  /** Blocks for the result and rethrows a runtime failure unwrapped. */
  public static <T> T join(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw unwrapFailure(e) instanceof RuntimeException failure ? failure : e;
    }
  }

  /** Returns the cause of a {@link CompletionException}, or {@code failure} itself. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
