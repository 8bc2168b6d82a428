package io.foldlake.table.compaction;

import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the shared data files that a few slices keep alive after the others were merged away. */
final class SparseFiles {
  /**
   * A file is sparse below this live fraction, and the sparse files may waste this fraction of the
   * live bytes.
   */
  private static final double FRACTION = 0.25;

  private SparseFiles() {}

  /** Returns the sparse files of {@code buckets} if they waste too much space, and else none. */
  static Set<ObjectRef> findSparseFiles(List<BucketState> buckets, SizeLimits limits) {
    Map<ObjectRef, Double> liveFractions = new LinkedHashMap<>();
    for (BucketState bucket : buckets) {
      for (SortedRun run : bucket.runs()) {
        for (Slice slice : run.slices()) {
          liveFractions.merge(
              slice.file(), (double) slice.rowCount() / slice.fileRowCount(), Double::sum);
        }
      }
    }
    Set<ObjectRef> sparseFiles = new LinkedHashSet<>();
    double liveBytes = 0;
    double wastedBytes = 0;
    for (Map.Entry<ObjectRef, Double> entry : liveFractions.entrySet()) {
      liveBytes += entry.getKey().sizeBytes() * entry.getValue();
      if (entry.getValue() < FRACTION) {
        sparseFiles.add(entry.getKey());
        wastedBytes += entry.getKey().sizeBytes() * (1 - entry.getValue());
      }
    }
    return wastedBytes > Math.max(4.0 * limits.sliceBytes(), FRACTION * liveBytes)
        ? sparseFiles
        : Collections.emptySet();
  }
}
