package io.foldlake.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/**
 * A thread with a lower CPU priority. HotSpot ignores {@link Thread#setPriority} on Linux, where
 * {@code nice(2)} applies to the calling thread alone.
 */
final class BackgroundThread extends Thread {
  /** Gives about a tenth of a contended core, so that background work yields but never starves. */
  static final int NICE_INCREMENT = 10;

  BackgroundThread(Runnable task) {
    super(() -> {
      lowerPriority();
      task.run();
    });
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
      LoggerFactory.getLogger(BackgroundThread.class)
          .warn("Cannot lower the priority of a background thread", e);
    }
  }
}
