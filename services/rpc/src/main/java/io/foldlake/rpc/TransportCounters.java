package io.foldlake.rpc;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** The traffic of one transport since its start. */
final class TransportCounters {
  final LongAdder sentBytes = new LongAdder();
  final LongAdder receivedBytes = new LongAdder();
  final LongAdder remoteCallCount = new LongAdder();
  final LongAdder connectCount = new LongAdder();

  SortedMap<String, Long> getValues() {
    return new TreeMap<>(
        Map.of(
            "transport_sent_bytes", sentBytes.sum(),
            "transport_received_bytes", receivedBytes.sum(),
            "transport_call_count", remoteCallCount.sum(),
            "transport_connect_count", connectCount.sum()));
  }
}
