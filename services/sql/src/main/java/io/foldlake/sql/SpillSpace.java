package io.foldlake.sql;

import io.foldlake.runtime.Scheduler;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;

/** Keeps the spill files of queries out of the disk's reserve, below which commits are refused. */
record SpillSpace(Scheduler scheduler, SqlLimits limits) {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** Returns the quota of a query that starts now. All quotas leave half of the space to others. */
  long computeQuotaBytes() {
    return Math.clamp(
        limits.unreservedDiskBytes().getAsLong() / 2 / limits.maxRunningCount(),
        0,
        limits.budget().spillBytes());
  }

  /** Fails a query that has files in {@code directory} when other writes fill the disk. */
  void watchQuery(Query query, Path directory) {
    scheduler.schedule(
        CHECK_INTERVAL,
        () -> {
          if (limits.unreservedDiskBytes().getAsLong() < 0 && hasFiles(directory)) {
            query
                .getOutcome()
                .completeExceptionally(
                    SqlLimits.createMemoryError("the disk has reached its reserve"));
          }
          if (!query.getOutcome().isDone()) {
            watchQuery(query, directory);
          }
        });
  }

  /** DuckDB keeps an empty file in a directory that it has used. */
  private static boolean hasFiles(Path directory) {
    File[] files = directory.toFile().listFiles(file -> file.length() > 0);
    return files != null && files.length > 0;
  }
}
