package io.foldlake.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/**
 * Lowers the CPU priority of single threads. HotSpot ignores {@link Thread#setPriority} on Linux,
 * where {@code setpriority(2)} applies to one thread.
 */
public final class ThreadPriority {
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD_ID = 0;

  /** Links the function at its first use. */
  @SuppressWarnings("restricted")
  private static final class Linux {
    static final MethodHandle SET_PRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.ofVoid(
                    ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
  }

  private ThreadPriority() {}

  /**
   * Returns the nice value of a class. Five steps are a third of the weight. {@code CONTROL} shares
   * the process's value with the I/O threads, so that no number of tasks keeps them from the core.
   */
  static int getNiceValue(WorkClass workClass) {
    return switch (workClass) {
      case CONTROL -> 0;
      case COMMIT -> 5;
      case INTERACTIVE -> 9;
      case BULK, BACKGROUND -> 17;
    };
  }

  @SuppressWarnings("ThreadPriorityCheck")
  static void lowerCurrentThread(WorkClass workClass) {
    if (System.getProperty("os.name", "").equals("Linux")) {
      lowerLinuxThread(CALLING_THREAD_ID, workClass);
    } else if (workClass.isElastic()) {
      Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
    }
  }

  /** {@code threadId} is the kernel's. */
  public static void lowerLinuxThread(int threadId, WorkClass workClass) {
    try {
      Linux.SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, getNiceValue(workClass));
    } catch (Throwable e) {
      LoggerFactory.getLogger(ThreadPriority.class)
          .warn("Cannot lower the priority of threadId={}", threadId, e);
    }
  }
}
