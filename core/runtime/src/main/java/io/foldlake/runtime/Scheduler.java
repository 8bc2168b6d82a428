package io.foldlake.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The clock, threads and randomness of one node. A simulation replaces it to run the same code on
 * one thread.
 *
 * <p>Code written against it may block in {@link #sleep}, {@link #await}, {@link Futures#join} and
 * in the untimed methods of {@code java.util.concurrent} locks and semaphores, but never while it
 * holds a {@code synchronized} monitor. It starts no thread, reads no system clock and uses no
 * timed JDK wait. Where iteration order affects behavior, it avoids {@code Set.of}, {@code Map.of},
 * their {@code copyOf} forms and identity hash codes.
 */
public interface Scheduler {
  /** Returns a monotonic time. */
  long getNanoTime();

  /** Returns the wall-clock time, which can jump in both directions. */
  long getCurrentTimeMillis();

  /** Returns a random value, suitable as a unique id. */
  long generateRandomLong();

  /** Starts a task of the class {@code COMMIT} that may block. A failure of the task is logged. */
  void execute(Runnable task);

  /** As {@link #execute(Runnable)}, in a class. The caller bounds the number of elastic tasks. */
  default void execute(WorkClass workClass, Runnable task) {
    execute(task);
  }

  /** Returns the class of the calling task, which the tasks and calls that it waits for inherit. */
  default WorkClass getWorkClass() {
    return WorkClass.COMMIT;
  }

  /**
   * Returns the node's gate. A scheduler that does not share one never delays work for a prepare.
   */
  default CommitGate getCommitGate() {
    return new CommitGate(this);
  }

  /** Returns the node's budget. A scheduler that does not share one never limits retries. */
  default RetryBudget getRetryBudget() {
    return new RetryBudget(this);
  }

  default Executor getExecutor(WorkClass workClass) {
    return task -> execute(workClass, task);
  }

  /**
   * Starts a task that may block, after {@code delay}. Running the returned action cancels the
   * start.
   */
  Runnable schedule(Duration delay, Runnable task);

  /**
   * Blocks the calling task for {@code duration}. Throws CancellationException when the node stops.
   */
  void sleep(Duration duration);

  /**
   * Blocks until {@code future} is done, in any way, or {@code timeout} passes. Returns whether it
   * is done.
   */
  boolean await(CompletableFuture<?> future, Duration timeout);

  /** Starts a task that may block and returns its result. */
  default <T> CompletableFuture<T> submit(Supplier<T> task) {
    return submit(WorkClass.COMMIT, task);
  }

  /** As {@link #submit(Supplier)}, in a class. */
  default <T> CompletableFuture<T> submit(WorkClass workClass, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, getExecutor(workClass));
  }
}
