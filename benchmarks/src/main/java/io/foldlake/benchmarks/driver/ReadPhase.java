package io.foldlake.benchmarks.driver;

import java.util.Locale;

/** The kinds of reads that the profile {@code reads} measures, in the order in which they run. */
public enum ReadPhase {
  SINGLE_LOOKUP,
  /** The same lookups with {@code min_snapshot_id}, which is the last acknowledged snapshot. */
  RECENT_LOOKUP,
  BATCHED_LOOKUP,
  FULL_SCAN,
  NARROW_SCAN,
  LIVE_READERS,
  CATCH_UP,
  /** Both scans again, after the writers have stopped and the table is compacted. */
  COMPACTED_SCAN;

  /** Returns the prefix of the phase's fields in the report. */
  String getFieldPrefix() {
    return name().toLowerCase(Locale.ROOT);
  }
}
