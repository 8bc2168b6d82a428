package io.foldlake.server.access;

import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares linearizable reads of one table's head among lookups. A caller gets the result of a read
 * that starts after its call. Thread-safe.
 *
 * <p>A read costs more than a lookup, so concurrent callers' reads are an interval apart. The
 * interval grows while requests still arrive late in it, and otherwise shrinks, so that callers
 * that wait for their replies are hardly delayed. See journal/analyst-cpu.md and
 * journal/strict-lookups.md.
 */
final class HeadReader<T> {
  private static final long MIN_INTERVAL_NANOS = 250_000;
  private static final double GROWTH_FACTOR = 2;
  private static final double DECAY_FACTOR = 0.75;

  /** Keeps the reads of all busy owners together at about 2,000 a second. */
  private static final long INTERVAL_NANOS_PER_OWNER = 500_000;

  /** The limit of the interval with few owners, where a shorter one costs much and gains little. */
  private static final long SMALL_TABLE_INTERVAL_NANOS = 4_000_000;

  private final Scheduler scheduler;
  private final Supplier<T> read;
  private final IntSupplier ownerCount;

  /** The read that has callers and has not started. */
  private @Nullable Round nextRound;

  private boolean isRunning;
  private long lastRequestNanos;

  /** Only the running task accesses it. */
  private long intervalNanos = MIN_INTERVAL_NANOS;

  /** Ends the current or next pause early. */
  private CompletableFuture<Void> urgencySignal = new CompletableFuture<>();

  private final class Round {
    final CompletableFuture<T> head = new CompletableFuture<>();

    /** Completes after the actions that depend on {@link #head} have run. */
    final CompletableFuture<Void> end = new CompletableFuture<>();

    int requestCount;
  }

  HeadReader(Scheduler scheduler, Supplier<T> read, IntSupplier ownerCount) {
    this.scheduler = scheduler;
    this.read = read;
    this.ownerCount = ownerCount;
  }

  /**
   * The future is shared, so it must not be cancelled. A request that {@code isUrgent} waits for no
   * interval.
   */
  CompletableFuture<T> requestHead(boolean isUrgent) {
    return joinRound(isUrgent).head;
  }

  /**
   * Applies {@code search}, which must not block, to the head. All searches of one read run before
   * any of their results completes, so that their replies wake an event loop only once.
   */
  <R> CompletableFuture<R> searchHead(boolean isUrgent, Function<T, CompletableFuture<R>> search) {
    Round round = joinRound(isUrgent);
    return round.head.thenCompose(search).thenCombine(round.end, (result, _) -> result);
  }

  private Round joinRound(boolean isUrgent) {
    long nowNanos = scheduler.getNanoTime();
    Round round;
    CompletableFuture<Void> signal;
    boolean wasRunning;
    synchronized (this) {
      if (nextRound == null) {
        nextRound = new Round();
      }
      round = nextRound;
      round.requestCount++;
      lastRequestNanos = nowNanos;
      signal = urgencySignal;
      wasRunning = isRunning;
      isRunning = true;
    }
    if (isUrgent) {
      signal.complete(null);
    }
    if (!wasRunning) {
      scheduler.execute(WorkClass.INTERACTIVE, this::runRounds);
    }
    return round;
  }

  private void runRounds() {
    for (Round round = takeRound(); round != null; round = takeRound()) {
      long startNanos = scheduler.getNanoTime();
      Runnable completion = readHead(round.head);
      // Only requests that arrive before the replies show concurrency.
      boolean hasOverlap = hasRequestAfter(startNanos);
      completion.run();
      round.end.complete(null);
      if (hasOverlap) {
        scaleInterval(GROWTH_FACTOR);
      }
      if (hasOverlap || round.requestCount > 1) {
        pauseUntil(startNanos + intervalNanos);
      }
    }
  }

  /** Returns the action that completes {@code head}. */
  private Runnable readHead(CompletableFuture<T> head) {
    try {
      T snapshot = read.get();
      return () -> head.complete(snapshot);
    } catch (RuntimeException | OutOfMemoryError e) {
      return () -> head.completeExceptionally(e);
    }
  }

  private void scaleInterval(double factor) {
    intervalNanos =
        Math.clamp(
            (long) (factor * intervalNanos),
            MIN_INTERVAL_NANOS,
            Math.max(SMALL_TABLE_INTERVAL_NANOS, INTERVAL_NANOS_PER_OWNER * ownerCount.getAsInt()));
  }

  private void pauseUntil(long endNanos) {
    long durationNanos = endNanos - scheduler.getNanoTime();
    if (durationNanos >= MIN_INTERVAL_NANOS
        && !scheduler.await(getUrgencySignal(), Duration.ofNanos(durationNanos))) {
      scaleInterval(hasRequestAfter(endNanos - durationNanos / 2) ? GROWTH_FACTOR : DECAY_FACTOR);
    }
  }

  private synchronized CompletableFuture<Void> getUrgencySignal() {
    return urgencySignal;
  }

  private synchronized boolean hasRequestAfter(long timeNanos) {
    return nextRound != null && lastRequestNanos - timeNanos >= 0;
  }

  /** A null result ends the calling task. */
  private synchronized @Nullable Round takeRound() {
    Round round = nextRound;
    nextRound = null;
    urgencySignal = new CompletableFuture<>();
    isRunning = round != null;
    return round;
  }
}
