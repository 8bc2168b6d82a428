package io.foldlake.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking-style code on a thread that must not block, such as an I/O thread, as long as its
 * data is cached. The code must have no effect that prevents running it again.
 */
public final class NonBlocking {
  private static final ThreadLocal<Boolean> IS_ACTIVE = ThreadLocal.withInitial(() -> false);

  private NonBlocking() {}

  private static final class WouldBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    WouldBlockException() {
      super(null, null, false, false);
    }
  }

  /** Returns the result of {@code task}, or null if it reached {@link #checkBlockingAllowed}. */
  public static <T> @Nullable T tryRun(Supplier<T> task) {
    boolean wasActive = isActive();
    IS_ACTIVE.set(true);
    try {
      return task.get();
    } catch (WouldBlockException e) {
      return null;
    } finally {
      IS_ACTIVE.set(wasActive);
    }
  }

  /** Returns whether the current thread is inside {@link #tryRun}. */
  public static boolean isActive() {
    return IS_ACTIVE.get();
  }

  /**
   * Abandons the enclosing {@link #tryRun}, if there is one. Call it before an operation blocks.
   */
  public static void checkBlockingAllowed() {
    if (isActive()) {
      throw new WouldBlockException();
    }
  }
}
