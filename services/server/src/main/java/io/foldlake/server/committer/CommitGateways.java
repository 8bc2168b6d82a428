package io.foldlake.server.committer;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the gateways that writers use for small commits to a table. They are as few as the
 * measured load allows, because every owner fetches from each of them for every snapshot, and are
 * fast nodes, because every owner waits for the slowest. Each change delays the writers that move
 * by one round, so changes have hysteresis. See journal/commit-gateways.md. Not thread-safe.
 */
final class CommitGateways {
  // A gateway's CPU time for a commit, from its socket to the fetches.
  private static final long CPU_NANOS_PER_COMMIT = 150_000;
  private static final long CPU_NANOS_PER_BYTE = 10;

  /** Writers send larger commits to any gateway. */
  private static final long MAX_COUNTED_COMMIT_BYTES = 1 << 20;

  /** A tenth of a two-core machine, which is also an owner and can be several times slower. */
  private static final double TARGET_CORES_PER_GATEWAY = 0.2;

  private static final double MAX_CORES_PER_GATEWAY = 0.3;
  private static final int MIN_GATEWAY_COUNT = 2;

  /** Smaller groups need few fetches anyway, so their table keeps gateways for a sudden load. */
  private static final int MIN_COMMITS_PER_GROUP = 8;

  private static final int MIN_DEFAULT_GATEWAY_COUNT = 8;
  private static final int NODES_PER_DEFAULT_GATEWAY = 4;
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RESIZE_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long REPLACEMENT_INTERVAL_NANOS = Duration.ofSeconds(60).toNanos();
  private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(40).toNanos();

  private List<String> gateways = List.of();
  private long windowStartNanos;
  private long windowCpuNanos;
  private long windowCommitCount;
  private long windowGroupCount;
  private double previousCores;

  /** The count that the load needs, or 0 for the default count. */
  private int measuredCount;

  /** Since then, every window has needed another count, at most {@link #proposedCount}. */
  private long proposalStartNanos;

  private int proposedCount;
  private long nextReplacementNanos;

  CommitGateways(long nowNanos) {
    windowStartNanos = nowNanos;
    proposalStartNanos = nowNanos;
    nextReplacementNanos = nowNanos;
  }

  /** Records a published group by the sizes of its commits. */
  void recordGroup(long[] commitBytes) {
    for (long sizeBytes : commitBytes) {
      windowCpuNanos +=
          CPU_NANOS_PER_COMMIT + CPU_NANOS_PER_BYTE * Math.min(sizeBytes, MAX_COUNTED_COMMIT_BYTES);
    }
    windowCommitCount += commitBytes.length;
    windowGroupCount++;
  }

  /**
   * Returns some of {@code candidates}, or none as long as writers have had no reason to avoid any.
   *
   * @param ownerNanos the prepare times of the nodes that own buckets
   */
  List<String> selectGateways(
      List<String> candidates, Map<String, Long> ownerNanos, long nowNanos) {
    int defaultCount =
        Math.max(MIN_DEFAULT_GATEWAY_COUNT, candidates.size() / NODES_PER_DEFAULT_GATEWAY);
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      closeWindow(defaultCount, nowNanos);
    }
    int gatewayCount = getGatewayCount(defaultCount);
    if (gateways.isEmpty() && gatewayCount >= candidates.size()) {
      return gateways;
    }
    List<String> fastest =
        candidates.stream()
            .sorted(Comparator.comparing(nodeId -> ownerNanos.getOrDefault(nodeId, 0L)))
            .toList();
    List<String> retained =
        fastest.stream().filter(gateways::contains).limit(gatewayCount).toList();
    if (!retained.isEmpty()
        && nowNanos - nextReplacementNanos >= 0
        && isSlow(retained.getLast(), ownerNanos)) {
      retained = retained.subList(0, retained.size() - 1);
      nextReplacementNanos = nowNanos + REPLACEMENT_INTERVAL_NANOS;
    }
    gateways =
        Stream.concat(retained.stream(), fastest.stream())
            .distinct()
            .limit(gatewayCount)
            .sorted()
            .toList();
    return gateways;
  }

  private int getGatewayCount(int defaultCount) {
    return measuredCount == 0 ? defaultCount : measuredCount;
  }

  private void closeWindow(int defaultCount, long nowNanos) {
    double cores = (double) windowCpuNanos / (nowNanos - windowStartNanos);
    // The backlog of a stall fills only one window.
    double sustainedCores = Math.min(cores, previousCores);
    int currentCount = getGatewayCount(defaultCount);
    int neededCount =
        Math.max(
            computeNeededCount(cores),
            windowCommitCount > MIN_COMMITS_PER_GROUP * windowGroupCount
                ? MIN_GATEWAY_COUNT
                : defaultCount);
    proposedCount = Math.max(proposedCount, neededCount);
    if (sustainedCores > currentCount * MAX_CORES_PER_GATEWAY) {
      setGatewayCount(computeNeededCount(sustainedCores), defaultCount, nowNanos);
    } else if (neededCount == currentCount) {
      setGatewayCount(currentCount, defaultCount, nowNanos);
    } else if (nowNanos - proposalStartNanos >= RESIZE_DELAY_NANOS) {
      setGatewayCount(proposedCount, defaultCount, nowNanos);
    }
    previousCores = cores;
    windowStartNanos = nowNanos;
    windowCpuNanos = 0;
    windowCommitCount = 0;
    windowGroupCount = 0;
  }

  private void setGatewayCount(int count, int defaultCount, long nowNanos) {
    measuredCount = count == defaultCount ? 0 : count;
    proposedCount = 0;
    proposalStartNanos = nowNanos;
  }

  private static int computeNeededCount(double cores) {
    return (int) Math.ceil(cores / TARGET_CORES_PER_GATEWAY);
  }

  /** The margin exceeds what the work of a gateway adds to its prepare time. */
  private static boolean isSlow(String nodeId, Map<String, Long> ownerNanos) {
    Long nanos = ownerNanos.get(nodeId);
    return nanos != null
        && nanos > NodeDelays.computeMedian(ownerNanos.values()) * 3 / 2 + SLOW_MARGIN_NANOS;
  }
}
