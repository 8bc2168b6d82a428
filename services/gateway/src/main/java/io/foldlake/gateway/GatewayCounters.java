package io.foldlake.gateway;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.WorkClassCounter;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** The counters of one gateway. All are cumulative except for the open calls and the cache size. */
final class GatewayCounters {
  private final SortedMap<String, LongAdder> counters = new TreeMap<>();

  final LongAdder openCalls = addCounter("gateway_open_calls");
  final LongAdder failedCalls = addCounter("gateway_failed_calls");
  final LongAdder refusedCalls = addCounter("gateway_refused_calls");
  final LongAdder backpressureCalls = addCounter("gateway_backpressure_calls");
  final LongAdder capacityRefusals = addCounter("gateway_capacity_refusals");
  final LongAdder stalledCalls = addCounter("gateway_ended_stalled_calls");
  final WorkClassCounter receivedBytes = new WorkClassCounter();
  final WorkClassCounter sentBytes = new WorkClassCounter();
  final LongAdder scannedRows = addCounter("gateway_scanned_rows");
  final LongAdder lookedUpKeys = addCounter("gateway_looked_up_keys");
  final LongAdder sentChanges = addCounter("gateway_sent_changes");
  final LongAdder fetchedChangelogBytes = addCounter("gateway_fetched_changelog_bytes");
  final LongAdder packedChangelogBytes = addCounter("gateway_packed_changelog_bytes");
  final LongAdder cachedChangelogBytes = addCounter("gateway_cached_changelog_bytes");

  void recordFailure(Throwable failure) {
    failedCalls.increment();
    if (Futures.unwrapFailure(failure) instanceof FoldlakeException error
        && error.getCode() == ErrorCode.BACKPRESSURE) {
      backpressureCalls.increment();
    }
  }

  SortedMap<String, Long> getValues() {
    SortedMap<String, Long> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.sum()));
    values.putAll(receivedBytes.getValues("gateway", "received_bytes"));
    values.putAll(sentBytes.getValues("gateway", "sent_bytes"));
    return values;
  }

  private LongAdder addCounter(String name) {
    return counters.computeIfAbsent(name, _ -> new LongAdder());
  }
}
