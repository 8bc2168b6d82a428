package io.foldlake.server.committer;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The workers that lost their buckets because their standbys kept answering first. Such a worker
 * passes every probe, so only its return shows whether it has recovered. Not thread-safe.
 */
final class SlowWorkers {
  private static final long MIN_EXCLUSION_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MAX_EXCLUSION_NANOS = Duration.ofMinutes(16).toNanos();

  /** Each exclusion loads other workers, so it must not spread through a busy cluster. */
  private static final int OWNERS_PER_EXCLUSION = 10;

  private record Exclusion(long endNanos, long durationNanos) {}

  private final Map<String, Exclusion> exclusions = new HashMap<>();

  /**
   * Returns the duration of a new exclusion, which doubles with each repetition, or 0 if too many
   * workers are excluded.
   */
  long startExclusion(String nodeId, int ownerCount, long nowNanos) {
    exclusions.values().removeIf(past -> nowNanos - past.endNanos() > MAX_EXCLUSION_NANOS);
    if (exclusions.values().stream().filter(other -> other.endNanos() - nowNanos > 0).count()
        >= Math.max(1, ownerCount / OWNERS_PER_EXCLUSION)) {
      return 0;
    }
    Exclusion previous = exclusions.get(nodeId);
    long durationNanos =
        previous == null
            ? MIN_EXCLUSION_NANOS
            : Math.min(MAX_EXCLUSION_NANOS, 2 * previous.durationNanos());
    exclusions.put(nodeId, new Exclusion(nowNanos + durationNanos, durationNanos));
    return durationNanos;
  }
}
