package io.foldlake.benchmarks.workload;

import io.foldlake.benchmarks.verification.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The named workloads of {@code foldlake bench}. */
public enum Profile {
  PEER,
  HOST,
  /** The load of {@link #DUNMORE} for each owner, on 16 nodes of one machine. */
  REHEARSAL,
  DUNMORE,
  /** {@link #DUNMORE} at five times the rate, with varied jobs, batched lookups and side tables. */
  PEAK,
  /** The traffic of {@link #HOST} on a smaller table, with one kind of read at a time. */
  READS,
  /** Other rows, keys and commit sizes, and node failures, one at a time. */
  SHAPES;

  private static final int MIN_DRAWN_PARALLELISM = 4;
  private static final int MAX_DRAWN_PARALLELISM = 32;
  private static final int BATCH_KEY_COUNT = 1000;
  private static final int BATCHED_KEYS_PER_CONNECTION_SECOND = 10_000;

  /**
   * The sizes of a profile, which options can override.
   *
   * @param readerParallelism the subtasks of each reader, or 0 to draw them from the seed
   */
  public record Sizes(
      long rowCount,
      long changesPerSecond,
      int durationSeconds,
      int bucketCount,
      int writerCount,
      int readerCount,
      int lookupsPerSecond,
      int readerParallelism,
      int batchedKeysPerSecond,
      int sideTableCount) {}

  public Sizes getDefaultSizes() {
    return switch (this) {
      case PEER -> new Sizes(32_000_000, 400_000, 60, 16, 16, 1, 0, 1, 0, 0);
      case HOST -> new Sizes(100_000_000, 200_000, 300, 256, 64, 40, 20_000, 1, 0, 0);
      case REHEARSAL -> new Sizes(40_000_000, 100_000, 45, 256, 64, 40, 0, 1, 0, 0);
      case READS -> new Sizes(16_000_000, 100_000, 20, 256, 16, 40, 20_000, 1, 0, 0);
      case SHAPES -> new Sizes(4_000_000, 100_000, 20, 64, 16, 0, 0, 1, 0, 0);
      case DUNMORE -> new Sizes(3_000_000_000L, 400_000, 3600, 256, 64, 40, 20_000, 16, 0, 0);
      case PEAK ->
          new Sizes(10_000_000_000L, 2_000_000, 900, 1024, 64, 40, 20_000, 0, 500_000, 1000);
    };
  }

  public int getDefaultNodeCount() {
    return switch (this) {
      case PEER -> 1;
      case REHEARSAL -> 16;
      default -> 4;
    };
  }

  /** Returns the memory limit of a local node, or null for a share of the machine's memory. */
  public @Nullable String getDefaultNodeMemory() {
    return this == REHEARSAL ? "3g" : null;
  }

  /** Many JVMs that share a machine and a low rate need longer to compile their hot code. */
  public int getMaxDefaultWarmupSeconds() {
    return this == REHEARSAL ? 90 : 30;
  }

  public int getDefaultReplicaCount() {
    return this == PEER ? 1 : 3;
  }

  public Workload createWorkload(Sizes sizes, long seed, int warmupSeconds) {
    Traffic traffic =
        new Traffic(
            seed,
            sizes.rowCount,
            sizes.changesPerSecond,
            this == PEER ? Traffic.Skew.ZIPF : Traffic.Skew.MOVING);
    Workload.Analysts analysts = sizes.lookupsPerSecond == 0 ? null : createAnalysts(sizes);
    Schedule schedule =
        Schedule.createSchedule(
            warmupSeconds, sizes.durationSeconds, analysts != null && this != READS);
    return new Workload(
        name().toLowerCase(Locale.ROOT),
        traffic,
        sizes.bucketCount,
        this == PEER,
        sizes.writerCount,
        createReaders(sizes, seed, schedule),
        analysts,
        sizes.sideTableCount,
        schedule);
  }

  /** Returns whether the profile's own table is too large for one machine. */
  public boolean needsCluster() {
    return this == DUNMORE || this == PEAK;
  }

  private Workload.Analysts createAnalysts(Sizes sizes) {
    return new Workload.Analysts(
        new Workload.Lookups(needsCluster() ? 200 : 64, sizes.lookupsPerSecond, 1),
        new Workload.Lookups(
            Math.ceilDiv(sizes.batchedKeysPerSecond, BATCHED_KEYS_PER_CONNECTION_SECOND),
            sizes.batchedKeysPerSecond,
            BATCH_KEY_COUNT),
        needsCluster() ? Projection.FILTERED_CHARGES : Projection.CHARGES);
  }

  private Workload.Readers createReaders(Sizes sizes, long seed, Schedule schedule) {
    SplittableRandom columnRandom = new SplittableRandom(seed);
    SplittableRandom parallelismRandom = columnRandom.split();
    Function<Projection, Workload.Job> createJob =
        projection ->
            new Workload.Job(
                projection.columns(),
                sizes.readerParallelism > 0
                    ? sizes.readerParallelism
                    : parallelismRandom.nextInt(MIN_DRAWN_PARALLELISM, MAX_DRAWN_PARALLELISM + 1));
    List<Workload.Job> liveJobs = new ArrayList<>();
    while (liveJobs.size() < Math.ceilDiv(sizes.readerCount, 4)) {
      liveJobs.add(createJob.apply(Projection.FULL_ROW));
    }
    while (liveJobs.size() < sizes.readerCount) {
      liveJobs.add(
          createJob.apply(
              this == PEAK ? Projection.drawFourColumns(columnRandom) : Projection.BILLING));
    }
    int pauseSeconds =
        switch (this) {
          case DUNMORE -> Math.ceilDiv(sizes.durationSeconds, 2);
          case PEAK -> Math.ceilDiv(2 * sizes.durationSeconds, 3);
          default -> 0;
        };
    if (liveJobs.isEmpty()) {
      // Verification needs the changelog, so one reader folds it after the traffic has ended.
      pauseSeconds = schedule.getTotalSeconds();
    }
    return new Workload.Readers(
        liveJobs, pauseSeconds == 0 ? null : createJob.apply(Projection.FULL_ROW), pauseSeconds);
  }
}
