package io.foldlake.runtime;

import java.util.Locale;

/** The class of a task or a call, in descending priority. See docs/internals/scheduling.md. */
public enum WorkClass {
  /** Failure detection, which no load may delay. */
  CONTROL,
  /** What a commit waits for, and all work that has no other class. */
  COMMIT,
  /** Lookups, head reads and the delivery of new snapshots. */
  INTERACTIVE,
  /** Scans and readers that lag. */
  BULK,
  /** Large merges, repair, scrubbing and deletion. */
  BACKGROUND;

  /** Returns whether the work takes only the resources that the other classes leave. */
  public boolean isElastic() {
    return this == BULK || this == BACKGROUND;
  }

  /** Returns the name in counters and thread names. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
