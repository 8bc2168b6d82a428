package io.foldlake.monitoring;

import io.foldlake.runtime.WorkClass;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The counters of {@code describe_node} that form one metric. The named groups of {@code pattern}
 * are its labels.
 *
 * @param name without the prefix, and with the unit of the counters
 */
record CounterFamily(String name, String help, Pattern pattern) {
  private static final String CLASS =
      Arrays.stream(WorkClass.values())
          .map(WorkClass::getLabel)
          .collect(Collectors.joining("|", "(?<class>", ")"));

  static final List<CounterFamily> ALL =
      List.of(
          new CounterFamily(
              "class_cpu_ms",
              "CPU time by class of work or group of threads",
              "(?<class>" + String.join("|", NodeUsage.CPU_CLASSES) + ")_cpu_ms"),
          new CounterFamily(
              "class_transport_sent_bytes",
              "Bytes sent to other nodes",
              "transport_" + CLASS + "_sent_bytes"),
          new CounterFamily(
              "class_transport_received_bytes",
              "Bytes received from other nodes",
              "transport_" + CLASS + "_received_bytes"),
          new CounterFamily(
              "class_gateway_sent_bytes",
              "Bytes of the Flight messages sent to clients",
              "gateway_" + CLASS + "_sent_bytes"),
          new CounterFamily(
              "class_gateway_received_bytes",
              "Bytes of the Flight messages received from clients",
              "gateway_" + CLASS + "_received_bytes"),
          new CounterFamily(
              "class_http_sent_bytes",
              "Bytes of HTTP response bodies",
              "http_" + CLASS + "_sent_bytes"),
          new CounterFamily(
              "class_disk_written_bytes",
              "Bytes written to the files of a part of the data directory",
              "disk_(?<directory>[a-z]+)_" + CLASS + "_written_bytes"),
          new CounterFamily("method_calls", "Calls to other nodes", "call_(?<method>.+)_count"),
          new CounterFamily(
              "method_bytes",
              "Bytes of the requests and answers of calls to other nodes",
              "call_(?<method>.+)_bytes"),
          new CounterFamily(
              "round_stage_us", "Time of published rounds by stage", "round_(?<stage>.+)_us"),
          new CounterFamily(
              "slow_rounds",
              "Rounds of over a second by their slowest stage",
              "slow_(?<stage>.+)_rounds"));

  private CounterFamily(String name, String help, String regex) {
    this(name, help, Pattern.compile(regex));
  }

  /** Returns the labels of a counter, which are empty if it is not of this family. */
  Labels parseLabels(String counterName) {
    Matcher matcher = pattern.matcher(counterName);
    Labels labels = Labels.EMPTY;
    if (matcher.matches()) {
      for (Map.Entry<String, Integer> group : pattern.namedGroups().entrySet()) {
        labels = labels.add(group.getKey(), matcher.group(group.getValue()));
      }
    }
    return labels;
  }
}
