package io.foldlake.table.compaction;

import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the shared data files that a few slices keep alive after the others were merged away. */
public final class SparseFiles {
  /**
   * A file is sparse below this live fraction, and the sparse files may waste this fraction of the
   * live bytes.
   */
  private static final double FRACTION = 0.25;

  private SparseFiles() {}

  /**
   * Returns the files of which {@code buckets} use some slices, but not all, and the unflushed
   * ones, which have before-images.
   */
  public static Set<Long> findPartlyLiveFileIds(List<BucketState> buckets) {
    return computeLiveFractions(buckets).entrySet().stream()
        .filter(entry -> entry.getValue() < 1 || entry.getKey().isChangelog())
        .map(entry -> entry.getKey().id())
        .collect(Collectors.toSet());
  }

  /** Returns the sparse files of {@code buckets} if they waste too much space, and else none. */
  static Set<Long> findSparseFileIds(List<BucketState> buckets, SizeLimits limits) {
    Set<Long> sparseFileIds = new LinkedHashSet<>();
    double liveBytes = 0;
    double wastedBytes = 0;
    for (Map.Entry<ObjectRef, Double> entry : computeLiveFractions(buckets).entrySet()) {
      liveBytes += entry.getKey().sizeBytes() * entry.getValue();
      if (entry.getValue() < FRACTION) {
        sparseFileIds.add(entry.getKey().id());
        wastedBytes += entry.getKey().sizeBytes() * (1 - entry.getValue());
      }
    }
    return wastedBytes > Math.max(4.0 * limits.sliceBytes(), FRACTION * liveBytes)
        ? sparseFileIds
        : Collections.emptySet();
  }

  /** Rows are summed before the division, so that a wholly live file has exactly 1. */
  private static Map<ObjectRef, Double> computeLiveFractions(List<BucketState> buckets) {
    Map<ObjectRef, Integer> liveRowCounts = new HashMap<>();
    Map<ObjectRef, Double> liveFractions = new LinkedHashMap<>();
    for (BucketState bucket : buckets) {
      for (SortedRun run : bucket.runs()) {
        for (Slice slice : run.slices()) {
          int liveRowCount = liveRowCounts.merge(slice.file(), slice.rowCount(), Integer::sum);
          liveFractions.put(slice.file(), (double) liveRowCount / slice.fileRowCount());
        }
      }
    }
    return liveFractions;
  }
}
