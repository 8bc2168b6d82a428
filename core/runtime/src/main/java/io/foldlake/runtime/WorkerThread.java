package io.foldlake.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/**
 * A thread that runs the tasks of one class. That of an elastic class has a lower CPU priority.
 * HotSpot ignores {@link Thread#setPriority} on Linux, where {@code nice(2)} applies to the calling
 * thread alone.
 */
final class WorkerThread extends Thread {
  /** Gives about a tenth of a contended core, so that elastic work yields but never starves. */
  static final int NICE_INCREMENT = 10;

  final WorkClass workClass;

  WorkerThread(WorkClass workClass, Runnable task) {
    super(() -> {
      if (workClass.isElastic()) {
        lowerPriority();
      }
      task.run();
    });
    this.workClass = workClass;
  }

  /** Returns the class of the calling thread; one outside the scheduler has {@code COMMIT}. */
  static WorkClass getCurrentClass() {
    return currentThread() instanceof WorkerThread worker ? worker.workClass : WorkClass.COMMIT;
  }

  @SuppressWarnings({"restricted", "ThreadPriorityCheck"})
  private static void lowerPriority() {
    if (!System.getProperty("os.name", "").equals("Linux")) {
      Thread.currentThread().setPriority(MIN_PRIORITY);
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle nice =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
      nice.invokeExact(NICE_INCREMENT);
    } catch (Throwable e) {
      LoggerFactory.getLogger(WorkerThread.class)
          .warn("Cannot lower the priority of a thread of an elastic class", e);
    }
  }
}
