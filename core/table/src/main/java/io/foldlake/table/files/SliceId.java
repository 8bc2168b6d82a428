package io.foldlake.table.files;

import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Identifies a slice by the id of its file and its first row there. */
public record SliceId(long fileId, int firstRow) {
  public static SliceId of(Slice slice) {
    return new SliceId(slice.file().id(), slice.firstRow());
  }

  /** Returns the ids of all slices of {@code runs}. */
  public static Set<SliceId> collectIds(List<SortedRun> runs) {
    Set<SliceId> ids = new HashSet<>();
    for (SortedRun run : runs) {
      for (Slice slice : run.slices()) {
        ids.add(of(slice));
      }
    }
    return ids;
  }
}
