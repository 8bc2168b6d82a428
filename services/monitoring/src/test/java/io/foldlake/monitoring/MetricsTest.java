package io.foldlake.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetricsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bulk_cpu_ms | class_cpu_seconds_total{class="bulk"} 2.0
          gc_cpu_ms | class_cpu_seconds_total{class="gc"} 2.0
          transport_cpu_ms | class_cpu_seconds_total{class="transport"} 2.0
          compiler_cpu_ms | class_cpu_seconds_total{class="compiler"} 2.0;compiler_cpu_seconds_total 2.0
          sql_process_cpu_ms | class_cpu_seconds_total{class="sql_process"} 2.0;sql_process_cpu_seconds_total 2.0
          transport_sent_bytes | transport_sent_bytes_total 2000.0
          transport_call_count | transport_call_total 2000.0
          transport_commit_sent_bytes | class_transport_sent_bytes_total{class="commit"} 2000.0
          transport_bulk_received_bytes | class_transport_received_bytes_total{class="bulk"} 2000.0
          gateway_sent_bytes | gateway_sent_bytes_total 2000.0
          gateway_bulk_sent_bytes | class_gateway_sent_bytes_total{class="bulk"} 2000.0
          gateway_commit_received_bytes | class_gateway_received_bytes_total{class="commit"} 2000.0
          http_bulk_sent_bytes | class_http_sent_bytes_total{class="bulk"} 2000.0
          disk_written_bytes | disk_written_bytes_total 2000.0
          disk_rows_written_bytes | disk_rows_written_bytes_total 2000.0
          disk_rows_bulk_written_bytes | class_disk_written_bytes_total{class="bulk",directory="rows"} 2000.0
          call_storage_write_count | method_calls_total{method="storage_write"} 2000.0
          call_storage_write_bytes | method_bytes_total{method="storage_write"} 2000.0
          round_head_update_us | round_stage_seconds_total{stage="head_update"} 0.002
          slow_head_update_rounds | slow_rounds_total{stage="head_update"} 2000.0
          gc_pause_ms | gc_pause_seconds_total 2.0
          gateway_open_calls | gateway_open_calls 2000.0
          """)
  void turnsClassMethodAndStageIntoLabels(String counterName, String expectedLines)
      throws IOException {
    SortedMap<String, Long> counters = new TreeMap<>();
    counters.put(counterName, 2000L);
    byte[] body =
        Metrics.describeNode(new NodeSample(1, 0, 0, counters, new TreeMap<>(), null), false)
            .body();
    assertThat(new String(body, UTF_8).lines())
        .filteredOn(line -> !line.startsWith("#") && !line.endsWith(" 0.0"))
        .map(line -> line.replaceFirst("^foldlake_", ""))
        .containsExactlyInAnyOrderElementsOf(List.of(expectedLines.split(";", -1)));
  }
}
