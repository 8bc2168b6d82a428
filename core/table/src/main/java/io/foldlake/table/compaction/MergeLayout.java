package io.foldlake.table.compaction;

import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Divides the key space of a merge into slices that stay as they are and stretches that are
 * rewritten.
 */
final class MergeLayout {
  /** An input slice and the index of its run among the inputs. */
  record RunSlice(int runIndex, Slice slice) {}

  /**
   * Consecutive keys: either one slice that stays, or slices to merge, those of each run in their
   * order.
   */
  record Section(boolean isKept, List<RunSlice> slices) {}

  private MergeLayout() {}

  /** Returns whether no slice of {@code runs} overlaps one of another run. */
  static boolean areDisjoint(List<SortedRun> runs) {
    return divideInputs(runs, _ -> false).stream().allMatch(Section::isKept);
  }

  /**
   * Returns the sections in key order. A slice stays unless it overlaps another run or {@code
   * mustRewrite} accepts it.
   */
  static List<Section> divideInputs(List<SortedRun> runs, Predicate<Slice> mustRewrite) {
    List<RunSlice> slices = new ArrayList<>();
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      for (Slice slice : runs.get(runIndex).slices()) {
        slices.add(new RunSlice(runIndex, slice));
      }
    }
    // The sort is stable, and the lower bounds within a run never decrease.
    slices.sort(Comparator.comparing(slice -> slice.slice().firstKey()));
    List<Section> sections = new ArrayList<>();
    for (int from = 0; from < slices.size(); ) {
      int to = from + 1;
      String upperBound = slices.get(from).slice().lastKey();
      boolean isOneRun = true;
      for (;
          to < slices.size() && slices.get(to).slice().firstKey().compareTo(upperBound) <= 0;
          to++) {
        String lastKey = slices.get(to).slice().lastKey();
        upperBound = lastKey.compareTo(upperBound) > 0 ? lastKey : upperBound;
        isOneRun &= slices.get(to).runIndex() == slices.get(from).runIndex();
      }
      for (RunSlice slice : slices.subList(from, to)) {
        boolean isKept = isOneRun && !mustRewrite.test(slice.slice());
        if (isKept || sections.isEmpty() || sections.getLast().isKept()) {
          sections.add(new Section(isKept, new ArrayList<>()));
        }
        sections.getLast().slices().add(slice);
      }
      from = to;
    }
    return sections;
  }
}
