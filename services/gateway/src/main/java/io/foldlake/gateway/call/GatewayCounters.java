package io.foldlake.gateway.call;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.WorkClassCounter;
import io.foldlake.server.LatencyHistogram;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** The counters of one gateway. All are cumulative except for the open calls and the cache size. */
public final class GatewayCounters {
  private final SortedMap<String, LongAdder> counters = new TreeMap<>();

  final LongAdder openCalls = addCounter("gateway_open_calls");
  final LongAdder failedCalls = addCounter("gateway_failed_calls");
  final LongAdder refusedCalls = addCounter("gateway_refused_calls");
  final LongAdder backpressureCalls = addCounter("gateway_backpressure_calls");
  public final LongAdder capacityRefusals = addCounter("gateway_capacity_refusals");
  final LongAdder stalledCalls = addCounter("gateway_ended_stalled_calls");
  final WorkClassCounter receivedBytes = new WorkClassCounter();
  final WorkClassCounter sentBytes = new WorkClassCounter();
  public final LongAdder scannedRows = addCounter("gateway_scanned_rows");
  public final LongAdder lookedUpKeys = addCounter("gateway_looked_up_keys");
  public final LongAdder sentChanges = addCounter("gateway_sent_changes");
  public final LongAdder fetchedChangelogBytes = addCounter("gateway_fetched_changelog_bytes");
  public final LongAdder convertedChangelogBytes = addCounter("gateway_converted_changelog_bytes");
  public final LongAdder cachedChangelogBytes = addCounter("gateway_cached_changelog_bytes");
  public final LatencyHistogram deliveryLatency = new LatencyHistogram();

  void recordFailure(Throwable failure) {
    failedCalls.increment();
    if (Futures.unwrapFailure(failure) instanceof FoldlakeException error
        && error.getCode() == ErrorCode.BACKPRESSURE) {
      backpressureCalls.increment();
    }
  }

  public SortedMap<String, Long> getValues() {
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
