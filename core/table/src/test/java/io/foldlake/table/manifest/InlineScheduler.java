package io.foldlake.table.manifest;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Runs each task at once on the caller's thread, or holds tasks back until {@link #runHeldTasks}.
 */
final class InlineScheduler implements Scheduler {
  private final Random random;
  private final Deque<Runnable> heldTasks = new ArrayDeque<>();
  boolean holdsTasks;

  InlineScheduler(long seed) {
    random = new Random(seed);
  }

  void runHeldTasks() {
    while (!heldTasks.isEmpty()) {
      heldTasks.removeFirst().run();
    }
  }

  @Override
  public long generateRandomLong() {
    return random.nextLong();
  }

  @Override
  public void execute(Runnable task) {
    if (holdsTasks) {
      heldTasks.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public long getNanoTime() {
    throw new AssertionError("manifests depend on no clock");
  }

  @Override
  public long getCurrentTimeMillis() {
    throw new AssertionError("manifests depend on no clock");
  }

  @Override
  public Runnable schedule(Duration delay, Runnable task) {
    throw new AssertionError("manifests use no timer");
  }

  @Override
  public void sleep(Duration duration) {
    throw new AssertionError("manifests use no timer");
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    throw new AssertionError("manifests use no timer");
  }
}
