package io.foldlake.node;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;

/**
 * Returns the heap of a node that only stores to the operating system. The serial collector grows
 * the old generation to its limit before it collects it, and an idle node never gets there. A full
 * collection of the few live megabytes is short.
 */
final class HeapTrimmer {
  private static final Duration INTERVAL = Duration.ofSeconds(20);
  private static final long MAX_IDLE_HEAP_BYTES = 32L << 20;

  private HeapTrimmer() {}

  static void scheduleTrimming(Scheduler scheduler) {
    scheduler.schedule(
        INTERVAL,
        () -> {
          if (Runtime.getRuntime().totalMemory() > MAX_IDLE_HEAP_BYTES) {
            System.gc();
          }
          scheduleTrimming(scheduler);
        });
  }
}
