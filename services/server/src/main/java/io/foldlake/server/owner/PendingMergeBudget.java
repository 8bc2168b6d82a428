package io.foldlake.server.owner;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the metadata that the pending compactions of all tables hold until they are installed. A
 * table that has some can always plan again, since only a plan releases them. Small tables have a
 * further quarter of the budget, which large ones cannot take. Thread-safe.
 */
final class PendingMergeBudget {
  /** The decoded run, and the mapping of its rows to the output. */
  private static final int BYTES_PER_INPUT_RUN = 1024;

  /** Tables of ordinary bucket counts never wait, however small the heap is. */
  private static final long MIN_RUN_COUNT = 16_384;

  /** 128 buckets at the default {@code max_sorted_runs}. */
  private static final long MAX_SMALL_RUN_COUNT = 4096;

  private final long maxRunCount;
  private final RunCounts allTables = new RunCounts();
  private final RunCounts smallTables = new RunCounts();

  private static final class RunCounts {
    final Map<String, Long> countsByTableId = new HashMap<>();
    long totalCount;

    void setCount(String tableId, long count) {
      totalCount += count - countsByTableId.getOrDefault(tableId, 0L);
      countsByTableId.compute(tableId, (_, _) -> count == 0 ? null : count);
    }
  }

  PendingMergeBudget(long capacityBytes) {
    maxRunCount = Math.max(MIN_RUN_COUNT, capacityBytes / BYTES_PER_INPUT_RUN);
  }

  /** {@code ownedRunCount} is the number of sorted runs in this node's buckets of the table. */
  synchronized boolean allowsPlan(String tableId, long ownedRunCount) {
    return allTables.totalCount < maxRunCount
        || allTables.countsByTableId.containsKey(tableId)
        || (ownedRunCount <= MAX_SMALL_RUN_COUNT && smallTables.totalCount < maxRunCount / 4);
  }

  synchronized void recordRunCount(String tableId, long pendingRunCount, long ownedRunCount) {
    allTables.setCount(tableId, pendingRunCount);
    smallTables.setCount(tableId, ownedRunCount <= MAX_SMALL_RUN_COUNT ? pendingRunCount : 0);
  }
}
