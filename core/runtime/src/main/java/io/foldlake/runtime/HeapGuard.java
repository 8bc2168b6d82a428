package io.foldlake.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    /** Waits until the heap has room for {@code sizeBytes}. Throws BACKPRESSURE. */
    void awaitMemory(long sizeBytes);

    /** See {@link HeapGuard#reserveReadMemory}. */
    default Runnable reserveReadMemory(long peakBytes) {
      return () -> {};
    }

    /** See {@link HeapGuard#tryReserveSpareReadMemory}. */
    default @Nullable Runnable tryReserveSpareReadMemory(long sizeBytes) {
      return () -> {};
    }

    /**
     * Reserves memory for the calling thread, which runs the result to end that. Throws
     * BACKPRESSURE.
     */
    default Runnable reserveMemory(long peakBytes) {
      return () -> {};
    }
  }

  private static volatile Admission admission = _ -> {};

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
      admission.awaitMemory(sizeBytes);
    }
  }

  /**
   * Reserves the peak of a read that lasts, such as a scan, at its entry and at any size, since
   * clients decide how many run. Any thread runs the result when the read ends. Throws
   * BACKPRESSURE, or LIMIT_EXCEEDED if the read can never fit.
   */
  public static Runnable reserveReadMemory(long peakBytes) {
    return admission.reserveReadMemory(peakBytes);
  }

  /**
   * Adds memory that only makes a read faster to its {@link #reserveReadMemory}, without waiting.
   * Returns null if other reads may need it.
   */
  public static @Nullable Runnable tryReserveSpareReadMemory(long sizeBytes) {
    return admission.tryReserveSpareReadMemory(sizeBytes);
  }

  /**
   * Runs {@code work}, which allocates up to {@code peakBytes} that no other budget covers. It can
   * wait for other such work and for memory, and then throw BACKPRESSURE. So {@code work} must not
   * wait for a task that reserves memory; a nested call on its own thread is part of it.
   */
  public static <T extends @Nullable Object> T callWithMemory(long peakBytes, Supplier<T> work) {
    Runnable release = reserveMemory(peakBytes);
    try {
      return work.get();
    } finally {
      release.run();
    }
  }

  /**
   * Makes the reservation of {@link #callWithMemory}. The same thread runs the result to end it.
   */
  public static Runnable reserveMemory(long peakBytes) {
    if (peakBytes < MIN_GUARDED_BYTES) {
      return () -> {};
    }
    NonBlocking.checkBlockingAllowed();
    return admission.reserveMemory(peakBytes);
  }

  /** As {@link #callWithMemory}, without a result. */
  public static void runWithMemory(long peakBytes, Runnable work) {
    var _ =
        callWithMemory(
            peakBytes,
            () -> {
              work.run();
              return true;
            });
  }
}
