package io.foldlake.runtime;

import java.io.FileDescriptor;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Linux's {@code posix_fadvise}. It needs {@code --add-opens=java.base/java.io=ALL-UNNAMED}, and
 * does nothing without it or on another system. Advice never changes what a read returns.
 */
final class FileAdvice {
  /** Disables read-ahead. */
  static final int RANDOM = 1;

  /** Starts to read a range into the page cache, without waiting. */
  static final int WILL_NEED = 3;

  private static final @Nullable MethodHandle ADVISE =
      DescriptorFunctions.findFunction(
          "posix_fadvise",
          FunctionDescriptor.ofVoid(
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT));

  private FileAdvice() {}

  /** A {@code length} of 0 extends to the end of the file. */
  static void adviseRange(FileDescriptor descriptor, long offset, long length, int advice) {
    if (ADVISE == null) {
      return;
    }
    try {
      ADVISE.invokeExact(descriptor, offset, length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("posix_fadvise failed for advice=" + advice, e);
    }
  }
}
