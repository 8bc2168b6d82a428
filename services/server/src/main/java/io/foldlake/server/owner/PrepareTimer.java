package io.foldlake.server.owner;

import io.foldlake.runtime.Scheduler;
import io.foldlake.server.protocol.OwnerProtocol;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the stages of one prepare, from its construction. Its chunks can record concurrently.
 */
final class PrepareTimer {
  private record Interval(long fromNanos, long toNanos) {}

  private final Scheduler scheduler;
  private final long startNanos;

  /** The disjoint intervals in which any chunk was fetching, relative to {@link #startNanos}. */
  private final Deque<Interval> fetches = new ArrayDeque<>();

  private final Map<String, Long> fetchMicrosByGateway = new TreeMap<>();

  private long storeStartNanos;

  PrepareTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
    startNanos = scheduler.getNanoTime();
  }

  synchronized void recordFetch(long fetchStartNanos) {
    long fromNanos = fetchStartNanos - startNanos;
    while (!fetches.isEmpty() && fetches.getLast().toNanos() >= fromNanos) {
      fromNanos = Math.min(fromNanos, fetches.removeLast().fromNanos());
    }
    fetches.addLast(new Interval(fromNanos, scheduler.getNanoTime() - startNanos));
  }

  synchronized void recordAnswer(String gatewayNodeId, long fetchStartNanos) {
    fetchMicrosByGateway.merge(
        gatewayNodeId, (scheduler.getNanoTime() - fetchStartNanos) / 1000, Math::max);
  }

  /** Returns the longest fetch from each gateway. */
  synchronized Map<String, Long> getFetchMicrosByGateway() {
    return new TreeMap<>(fetchMicrosByGateway);
  }

  void startStoring() {
    storeStartNanos = scheduler.getNanoTime();
  }

  synchronized OwnerProtocol.StageTimes finishStages() {
    long fetchNanos =
        fetches.stream().mapToLong(fetch -> fetch.toNanos() - fetch.fromNanos()).sum();
    return new OwnerProtocol.StageTimes(
        fetchNanos / 1000,
        (storeStartNanos - startNanos - fetchNanos) / 1000,
        (scheduler.getNanoTime() - storeStartNanos) / 1000);
  }
}
