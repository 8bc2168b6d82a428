package io.foldlake.benchmarks.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerCountersTest {
  @Test
  void countsEachDirectoryOnceAndIgnoresTheKernelCount() {
    var counters =
        new ServerCounters(
            Map.of(
                "disk_written_bytes", 9000.0,
                "disk_storage_written_bytes", 300.0,
                "disk_storage_commit_written_bytes", 300.0,
                "disk_rows_written_bytes", 20.0));
    assertThat(counters.getWrittenBytes()).isEqualTo(320);
  }

  @Test
  void dividesBySnapshotsAndOmitsAMissingCounter() {
    Report report = Report.createReport();
    new ServerCounters(
            Map.of(
                "snapshots", 4.0,
                "transport_call_count", 50.0,
                "call_owner_prepare_count", 10.0,
                "call_storage_put_count", 40.0,
                "call_storage_put_bytes", 7000.0))
        .addSnapshotCosts(report, 2);
    assertThat(report.formatText())
        .containsPattern("server_cpu_ms_per_snapshot +500\\R")
        .containsPattern("messages_per_snapshot +12.5")
        .contains("{\"storage_put\":10,\"owner_prepare\":2.5")
        .doesNotContain("syncs_per_snapshot");
  }
}
