package io.foldlake.runtime;

import java.time.Duration;

/**
 * Admits large allocations by the real state of the heap. Budgets bound the memory of ordinary
 * rows, but any read can meet a row of many megabytes. The heap belongs to the process, so this
 * state does too; without {@link #setAdmission}, as in a simulation, everything is admitted.
 */
public final class HeapGuard {
  /** Above any read-ahead or batch of ordinary rows. */
  private static final long MIN_GUARDED_BYTES = 6 << 20;

  private static final Duration READ_DURATION = Duration.ofMillis(250);
  private static final Duration STREAM_START_DURATION = Duration.ofSeconds(2);

  /** The policy of a process. */
  public interface Admission {
    /**
     * Waits for room, and keeps it from others for {@code duration}, after which the heap's state
     * includes it. The result gives it up earlier. Throws BACKPRESSURE.
     */
    Runnable awaitMemory(long sizeBytes, Duration duration);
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
      admission.awaitMemory(sizeBytes, READ_DURATION);
    }
  }

  /**
   * As {@link #awaitMemory}, for any size, since clients decide how many streams are open. Run the
   * result when the stream ends.
   */
  public static Runnable awaitStreamMemory(long sizeBytes) {
    return admission.awaitMemory(sizeBytes, STREAM_START_DURATION);
  }
}
