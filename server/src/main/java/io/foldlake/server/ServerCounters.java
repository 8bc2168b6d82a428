package io.foldlake.server;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Cumulative counts of one node's work, by name. */
public final class ServerCounters {
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();

  public void addCount(String name, long count) {
    counters.computeIfAbsent(name, _ -> new LongAdder()).add(count);
  }

  public Map<String, Long> getCounts() {
    Map<String, Long> counts = new TreeMap<>();
    counters.forEach((name, counter) -> counts.put(name, counter.sum()));
    return counts;
  }
}
