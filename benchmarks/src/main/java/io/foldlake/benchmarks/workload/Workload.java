package io.foldlake.benchmarks.workload;

import io.foldlake.benchmarks.verification.Projection;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the drivers of one run must agree on.
 *
 * @param compactPreload whether the run starts from one sorted run per bucket
 * @param analysts null for a run without lookups and scans
 */
public record Workload(
    String profile,
    Traffic traffic,
    int bucketCount,
    boolean compactPreload,
    int writerCount,
    Readers readers,
    @Nullable Analysts analysts,
    Schedule schedule) {

  /**
   * The stream readers.
   *
   * @param pauseSeconds how long one more full-row reader waits before it starts, or 0 for none
   */
  public record Readers(int fullRowCount, int billingCount, int pauseSeconds) {}

  /** The lookups, spread over connections, and the periodic scan. */
  public record Analysts(int connectionCount, int lookupsPerSecond, Projection scanProjection) {}

  public Workload withTraffic(int hotBucketPercent, MergeRule mergeRule) {
    Traffic skewed =
        new Traffic(
            traffic.seed(),
            traffic.rowCount(),
            traffic.changesPerSecond(),
            traffic.skew(),
            hotBucketPercent == 0 ? null : new Traffic.HotBucket(hotBucketPercent, bucketCount),
            mergeRule);
    return new Workload(
        profile, skewed, bucketCount, compactPreload, writerCount, readers, analysts, schedule);
  }

  public Workload withScanInterval(int intervalSeconds) {
    return new Workload(
        profile,
        traffic,
        bucketCount,
        compactPreload,
        writerCount,
        readers,
        analysts,
        schedule.withScanInterval(intervalSeconds));
  }

  /** The seed is part of the name, so a run never touches a table that it did not generate. */
  public String getTableName() {
    return "shipments_"
        + traffic.seed()
        + (traffic.mergeRule() == MergeRule.LAST_WRITE
            ? ""
            : "_" + traffic.mergeRule().getOptionValue());
  }

  /** Bounds a preload, a whole-table scan or a wait for another driver. */
  public Duration getStepTimeout() {
    return Duration.ofMinutes(10)
        .plusSeconds(traffic.rowCount() / 200_000 + schedule.getTotalSeconds());
  }

  public KeySample createKeySample() {
    return KeySample.createSample(traffic, schedule.getTotalSeconds());
  }

  /** Returns the projections whose digests the run compares. */
  public Set<Projection> listProjections() {
    return EnumSet.of(Projection.FULL_ROW, Projection.BILLING, getScanProjection());
  }

  public Projection getScanProjection() {
    return analysts == null ? Projection.CHARGES : analysts.scanProjection();
  }
}
