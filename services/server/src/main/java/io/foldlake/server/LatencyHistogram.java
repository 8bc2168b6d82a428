package io.foldlake.server;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Counts durations in fixed buckets, so that the histograms of nodes can be added. Thread-safe. */
public final class LatencyHistogram {
  /** Inclusive upper bounds, six for each power of ten, from 0.1 ms to 70 s. */
  private static final long[] BOUND_NANOS =
      LongStream.iterate(10_000, scale -> scale <= 1_000_000_000, scale -> scale * 10)
          .flatMap(scale -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * scale))
          .toArray();

  /** The last bucket has no upper bound. */
  public static final int BUCKET_COUNT = BOUND_NANOS.length + 1;

  /** The number of durations in each bucket, and their sum. */
  public record Counts(long[] bucketCounts, long sumNanos) {}

  private final LongAdder[] buckets =
      Stream.generate(LongAdder::new).limit(BUCKET_COUNT).toArray(LongAdder[]::new);
  private final LongAdder sumNanos = new LongAdder();

  public static double getUpperBoundSeconds(int bucket) {
    return bucket < BOUND_NANOS.length ? BOUND_NANOS[bucket] / 1e9 : Double.POSITIVE_INFINITY;
  }

  public void recordDuration(long durationNanos) {
    int index = Arrays.binarySearch(BOUND_NANOS, durationNanos);
    buckets[index < 0 ? -index - 1 : index].increment();
    sumNanos.add(durationNanos);
  }

  public Counts getCounts() {
    return new Counts(Stream.of(buckets).mapToLong(LongAdder::sum).toArray(), sumNanos.sum());
  }
}
