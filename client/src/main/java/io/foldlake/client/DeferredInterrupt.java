package io.foldlake.client;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.concurrent.CancellationException;

/**
 * Lets a call wait for the outcome of a sent request after its thread's first interrupt. Otherwise
 * a paused gateway could apply that request after the caller's next one. For use by one thread.
 */
final class DeferredInterrupt implements AutoCloseable {
  private boolean isDeferred;
  private boolean isOutcomeUnknown;

  /** Returns whether an attempt of the call, which can have several requests, was unanswered. */
  boolean isOutcomeUnknown() {
    return isOutcomeUnknown;
  }

  void markOutcomeUnknown() {
    isOutcomeUnknown = true;
  }

  /** Throws {@link CancellationException} if the thread is or has been interrupted. */
  void checkInterrupt() {
    if (isDeferred || Thread.currentThread().isInterrupted()) {
      throw RetryPolicy.convertInterruption(new InterruptedException());
    }
  }

  /** Clears the status of the first interrupt, and throws COMMIT_UNKNOWN for a second one. */
  void deferInterrupt(CancellationException cause) {
    if (isDeferred) {
      throw new FoldlakeException(
          ErrorCode.COMMIT_UNKNOWN,
          "the calling thread was interrupted twice, and its request can still take effect",
          cause);
    }
    isDeferred = true;
    var unused = Thread.interrupted();
  }

  /** Restores the thread's interrupt status. */
  @Override
  public void close() {
    if (isDeferred) {
      Thread.currentThread().interrupt();
    }
  }
}
