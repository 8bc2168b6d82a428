package io.foldlake.table;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Runs every task at once on the calling thread, with seeded ids. */
final class SeededScheduler implements Scheduler {
  private final SplittableRandom random;

  SeededScheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public long getCurrentTimeMillis() {
    return 0;
  }

  @Override
  public long generateRandomLong() {
    return random.nextLong();
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Runnable schedule(Duration delay, Runnable task) {
    if (random.nextBoolean()) {
      task.run();
    }
    return () -> {};
  }

  @Override
  public void sleep(Duration duration) {}

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    return future.isDone();
  }
}
