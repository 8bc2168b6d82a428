package io.foldlake.coordinator;

import io.foldlake.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent callers share one read. A caller never joins a read that has begun, since its
 * result could predate the call.
 */
public final class SharedRead<T> {
  private final Supplier<T> readValue;
  private CompletableFuture<?> latestRead = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<T> queuedRead;

  /** {@code readValue} is never called concurrently. */
  public SharedRead(Supplier<T> readValue) {
    this.readValue = readValue;
  }

  public T getValue() {
    CompletableFuture<T> read;
    CompletableFuture<?> predecessor = null;
    synchronized (this) {
      if (queuedRead == null) {
        predecessor = latestRead;
        queuedRead = new CompletableFuture<>();
        latestRead = queuedRead;
      }
      read = queuedRead;
    }
    if (predecessor != null) {
      predecessor.handle((_, _) -> true).join();
      synchronized (this) {
        queuedRead = null;
      }
      try {
        read.complete(readValue.get());
      } catch (RuntimeException | Error e) {
        read.completeExceptionally(e);
      }
    }
    return Futures.join(read);
  }
}
