package io.foldlake.server.api;

import io.foldlake.format.RowBatch;
import org.jspecify.annotations.Nullable;

/** The results of a scan plan that the owners of a table compute, in any order. Thread-safe. */
public interface PlanResults extends AutoCloseable {
  /**
   * Returns the next result, null after the last, or an empty batch if none has arrived after a
   * short wait. Throws the failure of a bucket that no node could read.
   */
  @Nullable RowBatch takeRows();

  /**
   * Discards the results that no caller has taken, and from now on requests only those that {@link
   * #takeRows} waits for. No rows are lost.
   */
  void stopReadAhead();

  /** Stops the owners' work. */
  @Override
  void close();
}
