package io.foldlake.benchmarks;

import static io.foldlake.benchmarks.metrics.Target.requireAtLeast;
import static io.foldlake.benchmarks.metrics.Target.requireAtMost;

import io.foldlake.benchmarks.metrics.Target;
import io.foldlake.benchmarks.shapes.Shape;
import io.foldlake.benchmarks.workload.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The figures that each profile is meant to reach, as docs/internals/benchmarks.md lists them. */
final class ProfileTargets {
  /**
   * The {@code dunmore} profile at this rate, for {@link #HEADROOM_SECONDS}, has its own targets.
   */
  static final long HEADROOM_CHANGES_PER_SECOND = 800_000;

  static final int HEADROOM_SECONDS = 600;

  static final List<Target> COMPARISON =
      List.of(
          requireAtLeast("systems/paimon/foldlake_ratio", 8),
          requireAtLeast("systems/fluss/foldlake_ratio", 6));

  private static final Target SORTED_RUN_COUNT = requireAtMost("max_sorted_run_count", 32);

  private ProfileTargets() {}

  static boolean isHeadroomRun(Profile profile, long offeredChangesPerSecond) {
    return profile == Profile.DUNMORE && offeredChangesPerSecond == HEADROOM_CHANGES_PER_SECOND;
  }

  static List<Target> listTargets(Profile profile, long offeredChangesPerSecond) {
    Target rate = requireRate("changes_per_second", offeredChangesPerSecond);
    if (isHeadroomRun(profile, offeredChangesPerSecond)) {
      return List.of(rate, requireAtMost("delivery_p99_ms", 2000), SORTED_RUN_COUNT);
    }
    return switch (profile) {
      case PEER ->
          List.of(rate, requireAtLeast("changes_per_cpu_second", 420_000), SORTED_RUN_COUNT);
      case HOST ->
          List.of(
              rate,
              requireAtLeast("changes_per_cpu_second", 70_000),
              requireAtLeast("changes_per_cpu_second_without_analysts", 150_000),
              requireAtMost("delivery_p99_ms", 250),
              requireRate("lookups_per_second", profile.getDefaultSizes().lookupsPerSecond()),
              requireAtMost("lookup_p99_ms", 10),
              SORTED_RUN_COUNT);
      case REHEARSAL ->
          List.of(rate, requireAtLeast("changes_per_cpu_second", 46_500), SORTED_RUN_COUNT);
      case DUNMORE ->
          List.of(
              rate,
              requireAtLeast("changes_per_cpu_second", 33_000),
              requireAtLeast("changes_per_cpu_second_without_analysts", 52_000),
              requireAtMost("written_bytes_per_change", 700),
              requireAtMost("delivery_p99_ms", 500),
              requireAtMost("delivery_max_ms_with_warmup", 2000),
              requireRate("lookups_per_second", profile.getDefaultSizes().lookupsPerSecond()),
              requireAtMost("lookup_p99_ms", 50),
              requireAtMost("scan_max_ms", 3000),
              requireAtLeast("catch_up_rate_ratio", 3),
              requireAtMost("preload_seconds", 900),
              SORTED_RUN_COUNT);
      case PEAK ->
          List.of(
              rate,
              requireAtLeast("changes_per_cpu_second", 25_000),
              requireAtMost("delivery_p99_ms", 1000),
              requireAtMost("side_delivery_p99_ms", 1000),
              requireRate("lookups_per_second", profile.getDefaultSizes().lookupsPerSecond()),
              requireAtMost("lookup_p99_ms", 50),
              requireRate(
                  "batched_lookup_keys_per_second",
                  profile.getDefaultSizes().batchedKeysPerSecond()),
              requireAtMost("batched_lookup_p99_ms", 100),
              requireAtMost("scan_max_ms", 10_000),
              requireAtLeast("catch_up_rate_ratio", 3),
              SORTED_RUN_COUNT);
      case READS ->
          List.of(
              requireAtLeast("full_scan_rows_per_cpu_second", 8_000_000),
              requireAtLeast("narrow_scan_rows_per_cpu_second", 40_000_000),
              requireAtLeast("batched_lookup_keys_per_cpu_second", 300_000),
              requireAtLeast("catch_up_rows_per_cpu_second", 5_000_000),
              SORTED_RUN_COUNT);
      case SHAPES -> listShapeTargets();
    };
  }

  private static List<Target> listShapeTargets() {
    List<Target> targets = new ArrayList<>();
    targets.add(requireRate("tiny_commits_commits_per_second", 10_000));
    targets.add(requireAtMost("large_commit_commit_p99_ms", 2000));
    for (Shape shape : Stream.of(Shape.values()).filter(Shape::isFault).toList()) {
      targets.add(
          requireAtMost(shape.getName() + "_max_commit_gap_ms", shape.isPause() ? 3000 : 2000));
      targets.add(requireAtMost(shape.getName() + "_recovery_seconds", 10));
    }
    return targets;
  }

  /** Allows 1% for the requests that are in flight when the measurement ends. */
  private static Target requireRate(String field, long offeredPerSecond) {
    return requireAtLeast(field, offeredPerSecond * 99 / 100);
  }
}
