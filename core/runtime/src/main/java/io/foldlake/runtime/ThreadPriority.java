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
  /** Gives about a tenth of a contended core, so that a thread yields but never starves. */
  static final int LOW_NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD_ID = 0;

  private ThreadPriority() {}

  @SuppressWarnings("ThreadPriorityCheck")
  static void lowerCurrentThread() {
    if (System.getProperty("os.name", "").equals("Linux")) {
      lowerLinuxThread(CALLING_THREAD_ID);
    } else {
      Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
    }
  }

  /** {@code threadId} is the kernel's. */
  @SuppressWarnings("restricted")
  public static void lowerLinuxThread(int threadId) {
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
      setPriority.invokeExact(PRIO_PROCESS, threadId, LOW_NICE_VALUE);
    } catch (Throwable e) {
      LoggerFactory.getLogger(ThreadPriority.class)
          .warn("Cannot lower the priority of threadId={}", threadId, e);
    }
  }
}
