package io.foldlake.faulttests.simulation;

import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A virtual thread that runs on the event loop, one step between two blocking points at a time. */
final class SimulatedTask {
  private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();
  private static final long MONITOR_TIMEOUT_SECONDS = 30;

  private final EventLoop loop;
  private final Executor stepExecutor;
  private final Semaphore externalResumptions = new Semaphore(0);
  private Thread thread;
  private boolean isStepScheduled;
  private volatile boolean isWaiting;

  SimulatedTask(EventLoop loop, Executor stepExecutor) {
    this.loop = loop;
    this.stepExecutor = stepExecutor;
  }

  private static Constructor<?> findBuilderConstructor() {
    try {
      Constructor<?> constructor =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return constructor;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no virtual thread builder with a custom scheduler", e);
    }
  }

  void startTask(Runnable task) {
    try {
      thread =
          ((Thread.Builder) BUILDER_CONSTRUCTOR.newInstance((Executor) this::scheduleStep))
              .unstarted(task);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a virtual thread builder", e);
    }
    thread.start();
  }

  private void scheduleStep(Runnable continuation) {
    if (loop.isSimulationThread()) {
      isStepScheduled = true;
      stepExecutor.execute(() -> runStep(continuation));
    } else {
      externalResumptions.release();
      checkResumption();
    }
  }

  /**
   * A task can find a monitor held by one of the JVM's own threads. The loop then waits in real
   * time and continues the same step, so that the schedule still depends on the seed alone.
   */
  private void runStep(Runnable continuation) {
    while (true) {
      isStepScheduled = false;
      isWaiting = false;
      continuation.run();
      Thread.State state = thread.getState();
      if (isStepScheduled || state == Thread.State.TERMINATED) {
        return;
      }
      if (state == Thread.State.WAITING) {
        isWaiting = true;
        checkResumption();
        return;
      }
      if (state == Thread.State.TIMED_WAITING || !awaitExternalResumption()) {
        reportFailure(
            "a task in state="
                + state
                + " is in a timed JDK wait, or needs the monitor of a blocked task");
        return;
      }
    }
  }

  /** The loop does not run such a task again, which would otherwise look like a stalled node. */
  private void checkResumption() {
    if (isWaiting && externalResumptions.availablePermits() > 0) {
      // Reading the task's stack can schedule it again, which must not repeat this report.
      isWaiting = false;
      reportFailure("a waiting task was resumed by a thread outside the simulation");
    }
  }

  private void reportFailure(String message) {
    var failure = new IllegalStateException(message);
    failure.setStackTrace(thread.getStackTrace());
    loop.reportFailure(failure);
  }

  private boolean awaitExternalResumption() {
    try {
      return externalResumptions.tryAcquire(MONITOR_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
