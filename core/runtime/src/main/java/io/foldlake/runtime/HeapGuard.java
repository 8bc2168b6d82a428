package io.foldlake.runtime;

/**
 * Admits large allocations by the real state of the heap. Budgets bound the memory of ordinary
 * rows, but any read can meet a row of many megabytes. The heap belongs to the process, so this
 * state does too; without {@link #setAdmission}, as in a simulation, everything is admitted.
 */
public final class HeapGuard {
  /** Above any read-ahead or batch of ordinary rows. */
  private static final long MIN_GUARDED_BYTES = 6 << 20;

  /** The policy of a process. */
  public interface Admission {
    /** Waits for room, and returns the action that ends a stream's claim. Throws BACKPRESSURE. */
    Runnable awaitMemory(long sizeBytes, boolean isStream);
  }

  private static volatile Admission admission = (_, _) -> () -> {};

  private HeapGuard() {}

  public static void setAdmission(Admission newAdmission) {
    admission = newAdmission;
  }

  /**
   * Call it before loading {@code sizeBytes} that are then decoded and copied. It can wait for
   * memory, and then throw BACKPRESSURE.
   */
  public static void awaitMemory(long sizeBytes) {
    if (sizeBytes >= MIN_GUARDED_BYTES) {
      NonBlocking.checkBlockingAllowed();
      admission.awaitMemory(sizeBytes, false);
    }
  }

  /**
   * As {@link #awaitMemory}, for any size, since clients decide how many streams are open. Run the
   * result when the stream ends.
   */
  public static Runnable awaitStreamMemory(long sizeBytes) {
    return admission.awaitMemory(sizeBytes, true);
  }
}
