package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import java.time.Duration;

/**
 * The resources of the queries of one node.
 *
 * @param memoryBytes DuckDB's memory, which the running queries share
 * @param threadCount the threads that can work on one query
 * @param timeout from the arrival of a query until its last row is sent
 */
public record SqlLimits(
    long memoryBytes,
    int threadCount,
    int maxRunningCount,
    int maxQueuedCount,
    Duration timeout,
    ProcessMemory processMemory) {
  /** About what one thread needs for the partial hash tables of an aggregate. */
  private static final long THREAD_BYTES = 24 << 20;

  static FoldlakeException createMemoryError(String cause) {
    return FoldlakeException.limitExceeded(
        "the SQL memory of this gateway is exhausted: %s", cause);
  }

  public static SqlLimits deriveLimits(
      long memoryBytes, int coreCount, ProcessMemory processMemory) {
    int threadCount = Math.clamp(memoryBytes / THREAD_BYTES, 1, coreCount);
    return new SqlLimits(
        memoryBytes,
        threadCount,
        Math.clamp(threadCount, 4, 16),
        512,
        Duration.ofMinutes(10),
        processMemory);
  }
}
