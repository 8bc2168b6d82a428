package io.foldlake.table.positions;

import io.foldlake.table.files.SliceId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that one run marks as deleted, as row indexes within each target slice. The bitmaps are
 * shared and never modified.
 */
public record DeletedPositions(Map<SliceId, RoaringBitmap> rowsByTarget) {
  public static final DeletedPositions EMPTY = new DeletedPositions(Collections.emptyMap());

  /**
   * Returns the positions that any of {@code sources} records against a target that {@code
   * isTarget} accepts.
   */
  public static DeletedPositions computeUnion(
      List<DeletedPositions> sources, Predicate<SliceId> isTarget) {
    Map<SliceId, List<RoaringBitmap>> parts = new LinkedHashMap<>();
    for (DeletedPositions source : sources) {
      source.rowsByTarget.forEach((target, rows) -> {
        if (isTarget.test(target) && !rows.isEmpty()) {
          parts.computeIfAbsent(target, key -> new ArrayList<>()).add(rows);
        }
      });
    }
    Map<SliceId, RoaringBitmap> union = new LinkedHashMap<>();
    parts.forEach((target, bitmaps) -> union.put(target, computeUnion(bitmaps)));
    return new DeletedPositions(union);
  }

  /** Returns the deletion vector of {@code target}, given the positions of all live runs. */
  public static RoaringBitmap computeDeletionVector(
      List<DeletedPositions> sources, SliceId target) {
    List<RoaringBitmap> bitmaps = new ArrayList<>();
    for (DeletedPositions source : sources) {
      RoaringBitmap rows = source.rowsByTarget.get(target);
      if (rows != null) {
        bitmaps.add(rows);
      }
    }
    return computeUnion(bitmaps);
  }

  /**
   * Returns the cardinality of the deletion vector of {@code target}. A row is marked by one run
   * only.
   */
  public static int countDeletedRows(List<DeletedPositions> sources, SliceId target) {
    int rowCount = 0;
    for (DeletedPositions source : sources) {
      RoaringBitmap rows = source.rowsByTarget.get(target);
      rowCount += rows == null ? 0 : rows.getCardinality();
    }
    return rowCount;
  }

  private static RoaringBitmap computeUnion(List<RoaringBitmap> bitmaps) {
    return bitmaps.size() == 1 ? bitmaps.getFirst() : FastAggregation.or(bitmaps.iterator());
  }

  public boolean isEmpty() {
    return rowsByTarget.isEmpty();
  }
}
