package io.foldlake.gateway.call;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The output of a streaming call. A {@link StreamPump} calls it from one thread at a time. */
public interface MessageSource extends AutoCloseable {
  CompletableFuture<?> READY = CompletableFuture.completedFuture(null);

  /**
   * Sends a bounded amount of output, or none, without waiting for input or storage. Returns a
   * future after which to call again, or null at the end of the stream.
   */
  @Nullable CompletableFuture<?> sendNext();

  @Override
  void close();
}
