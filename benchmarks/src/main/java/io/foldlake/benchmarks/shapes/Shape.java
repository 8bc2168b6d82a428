package io.foldlake.benchmarks.shapes;

import java.util.Locale;
import java.util.SplittableRandom;

/** The workloads of the {@code shapes} profile. */
public enum Shape {
  UNIFORM_UPDATES,
  STRING_KEY,
  COMPOSITE_KEY,
  WIDE_ROWS,
  HOT_KEY,
  DELETE_STORM,
  ONE_BUCKET,
  MANY_BUCKETS,
  BULK_LOAD,
  TINY_COMMITS,
  IDLE_TABLE,
  SYNCHRONOUS_WRITER,
  LARGE_COMMIT,
  KILL_LEADER,
  KILL_COMMITTER,
  KILL_OWNER,
  PAUSE_LEADER,
  PAUSE_COMMITTER,
  PAUSE_OWNER;

  private static final int STEADY_COMMITS_PER_SECOND = 20;

  /**
   * What each of {@code writerCount} writers does.
   *
   * @param commitsPerSecond of one writer, or 0 for as many as {@code maxInFlightCount} allows
   */
  record Load(
      int writerCount,
      int commitsPerSecond,
      int maxInFlightCount,
      int minRowCount,
      int maxRowCount) {}

  /** Returns the prefix of the shape's table name and of its fields in the report. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the shape stops and starts processes, which needs a local cluster. */
  public boolean isFault() {
    return compareTo(KILL_LEADER) >= 0;
  }

  public boolean isPause() {
    return compareTo(PAUSE_LEADER) >= 0;
  }

  RowShape getRowShape() {
    return switch (this) {
      case STRING_KEY -> RowShape.STRING_KEY;
      case COMPOSITE_KEY -> RowShape.COMPOSITE_KEY;
      case WIDE_ROWS -> RowShape.WIDE;
      default -> RowShape.INTEGER_KEY;
    };
  }

  int getBucketCount(int defaultCount) {
    return switch (this) {
      case ONE_BUCKET -> 1;
      case MANY_BUCKETS -> 1024;
      default -> defaultCount;
    };
  }

  /** Converts a count of narrow rows into the count of this shape's rows of about that size. */
  int scaleRowCount(long rowCount) {
    return Math.clamp(this == WIDE_ROWS ? rowCount / 8 : rowCount, 1, Integer.MAX_VALUE);
  }

  Load getLoad(int writerCount, long changesPerSecond) {
    int rowCount = scaleRowCount(changesPerSecond / writerCount / STEADY_COMMITS_PER_SECOND);
    return switch (this) {
      case TINY_COMMITS -> new Load(100, 100, 64, 1, 8);
      case IDLE_TABLE -> new Load(1, 2, 1, 1, 8);
      case SYNCHRONOUS_WRITER -> new Load(1, 0, 1, 1, 8);
      default -> new Load(writerCount, STEADY_COMMITS_PER_SECOND, 64, rowCount, rowCount);
    };
  }

  /**
   * Returns the key of change number {@code changeIndex} among {@code keyCount} keys, or its
   * complement for a delete.
   */
  int generateKey(long changeIndex, int keyCount, SplittableRandom random) {
    return switch (this) {
      case BULK_LOAD -> Math.toIntExact(changeIndex);
      case HOT_KEY -> random.nextBoolean() ? 0 : random.nextInt(keyCount);
      case DELETE_STORM -> {
        // Passes over all keys in a scattered order, which alternately delete and insert them.
        int key = (int) (changeIndex % keyCount * Integer.MAX_VALUE % keyCount);
        yield changeIndex / keyCount % 2 == 0 ? ~key : key;
      }
      case LARGE_COMMIT ->
          random.nextInt(10) == 0 ? ~random.nextInt(keyCount) : random.nextInt(keyCount);
      default -> random.nextInt(keyCount);
    };
  }
}
