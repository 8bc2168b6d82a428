package io.foldlake.format.parquet;

/** The least and greatest of some signed integers. */
record ValueRange(long min, long max) {
  /** Returns the range of {@code values[from, to)}, or [0, 0] if there are none. */
  static ValueRange computeRange(long[] values, int from, int to) {
    long min = from < to ? values[from] : 0;
    long max = min;
    for (int index = from; index < to; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return new ValueRange(min, max);
  }

  boolean isWithin(long lowerBound, long upperBound) {
    return min >= lowerBound && max <= upperBound;
  }
}
