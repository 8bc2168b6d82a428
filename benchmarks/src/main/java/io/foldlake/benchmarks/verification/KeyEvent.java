package io.foldlake.benchmarks.verification;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Comparator;

/**
 * The state of a sampled key at one position of the table's history.
 *
 * @param version the row's state, which is its {@code updated_at} under last write, or {@link
 *     #ABSENT}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record KeyEvent(long key, long snapshotId, int commitIndex, long version) {
  public static final long ABSENT = -1;

  /** The commit index of a state that was read from a whole snapshot. */
  public static final int END_OF_SNAPSHOT = Integer.MAX_VALUE;

  static final Comparator<KeyEvent> COMMIT_ORDER =
      Comparator.comparingLong(KeyEvent::snapshotId).thenComparingInt(KeyEvent::commitIndex);
}
