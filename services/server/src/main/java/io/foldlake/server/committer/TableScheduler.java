package io.foldlake.server.committer;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocking tasks of many tables on a bounded number of threads. Thread-safe.
 *
 * <p>Waiting tasks start in the order of their due times. A task is due when it is submitted, or
 * later if its table's previous task took more than an even share of the slots. A free slot is used
 * whatever the due time.
 *
 * <p>A task loses its slot after {@link #SLOT_TIMEOUT} and keeps running, so that tasks that wait
 * for a silent node do not delay the other tables.
 */
final class TableScheduler {
  static final Duration SLOT_TIMEOUT = Duration.ofMillis(250);

  /** A table's group grows while it waits, so an unbounded delay would raise its cost again. */
  static final Duration MAX_COST_DELAY = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final int slotCount;
  private final int maxThreadCount;
  private final long originNanos;
  private final PriorityQueue<Task> waitingTasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));

  /** In the order of their starts. */
  private final List<RunningTask> runningTasks = new ArrayList<>();

  private long taskCount;
  private boolean isTimerSet;

  private record Task(TableExecutor table, Runnable action, long dueNanos, long number) {}

  private record RunningTask(Task task, long startNanos) {}

  private final class TableExecutor implements Executor {
    long nextDueNanos;

    @Override
    public void execute(Runnable action) {
      addTask(this, action);
      startTasks();
    }
  }

  /** {@code maxThreadCount} also counts the tasks that have lost their slots. */
  TableScheduler(Scheduler scheduler, int slotCount, int maxThreadCount) {
    this.scheduler = scheduler;
    this.slotCount = slotCount;
    this.maxThreadCount = maxThreadCount;
    originNanos = scheduler.getNanoTime();
  }

  /** Returns the executor of one table, which does not block. Its tasks can run concurrently. */
  Executor createExecutor() {
    return new TableExecutor();
  }

  synchronized boolean hasWaitingTasks() {
    return !waitingTasks.isEmpty();
  }

  private long getElapsedNanos() {
    return scheduler.getNanoTime() - originNanos;
  }

  private synchronized void addTask(TableExecutor table, Runnable action) {
    for (RunningTask running : runningTasks) {
      // A task can submit its successor.
      if (running.task().table().equals(table)) {
        chargeTable(running);
      }
    }
    waitingTasks.add(
        new Task(table, action, Math.max(getElapsedNanos(), table.nextDueNanos), taskCount++));
  }

  private void chargeTable(RunningTask running) {
    long costNanos = getElapsedNanos() - running.startNanos();
    long delayNanos = costNanos * waitingTasks.size() / runningTasks.size();
    TableExecutor table = running.task().table();
    table.nextDueNanos =
        Math.max(
            table.nextDueNanos, getElapsedNanos() + Math.min(delayNanos, MAX_COST_DELAY.toNanos()));
  }

  private void startTasks() {
    for (RunningTask next = takeTask(); next != null; next = takeTask()) {
      RunningTask first = next;
      scheduler.execute(() -> runTasks(first));
    }
  }

  private void runTasks(RunningTask first) {
    RunningTask current = first;
    while (current != null) {
      try {
        current.task().action().run();
      } catch (RuntimeException | Error e) {
        finishTask(current);
        startTasks();
        throw e;
      }
      finishTask(current);
      current = takeTask();
      startTasks();
    }
  }

  private synchronized void finishTask(RunningTask running) {
    chargeTable(running);
    runningTasks.remove(running);
  }

  private synchronized @Nullable RunningTask takeTask() {
    if (waitingTasks.isEmpty() || runningTasks.size() >= maxThreadCount) {
      return null;
    }
    long nowNanos = getElapsedNanos();
    if (runningTasks.size() >= slotCount) {
      long oldestStartNanos = runningTasks.get(runningTasks.size() - slotCount).startNanos();
      long remainingNanos = oldestStartNanos + SLOT_TIMEOUT.toNanos() - nowNanos;
      if (remainingNanos > 0) {
        setTimer(Duration.ofNanos(remainingNanos));
        return null;
      }
    }
    runningTasks.add(new RunningTask(waitingTasks.remove(), nowNanos));
    return runningTasks.getLast();
  }

  private void setTimer(Duration delay) {
    if (!isTimerSet) {
      isTimerSet = true;
      scheduler.schedule(
          delay,
          () -> {
            synchronized (this) {
              isTimerSet = false;
            }
            startTasks();
          });
    }
  }
}
