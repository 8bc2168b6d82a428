package io.foldlake.server.owner;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the metadata that the pending compactions of all tables hold until they are installed. A
 * table that has some can always plan again, since only a plan releases them. Thread-safe.
 */
final class PendingMergeBudget {
  /** The decoded run, and the mapping of its rows to the output. */
  private static final int BYTES_PER_INPUT_RUN = 1024;

  /** Tables of ordinary bucket counts never wait, however small the heap is. */
  private static final long MIN_RUN_COUNT = 16_384;

  private final long maxRunCount;
  private final Map<String, Long> runCountsByTableId = new HashMap<>();
  private long totalRunCount;

  PendingMergeBudget(long capacityBytes) {
    maxRunCount = Math.max(MIN_RUN_COUNT, capacityBytes / BYTES_PER_INPUT_RUN);
  }

  synchronized boolean allowsPlan(String tableId) {
    return totalRunCount < maxRunCount || runCountsByTableId.containsKey(tableId);
  }

  synchronized void recordRunCount(String tableId, long runCount) {
    totalRunCount += runCount - runCountsByTableId.getOrDefault(tableId, 0L);
    runCountsByTableId.compute(tableId, (_, _) -> runCount == 0 ? null : runCount);
  }
}
