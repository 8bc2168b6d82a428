package io.foldlake.benchmarks.workload;

import io.foldlake.benchmarks.verification.Projection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the drivers of one run must agree on.
 *
 * @param compactPreload whether the run starts from one sorted run per bucket
 * @param analysts null for a run without lookups and scans
 * @param sideTableCount the small tables beside the main one, each with a writer and a reader
 */
public record Workload(
    String profile,
    Traffic traffic,
    int bucketCount,
    boolean compactPreload,
    int writerCount,
    Readers readers,
    @Nullable Analysts analysts,
    int sideTableCount,
    Schedule schedule) {

  /** A reader of the whole table, whose buckets are divided among {@code parallelism} subtasks. */
  public record Job(List<String> columns, int parallelism) {
    public Projection getProjection() {
      return new Projection(columns, false);
    }
  }

  /**
   * The stream readers.
   *
   * @param pauseSeconds how long {@code pausedJob} waits before it starts
   */
  public record Readers(List<Job> liveJobs, @Nullable Job pausedJob, int pauseSeconds) {}

  /** Open-loop lookups of {@code batchKeyCount} keys each, spread over connections. */
  public record Lookups(int connectionCount, int keysPerSecond, int batchKeyCount) {}

  /** The lookups and the periodic scan. */
  public record Analysts(
      Lookups singleLookups, Lookups batchedLookups, Projection scanProjection) {}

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
        profile,
        skewed,
        bucketCount,
        compactPreload,
        writerCount,
        readers,
        analysts,
        sideTableCount,
        schedule);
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
        sideTableCount,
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
    Set<Projection> projections = new HashSet<>(List.of(Projection.FULL_ROW, getScanProjection()));
    readers.liveJobs().forEach(job -> projections.add(job.getProjection()));
    return projections;
  }

  public Projection getScanProjection() {
    return analysts == null ? Projection.CHARGES : analysts.scanProjection();
  }
}
