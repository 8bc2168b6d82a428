package io.foldlake.table.compaction;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of positions among the rows that one merge writes. Those can exceed the 32 bits of a
 * bitmap, so the merge divides them into windows, each with its own. Not thread-safe.
 */
final class OutputPositions {
  private final NavigableMap<Long, RoaringBitmap> offsetsByWindowStart = new TreeMap<>();

  /** Returns the modifiable positions of a window, relative to its start. */
  RoaringBitmap getOffsets(long windowStart) {
    return offsetsByWindowStart.computeIfAbsent(windowStart, _ -> new RoaringBitmap());
  }

  /** Adds to {@code output} the position that has {@code rank} smaller ones in this set. */
  void copyPosition(int rank, OutputPositions output) {
    int remainingRank = rank;
    long lastWindowStart = offsetsByWindowStart.lastKey();
    for (Map.Entry<Long, RoaringBitmap> window : offsetsByWindowStart.entrySet()) {
      RoaringBitmap offsets = window.getValue();
      if (window.getKey() == lastWindowStart || remainingRank < offsets.getCardinality()) {
        output.getOffsets(window.getKey()).add(offsets.select(remainingRank));
        return;
      }
      remainingRank -= offsets.getCardinality();
    }
  }

  OutputPositions copyPositions() {
    OutputPositions copy = new OutputPositions();
    offsetsByWindowStart.forEach((start, offsets) -> copy.getOffsets(start).or(offsets));
    return copy;
  }

  /** Returns the positions in a range of {@code rowCount} rows, relative to its {@code start}. */
  RoaringBitmap selectRows(long start, int rowCount) {
    RoaringBitmap rows = new RoaringBitmap();
    offsetsByWindowStart
        .headMap(start + rowCount)
        .forEach((windowStart, offsets) -> {
          long from = start - windowStart;
          if (from <= Integer.MAX_VALUE) {
            rows.or(
                RoaringBitmap.addOffset(
                    offsets.selectRange(Math.max(0, from), from + rowCount), -from));
          }
        });
    return rows;
  }
}
