package io.foldlake.server.owner;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks, which must not throw, in order and at most {@code concurrency} at a time. The waiting
 * tasks have a bounded size.
 */
public final class TaskQueue {
  private static final int TASK_OVERHEAD_BYTES = 1024;

  private final Executor executor;
  private final int concurrency;
  private final long capacityBytes;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private long queuedBytes;
  private int runningCount;

  private record Task(Runnable action, long sizeBytes) {}

  public TaskQueue(Executor executor, int concurrency, long capacityBytes) {
    this.executor = executor;
    this.concurrency = concurrency;
    this.capacityBytes = capacityBytes;
  }

  /**
   * Adds a task that retains {@code sizeBytes}. Throws BACKPRESSURE if the queue is full; an empty
   * one takes any size.
   */
  public void addTask(Runnable action, long sizeBytes) {
    synchronized (this) {
      Task task = new Task(action, TASK_OVERHEAD_BYTES + sizeBytes);
      if (!tasks.isEmpty() && queuedBytes + task.sizeBytes > capacityBytes) {
        throw new FoldlakeException(
            ErrorCode.BACKPRESSURE,
            "the owner's queue is full: taskCount=%d, queuedBytes=%d, capacityBytes=%d"
                .formatted(tasks.size(), queuedBytes, capacityBytes));
      }
      tasks.add(task);
      queuedBytes += task.sizeBytes;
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
    Task task = tasks.poll();
    if (task == null) {
      runningCount--;
      return null;
    }
    queuedBytes -= task.sizeBytes;
    return task.action;
  }
}
