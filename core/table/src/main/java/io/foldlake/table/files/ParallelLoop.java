package io.foldlake.table.files;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.NonBlocking;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the iterations of a loop on the calling task, and on more tasks once the loop has lasted a
 * while. A short loop over cached data starts no task, and one that waits for I/O overlaps its
 * waits.
 */
public final class ParallelLoop {
  private static final Duration TASK_START_DELAY = Duration.ofMillis(2);
  private static final int MAX_TASK_COUNT = 8;

  private final WorkClass workClass;
  private final int iterationCount;
  private final IntConsumer body;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  private ParallelLoop(WorkClass workClass, int iterationCount, IntConsumer body) {
    this.workClass = workClass;
    this.iterationCount = iterationCount;
    this.body = body;
  }

  /** Calls {@code body} for each index below {@code iterationCount}; rethrows the first failure. */
  public static void runIterations(Scheduler scheduler, int iterationCount, IntConsumer body) {
    if (iterationCount <= 1 || NonBlocking.isActive()) {
      for (int index = 0; index < iterationCount; index++) {
        body.accept(index);
      }
      return;
    }
    ParallelLoop loop = new ParallelLoop(scheduler.getWorkClass(), iterationCount, body);
    Runnable cancelStart =
        scheduler.schedule(TASK_START_DELAY, () -> loop.startTasks(scheduler, 1));
    loop.runRemainingIterations();
    cancelStart.run();
    Futures.join(loop.completion);
  }

  /**
   * The number of tasks doubles with each delay, so that a loop of a few milliseconds wakes few.
   */
  private void startTasks(Scheduler scheduler, int runningCount) {
    int remainingCount = iterationCount - nextIndex.get();
    if (remainingCount > runningCount && 2 * runningCount < MAX_TASK_COUNT) {
      scheduler.schedule(TASK_START_DELAY, () -> startTasks(scheduler, 2 * runningCount));
    }
    int taskCount = Math.min(runningCount, remainingCount);
    for (int task = 0; task < taskCount; task++) {
      scheduler.execute(workClass, this::runRemainingIterations);
    }
  }

  private void runRemainingIterations() {
    for (int index = nextIndex.getAndIncrement();
        index < iterationCount;
        index = nextIndex.getAndIncrement()) {
      try {
        if (firstFailure.get() == null) {
          body.accept(index);
        }
      } catch (RuntimeException | Error e) {
        firstFailure.compareAndSet(null, e);
      }
      if (finishedCount.incrementAndGet() == iterationCount) {
        Throwable failure = firstFailure.get();
        if (failure == null) {
          completion.complete(true);
        } else {
          completion.completeExceptionally(failure);
        }
      }
    }
  }
}
