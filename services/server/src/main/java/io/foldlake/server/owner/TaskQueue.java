package io.foldlake.server.owner;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs tasks, which must not throw, in order and at most {@code concurrency} at a time. */
final class TaskQueue {
  private final Executor executor;
  private final int concurrency;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int runningCount;

  TaskQueue(Executor executor, int concurrency) {
    this.executor = executor;
    this.concurrency = concurrency;
  }

  void addTask(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (runningCount == concurrency) {
        return;
      }
      runningCount++;
    }
    executor.execute(this::runTasks);
  }

  private void runTasks() {
    for (Runnable task = takeTask(); task != null; task = takeTask()) {
      task.run();
    }
  }

  private synchronized @Nullable Runnable takeTask() {
    if (tasks.isEmpty()) {
      runningCount--;
    }
    return tasks.poll();
  }
}
