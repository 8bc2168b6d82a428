package io.foldlake.storage.segment;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the segments whose live records are worth copying. Not thread-safe.
 *
 * <p>Copying a byte is taken to cost as much as holding a dead byte for a fixed time. A segment is
 * copied once its dead bytes have cost as much as that would. One whose objects expire soon after
 * each other is therefore deleted without a copy. Further segments are copied while the dead bytes
 * exceed a limit. The rest are copied at a low rate, so that every deleted object is erased. See
 * journal/segments.md.
 */
final class ReclaimPolicy {
  private static final Duration COPY_COST = Duration.ofMinutes(30);

  /** At most this many bytes are copied to free one. */
  private static final int MAX_COPY_RATIO = 7;

  private static final Duration ERASURE_DELAY = Duration.ofMinutes(1);
  private static final long ERASURE_BYTES_PER_SECOND = 256 << 10;

  /** By segment id, when it was first seen with dead bytes; the earliest first. */
  private final Map<Long, Duration> deletionTimesBySegmentId = new LinkedHashMap<>();

  private Duration time = Duration.ZERO;
  private Duration nextErasureTime = Duration.ZERO;
  private Map<Long, Double> deadByteSecondsBySegmentId = new HashMap<>();
  private final Map<Long, Integer> unmovableCountsBySegmentId = new HashMap<>();

  /** Returns the segments to empty, the cheapest first. */
  List<Segment> selectSegments(List<Segment> segments, Duration elapsed, long maxDeadBytes) {
    List<Segment> candidates =
        segments.stream()
            .filter(
                segment -> (long) MAX_COPY_RATIO * segment.getDeadBytes() >= segment.liveBytes())
            .sorted(
                Comparator.comparingDouble(
                    segment -> segment.liveBytes() / (segment.lengthBytes() + 1.0)))
            .toList();
    long deadBytes = segments.stream().mapToLong(Segment::getDeadBytes).sum();
    Map<Long, Double> nextDeadByteSeconds = new HashMap<>();
    List<Segment> selected = new ArrayList<>();
    for (Segment segment : candidates) {
      long segmentId = segment.segmentId();
      double deadByteSeconds =
          deadByteSecondsBySegmentId.getOrDefault(segmentId, 0.0)
              + segment.getDeadBytes() * (elapsed.toNanos() / 1e9);
      nextDeadByteSeconds.put(segmentId, deadByteSeconds);
      if ((deadBytes > maxDeadBytes
              || deadByteSeconds >= (double) segment.liveBytes() * COPY_COST.toSeconds())
          && isMovable(segment)) {
        selected.add(segment);
        deadBytes -= segment.getDeadBytes();
      }
    }
    deadByteSecondsBySegmentId = nextDeadByteSeconds;
    Map<Long, Segment> segmentsWithDeadBytes = new LinkedHashMap<>();
    segments.stream()
        .filter(segment -> segment.getDeadBytes() > 0)
        .forEach(segment -> segmentsWithDeadBytes.put(segment.segmentId(), segment));
    unmovableCountsBySegmentId.keySet().retainAll(segmentsWithDeadBytes.keySet());
    segmentsWithDeadBytes.values().removeIf(segment -> !segment.hasDeletedBytes());
    addErasures(segmentsWithDeadBytes, elapsed, selected);
    return selected;
  }

  private void addErasures(
      Map<Long, Segment> segmentsById, Duration elapsed, List<Segment> selected) {
    nextErasureTime = Collections.max(List.of(nextErasureTime, time));
    time = time.plus(elapsed);
    deletionTimesBySegmentId.keySet().retainAll(segmentsById.keySet());
    segmentsById.keySet().forEach(id -> deletionTimesBySegmentId.putIfAbsent(id, time));
    deletionTimesBySegmentId.forEach((segmentId, deletionTime) -> {
      Segment segment = requireNonNull(segmentsById.get(segmentId));
      if (nextErasureTime.compareTo(time) <= 0
          && deletionTime.plus(ERASURE_DELAY).compareTo(time) <= 0
          && isMovable(segment)
          && !selected.contains(segment)) {
        selected.add(segment);
        nextErasureTime =
            nextErasureTime.plusMillis(segment.liveBytes() * 1000L / ERASURE_BYTES_PER_SECOND);
      }
    });
  }

  private boolean isMovable(Segment segment) {
    return segment.liveCount() != unmovableCountsBySegmentId.getOrDefault(segment.segmentId(), -1);
  }

  /** Skips a segment that damaged records keep, until repair or a deletion has removed one. */
  void recordUnmovableRecords(Segment segment) {
    unmovableCountsBySegmentId.put(segment.segmentId(), segment.liveCount());
  }
}
