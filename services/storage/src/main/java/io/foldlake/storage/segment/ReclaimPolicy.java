package io.foldlake.storage.segment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the segments whose live records are worth copying. Not thread-safe.
 *
 * <p>Copying a byte is taken to cost as much as holding a dead byte for a fixed time. A segment is
 * copied once its dead bytes have cost as much as that would. One whose objects expire soon after
 * each other is therefore deleted without a copy. Further segments are copied while the dead bytes
 * exceed a limit. See journal/segments.md.
 */
final class ReclaimPolicy {
  private static final Duration COPY_COST = Duration.ofMinutes(30);

  /** At most this many bytes are copied to free one. */
  private static final int MAX_COPY_RATIO = 7;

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
          && segment.liveCount() != unmovableCountsBySegmentId.getOrDefault(segmentId, -1)) {
        selected.add(segment);
        deadBytes -= segment.getDeadBytes();
      }
    }
    deadByteSecondsBySegmentId = nextDeadByteSeconds;
    unmovableCountsBySegmentId.keySet().retainAll(nextDeadByteSeconds.keySet());
    return selected;
  }

  /** Skips a segment that damaged records keep, until repair or a deletion has removed one. */
  void recordUnmovableRecords(Segment segment) {
    unmovableCountsBySegmentId.put(segment.segmentId(), segment.liveCount());
  }
}
