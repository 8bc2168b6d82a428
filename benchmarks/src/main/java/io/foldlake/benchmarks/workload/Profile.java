package io.foldlake.benchmarks.workload;

import io.foldlake.benchmarks.verification.Projection;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The named workloads of {@code foldlake bench}. */
public enum Profile {
  PEER,
  HOST,
  /** The load of {@link #DUNMORE} for each owner, on 16 nodes of one machine. */
  REHEARSAL,
  DUNMORE,
  /** The traffic of {@link #HOST} on a smaller table, with one kind of read at a time. */
  READS,
  /** Other rows, keys and commit sizes, and node failures, one at a time. */
  SHAPES;

  /** The sizes of a profile, which options can override. */
  public record Sizes(
      long rowCount,
      long changesPerSecond,
      int durationSeconds,
      int bucketCount,
      int writerCount,
      int readerCount,
      int lookupsPerSecond) {}

  public Sizes getDefaultSizes() {
    return switch (this) {
      case PEER -> new Sizes(32_000_000, 400_000, 60, 16, 16, 1, 0);
      case HOST -> new Sizes(100_000_000, 200_000, 300, 256, 64, 40, 20_000);
      case REHEARSAL -> new Sizes(40_000_000, 100_000, 45, 256, 64, 40, 0);
      case READS -> new Sizes(16_000_000, 100_000, 20, 256, 16, 40, 20_000);
      case SHAPES -> new Sizes(4_000_000, 100_000, 20, 64, 16, 0, 0);
      case DUNMORE -> new Sizes(3_000_000_000L, 400_000, 3600, 256, 64, 40, 20_000);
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
    Workload.Analysts analysts =
        sizes.lookupsPerSecond == 0
            ? null
            : this == DUNMORE
                ? new Workload.Analysts(200, sizes.lookupsPerSecond, Projection.FILTERED_CHARGES)
                : new Workload.Analysts(64, sizes.lookupsPerSecond, Projection.CHARGES);
    Schedule schedule =
        Schedule.createSchedule(
            warmupSeconds, sizes.durationSeconds, analysts != null && this != READS);
    int pauseSeconds = this == DUNMORE ? Math.ceilDiv(sizes.durationSeconds, 2) : 0;
    if (sizes.readerCount == 0) {
      // Verification needs the changelog, so one reader folds it after the traffic has ended.
      pauseSeconds = schedule.getTotalSeconds();
    }
    int fullRowCount = Math.ceilDiv(sizes.readerCount, 4);
    Workload.Readers readers =
        new Workload.Readers(fullRowCount, sizes.readerCount - fullRowCount, pauseSeconds);
    return new Workload(
        name().toLowerCase(Locale.ROOT),
        traffic,
        sizes.bucketCount,
        this == PEER,
        sizes.writerCount,
        readers,
        analysts,
        schedule);
  }
}
