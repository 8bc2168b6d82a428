package io.foldlake.runtime;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** A cumulative count for each class. Adding takes no lock and no lookup. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // The index never leaves the process.
public final class WorkClassCounter {
  private final LongAdder[] counts = new LongAdder[WorkClass.values().length];

  public WorkClassCounter() {
    Arrays.setAll(counts, _ -> new LongAdder());
  }

  public void addCount(WorkClass workClass, long count) {
    counts[workClass.ordinal()].add(count);
  }

  /** Returns each class's count as {@code prefix_class_suffix}, and their sum without a class. */
  public Map<String, Long> getValues(String prefix, String suffix) {
    Map<String, Long> values = new TreeMap<>();
    for (WorkClass workClass : WorkClass.values()) {
      long count = counts[workClass.ordinal()].sum();
      values.put(prefix + "_" + workClass.getLabel() + "_" + suffix, count);
      values.merge(prefix + "_" + suffix, count, Long::sum);
    }
    return values;
  }
}
