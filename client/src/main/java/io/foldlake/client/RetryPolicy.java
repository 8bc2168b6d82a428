package io.foldlake.client;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Spaces the attempts of one request and ends them at the retry timeout, which excludes pauses of
 * the process. Not thread-safe.
 */
final class RetryPolicy {
  private static final long MAX_DELAY_MILLIS = 200;

  private final Duration timeout;
  private int failureCount;
  private long firstFailureNanos;
  private long suspensionNanos;

  RetryPolicy(Duration timeout) {
    this.timeout = timeout;
  }

  void recordProgress() {
    failureCount = 0;
  }

  /** Excludes the time until {@link #resumeTimeout}, in which no attempt is repeated. */
  void suspendTimeout() {
    if (failureCount > 0) {
      suspensionNanos = ClientTimer.getRunningNanos();
    }
  }

  void resumeTimeout() {
    if (failureCount > 0) {
      firstFailureNanos += ClientTimer.getRunningNanos() - suspensionNanos;
    }
  }

  /** Records a failure and returns whether the request is retried. */
  boolean recordFailure(CallFailure failure) {
    long nowNanos = ClientTimer.getRunningNanos();
    if (failureCount++ == 0) {
      firstFailureNanos = nowNanos;
    }
    return failure.isRetryable()
        && Duration.ofNanos(nowNanos - firstFailureNanos).compareTo(timeout) < 0;
  }

  /** Returns the delay before the next attempt: exponential, with jitter. */
  long getDelayMillis() {
    long delayMillis = Math.min(MAX_DELAY_MILLIS, 5L << Math.min(failureCount, 10));
    return ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis + 1);
  }

  /** Waits before the next attempt, or throws if there is none. */
  void awaitRetry(CallFailure failure) {
    if (!recordFailure(failure)) {
      throw failure.createException();
    }
    awaitDelay();
  }

  void awaitDelay() {
    try {
      Thread.sleep(getDelayMillis());
    } catch (InterruptedException e) {
      throw convertInterruption(e);
    }
  }

  static CancellationException convertInterruption(InterruptedException cause) {
    Thread.currentThread().interrupt();
    CancellationException exception =
        new CancellationException("The calling thread was interrupted");
    exception.initCause(cause);
    return exception;
  }
}
