package io.foldlake.faulttests.blackbox;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Records the values that rows have in added columns which their commits lack. Thread-safe. */
final class InheritedValueRecorder {
  private static final int EVENT_VALUE_COUNT = 1000;

  /** Bounds the memory that suppresses repeated records. */
  private static final int MAX_RECENT_COUNT = 1 << 20;

  private final History history;
  private final Set<Event.InheritedValue> recentValues = new HashSet<>();
  private final List<Event.InheritedValue> pendingValues = new ArrayList<>();

  InheritedValueRecorder(History history) {
    this.history = history;
  }

  synchronized void recordValue(Event.InheritedValue value) {
    if (recentValues.size() == MAX_RECENT_COUNT) {
      recentValues.clear();
    }
    if (recentValues.add(value)) {
      pendingValues.add(value);
    }
    if (pendingValues.size() == EVENT_VALUE_COUNT) {
      flushValues();
    }
  }

  synchronized void flushValues() {
    history.recordEvent(new Event.InheritedValuesRead(List.copyOf(pendingValues)));
    pendingValues.clear();
  }
}
