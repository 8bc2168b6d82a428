package io.foldlake.server.committer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Moves buckets from owners that delay every snapshot to faster replicas. An owner is slow because
 * of its machine, its other work or a hot bucket. See journal/bucket-placement.md.
 */
final class OwnerBalancer {
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  /** A window also lasts this many rounds, which under overload or a bulk load take longer. */
  private static final int MIN_SAMPLE_COUNT = 8;

  /** An owner is slow if its time exceeds the typical owner's by this factor and this time. */
  private static final double SLOW_FACTOR = 1.3;

  private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(75).toNanos();

  /** Bounds a fast owner's share, since its memory and disk are no larger than the others'. */
  private static final double MAX_SHARE_FACTOR = 1.25;

  /** Much of a node's delay is independent of its buckets, so giving away more does not help it. */
  private static final double MIN_SHARE_FACTOR = 0.5;

  /** A move must promise at most this fraction of the slow owner's time. */
  private static final double MAX_TIME_FRACTION = 0.85;

  private final SortedMap<String, List<Long>> samples = new TreeMap<>();
  private final SortedMap<Integer, String> chosenOwners = new TreeMap<>();
  private Set<String> previousSlowOwners = Set.of();
  private Map<String, Long> ownerNanos = Map.of();
  private long windowStartNanos;

  OwnerBalancer(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordPrepareTime(String nodeId, long prepareNanos) {
    samples.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(prepareNanos);
  }

  /** Returns {@code owners}, with the buckets that this class has moved to an available worker. */
  List<String> applyMoves(List<String> owners, Predicate<String> isAvailable) {
    List<String> result = new ArrayList<>(owners);
    chosenOwners.forEach((bucket, owner) ->
        result.set(bucket, isAvailable.test(owner) ? owner : owners.get(bucket)));
    return List.copyOf(result);
  }

  /** Returns the typical prepare time of each owner in the last window. */
  Map<String, Long> getOwnerNanos() {
    return ownerNanos;
  }

  boolean isMoved(int bucket) {
    return chosenOwners.containsKey(bucket);
  }

  void clearMoves() {
    chosenOwners.clear();
  }

  /**
   * At the end of a window, chooses a move for each owner that was slow in it and in the previous
   * one. Returns whether there is any.
   *
   * @param canRelieve whether an owner can still be helped at less cost than a move
   */
  boolean planMoves(
      List<String> owners,
      List<List<String>> replicas,
      Predicate<String> canRelieve,
      long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS
        || samples.values().stream().allMatch(times -> times.size() < MIN_SAMPLE_COUNT)) {
      return false;
    }
    windowStartNanos = nowNanos;
    Map<String, Long> meanNanos = new TreeMap<>();
    samples.forEach((nodeId, times) -> {
      if (times.size() >= MIN_SAMPLE_COUNT / 2 && owners.contains(nodeId)) {
        meanNanos.put(nodeId, computeTrimmedMean(times));
      }
    });
    samples.clear();
    ownerNanos = meanNanos;
    long typicalNanos = meanNanos.isEmpty() ? 0 : NodeDelays.computeMedian(meanNanos.values());
    double slowNanos =
        Math.max(SLOW_FACTOR * typicalNanos, (double) (typicalNanos + SLOW_MARGIN_NANOS));
    List<String> slowOwners =
        meanNanos.entrySet().stream()
            .filter(entry -> entry.getValue() > slowNanos && !canRelieve.test(entry.getKey()))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .toList();
    // A preload slows its worker, so the owners of a move under way are not judged.
    Set<String> busyOwners = new HashSet<>();
    chosenOwners.forEach((bucket, owner) -> {
      if (!owner.equals(owners.get(bucket)) && owners.contains(owner)) {
        busyOwners.addAll(List.of(owner, owners.get(bucket)));
      }
    });
    boolean hasMoves = false;
    for (String owner : slowOwners) {
      if (previousSlowOwners.contains(owner) && !busyOwners.contains(owner)) {
        hasMoves |= planMove(owner, owners, replicas, meanNanos, busyOwners);
      }
    }
    previousSlowOwners = new HashSet<>(slowOwners);
    previousSlowOwners.removeAll(busyOwners);
    return hasMoves;
  }

  /** Takes the replica that would be fastest with one more bucket, if it stays below the owner. */
  private boolean planMove(
      String owner,
      List<String> owners,
      List<List<String>> replicas,
      Map<String, Long> meanNanos,
      Set<String> busyOwners) {
    double evenBucketCount = (double) owners.size() / Set.copyOf(owners).size();
    if (Collections.frequency(owners, owner)
        <= Math.max(1, Math.round(MIN_SHARE_FACTOR * evenBucketCount))) {
      return false;
    }
    double maxBucketCount =
        Math.floor(Math.max(evenBucketCount + 1, MAX_SHARE_FACTOR * evenBucketCount));
    double bestNanos = meanNanos.getOrDefault(owner, 0L) * MAX_TIME_FRACTION;
    Map.Entry<Integer, String> best = null;
    for (int bucket = 0; bucket < owners.size(); bucket++) {
      for (String target :
          owners.get(bucket).equals(owner) ? replicas.get(bucket) : List.<String>of()) {
        Long targetNanos = meanNanos.get(target);
        int bucketCount = Collections.frequency(owners, target);
        if (targetNanos != null && !busyOwners.contains(target) && bucketCount < maxBucketCount) {
          double expectedNanos = targetNanos * (bucketCount + 1.0) / bucketCount;
          if (expectedNanos < bestNanos) {
            bestNanos = expectedNanos;
            best = Map.entry(bucket, target);
          }
        }
      }
    }
    if (best != null) {
      chosenOwners.put(best.getKey(), best.getValue());
      busyOwners.addAll(List.of(owner, best.getValue()));
    }
    return best != null;
  }

  /**
   * Omits the longest eighth, which are stalls. A median would miss an owner's share of uneven
   * rounds.
   */
  private static long computeTrimmedMean(List<Long> values) {
    return (long)
        values.stream()
            .mapToLong(Long::longValue)
            .sorted()
            .limit(values.size() - values.size() / 8)
            .average()
            .orElseThrow();
  }
}
