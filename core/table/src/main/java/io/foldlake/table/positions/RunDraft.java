package io.foldlake.table.positions;

import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run of a bucket state under construction.
 *
 * @param run for a new run, without position lists
 * @param newPositions the positions of a new run, which are not stored yet; null for a published
 *     run
 * @param isLongLived whether the positions get an object of their own, so that they keep no others
 *     alive
 */
public record RunDraft(
    SortedRun run, @Nullable DeletedPositions newPositions, boolean isLongLived) {
  public static RunDraft wrapPublishedRun(SortedRun run) {
    return new RunDraft(run, null, false);
  }

  public static RunDraft createRun(
      long runId, List<Slice> slices, DeletedPositions positions, boolean isLongLived) {
    return new RunDraft(
        new SortedRun(runId, List.copyOf(slices), List.of()), positions, isLongLived);
  }
}
