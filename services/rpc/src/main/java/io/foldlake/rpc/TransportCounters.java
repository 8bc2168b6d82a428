package io.foldlake.rpc;

import static java.util.Objects.requireNonNull;

import io.foldlake.runtime.WorkClass;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The traffic of one transport since its start, by class and by the method that it called. */
final class TransportCounters {
  record Traffic(LongAdder sentBytes, LongAdder receivedBytes) {}

  /** {@code bytes} covers requests and answers. */
  record Calls(LongAdder count, LongAdder bytes) {}

  final LongAdder connectCount = new LongAdder();
  final LongAdder directWriteCount = new LongAdder();
  private final Map<WorkClass, Traffic> trafficByClass = new EnumMap<>(WorkClass.class);
  private final Map<String, Calls> callsByMethod = new ConcurrentHashMap<>();

  TransportCounters() {
    for (WorkClass workClass : WorkClass.values()) {
      trafficByClass.put(workClass, new Traffic(new LongAdder(), new LongAdder()));
    }
  }

  Traffic getTraffic(WorkClass workClass) {
    return requireNonNull(trafficByClass.get(workClass));
  }

  Calls getCalls(String methodName) {
    // Unlike computeIfAbsent, get never locks.
    Calls calls = callsByMethod.get(methodName);
    return calls != null
        ? calls
        : callsByMethod.computeIfAbsent(
            methodName, _ -> new Calls(new LongAdder(), new LongAdder()));
  }

  void recordCall(String methodName, int requestBytes) {
    Calls calls = getCalls(methodName);
    calls.count.increment();
    calls.bytes.add(requestBytes);
  }

  SortedMap<String, Long> getValues() {
    SortedMap<String, Long> values =
        new TreeMap<>(
            Map.of("transport_connect_count", connectCount.sum(), "transport_call_count", 0L));
    values.put("transport_direct_write_count", directWriteCount.sum());
    trafficByClass.forEach((workClass, traffic) -> {
      for (String prefix : List.of("transport", "transport_" + workClass.getLabel())) {
        values.merge(prefix + "_sent_bytes", traffic.sentBytes.sum(), Long::sum);
        values.merge(prefix + "_received_bytes", traffic.receivedBytes.sum(), Long::sum);
      }
    });
    callsByMethod.forEach((methodName, calls) -> {
      String prefix =
          "call_" + methodName.replaceAll("\\.|(?=\\p{Upper})", "_").toLowerCase(Locale.ROOT);
      values.put(prefix + "_count", calls.count.sum());
      values.put(prefix + "_bytes", calls.bytes.sum());
      values.merge("transport_call_count", calls.count.sum(), Long::sum);
    });
    return values;
  }
}
