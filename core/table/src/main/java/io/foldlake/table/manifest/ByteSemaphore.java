package io.foldlake.table.manifest;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the total size of concurrent work, first come, first served. Work under 1 MiB is free. */
final class ByteSemaphore {
  private static final int PERMIT_BYTES = 1 << 20;

  private final int permitCount;
  private final Semaphore permits;

  ByteSemaphore(long capacityBytes) {
    permitCount = Math.clamp(capacityBytes / PERMIT_BYTES, 1, Integer.MAX_VALUE);
    permits = new Semaphore(permitCount, true);
  }

  /** Work that exceeds the capacity runs alone. Calls must not nest. */
  <T> T runWork(long sizeBytes, Supplier<T> work) {
    int count = (int) Math.min(sizeBytes / PERMIT_BYTES, permitCount);
    if (count == 0) {
      return work.get();
    }
    permits.acquireUninterruptibly(count);
    try {
      return work.get();
    } finally {
      permits.release(count);
    }
  }
}
