package io.foldlake.faulttests.simulation;

import io.foldlake.runtime.Futures;
import java.io.PrintStream;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Virtual time and the single thread that runs every simulated task. A task is a virtual thread
 * whose continuations are events, so blocking code interleaves only where it blocks, in an order
 * that the seed determines.
 */
final class EventLoop {

  private static final long MAX_INHERITED_DIRECT_BYTES = 128 << 20;

  private final SplittableRandom random;
  private final Thread loopThread = Thread.currentThread();
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long eventCount;
  private long traceHash;
  private volatile Throwable failure;

  private record Event(long timeNanos, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos == other.timeNanos
          ? Long.compare(number, other.number)
          : Long.compare(timeNanos, other.timeNanos);
    }
  }

  EventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  SplittableRandom getRandom() {
    return random;
  }

  boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  long getNowNanos() {
    return nowNanos;
  }

  /** Returns a digest of the times of all events so far, which two runs of one seed must share. */
  long getTraceHash() {
    return traceHash;
  }

  boolean isSimulationThread() {
    return Thread.currentThread().isVirtual() || Thread.currentThread().equals(loopThread);
  }

  void addEvent(long delayNanos, Runnable action) {
    if (!isSimulationThread()) {
      reportFailure(
          new IllegalStateException(
              "thread="
                  + Thread.currentThread().getName()
                  + " is outside the simulation and added an event"));
      return;
    }
    events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, action));
  }

  void reportFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** Runs events until {@code completion} is done, and rethrows the first failure of any task. */
  void runUntil(CompletableFuture<?> completion, Duration timeLimit) {
    releaseDirectMemory();
    PrintStream originalError = System.err;
    System.setErr(new ErrorLogMonitor(originalError, this::reportFailure));
    try {
      runEvents(completion, timeLimit);
    } finally {
      System.setErr(originalError);
    }
  }

  /**
   * Only a collection frees the direct buffers of earlier runs. A task that reached their limit
   * would wait for the JVM's reference handler, outside the simulation.
   */
  private static void releaseDirectMemory() {
    if (ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .anyMatch(pool -> pool.getMemoryUsed() > MAX_INHERITED_DIRECT_BYTES)) {
      System.gc();
    }
  }

  private void runEvents(CompletableFuture<?> completion, Duration timeLimit) {
    while (!completion.isDone() && failure == null) {
      Event event = events.poll();
      if (event == null || event.timeNanos() > timeLimit.toNanos()) {
        throw new AssertionError("the simulation did not finish within timeLimit=" + timeLimit);
      }
      nowNanos = event.timeNanos();
      traceHash = traceHash * 31 + nowNanos;
      event.action().run();
    }
    if (failure != null) {
      throw new AssertionError(
          "a task failed at time=" + Duration.ofNanos(nowNanos) + ": " + failure, failure);
    }
    Futures.join(completion);
  }
}
