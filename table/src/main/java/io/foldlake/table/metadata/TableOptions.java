package io.foldlake.table.metadata;

import java.util.Map;
import java.util.SortedMap;

/** The validated options of a table. */
public record TableOptions(
    long snapshotRetentionMillis,
    long changelogRetentionMillis,
    long consumerMaxLagMillis,
    long writerRetentionMillis,
    int maxSortedRuns) {
  /** Parses the public option names, applying defaults. Throws INVALID_ARGUMENT. */
  public static TableOptions parseOptions(Map<String, String> options) {
    throw new UnsupportedOperationException();
  }

  /** Returns every option in its public form. */
  public SortedMap<String, String> formatOptions() {
    throw new UnsupportedOperationException();
  }
}
