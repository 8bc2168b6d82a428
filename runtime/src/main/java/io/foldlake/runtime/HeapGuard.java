package io.foldlake.runtime;

import java.util.function.LongConsumer;

/**
 * Admits large allocations by the real state of the heap. Budgets bound the memory of ordinary
 * rows, but any read can meet a row of many megabytes. The heap belongs to the process, so this
 * state does too; without {@link #setAdmission}, as in a simulation, everything is admitted.
 */
public final class HeapGuard {
  /** Above any read-ahead or batch of ordinary rows. */
  private static final long MIN_GUARDED_BYTES = 6 << 20;

  private static volatile LongConsumer admission = _ -> {};

  private HeapGuard() {}

  public static void setAdmission(LongConsumer newAdmission) {
    admission = newAdmission;
  }

  /**
   * Call it before loading {@code sizeBytes} that are then decoded and copied. It can wait for
   * memory, and then throw BACKPRESSURE.
   */
  public static void awaitMemory(long sizeBytes) {
    if (sizeBytes >= MIN_GUARDED_BYTES) {
      awaitStreamMemory(sizeBytes);
    }
  }

  /** As {@link #awaitMemory}, for any size: clients decide how many streams are open. */
  public static void awaitStreamMemory(long sizeBytes) {
    NonBlocking.checkBlockingAllowed();
    admission.accept(sizeBytes);
  }
}
