package io.foldlake.format.parquet;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** Runs tasks on the test's thread, when the test advances the clock. */
final class ManualScheduler implements Scheduler {
  private record Task(long startNanos, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::startNanos));
  private long nowNanos;

  void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.element().startNanos <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.startNanos;
      task.action.run();
    }
    nowNanos = endNanos;
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getCurrentTimeMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public long generateRandomLong() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(new Task(nowNanos, task));
  }

  @Override
  public Runnable schedule(Duration delay, Runnable task) {
    Task scheduled = new Task(nowNanos + delay.toNanos(), task);
    tasks.add(scheduled);
    return () -> tasks.remove(scheduled);
  }

  @Override
  public void sleep(Duration duration) {
    advanceTime(duration);
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    advanceTime(timeout);
    return future.isDone();
  }
}
