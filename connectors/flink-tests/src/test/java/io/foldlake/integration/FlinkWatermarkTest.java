package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Event-time windows over rows that arrive in key order. */
@ExtendWith(FlinkTestCluster.Resolver.class)
class FlinkWatermarkTest {
  private static final int HOUR_COUNT = 10;
  private static final int ROW_COUNT = 100_000;
  private static final LocalDateTime START = LocalDateTime.parse("2026-01-01T00:00");

  private final FlinkTestCluster cluster;
  private final TableEnvironment tables;

  FlinkWatermarkTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    tables =
        cluster.createEnvironment("streaming", Map.of("pipeline.auto-watermark-interval", "1 ms"));
  }

  private void createTable(String name, String watermarkDefinition, String emitStrategy) {
    tables.executeSql(
        ("CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, status STRING, updated_at TIMESTAMP(3))"
                + " WITH ('bucket_count' = '5')")
            .formatted(name));
    tables.executeSql(
        "CREATE TEMPORARY TABLE events (%s) WITH ('scan.watermark.emit.strategy' = '%s') LIKE %s"
            .formatted(watermarkDefinition, emitStrategy, name));
  }

  /** Commits rows that cycle through the hours, and in every bucket rows of the following hour. */
  private void commitHours(String table, int firstHour) {
    cluster.commitRows(
        table,
        IntStream.range(0, ROW_COUNT + 100)
            .mapToObj(index ->
                List.of(
                    firstHour * ROW_COUNT + index,
                    index < ROW_COUNT ? "counted" : "ignored",
                    START.plusHours(
                        firstHour + (index < ROW_COUNT ? index % HOUR_COUNT : HOUR_COUNT))))
            .toArray(List<?>[]::new));
  }

  private CloseableIterator<Row> countRowsByHour(String timeColumn) {
    return tables
        .executeSql(
            """
            SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(%s), INTERVAL '1' HOUR))
            WHERE status = 'counted' GROUP BY window_start, window_end
            """
                .formatted(timeColumn))
        .collect();
  }

  /** Flink's iterator ignores interrupts, so it runs on another thread. */
  private static Object readCount(CloseableIterator<Row> counts) throws Exception {
    return CompletableFuture.supplyAsync(counts::next).get(60, TimeUnit.SECONDS).getField(0);
  }

  private static void assertCompleteWindows(CloseableIterator<Row> counts) throws Exception {
    for (int hour = 0; hour < HOUR_COUNT; hour++) {
      assertThat(readCount(counts)).isEqualTo((long) ROW_COUNT / HOUR_COUNT);
    }
  }

  @Test
  void countsEveryRowOfScanAndOfLaterSnapshot() throws Exception {
    createTable("hourly", "WATERMARK FOR updated_at AS updated_at", "on-periodic");
    commitHours("hourly", 0);
    try (var counts = countRowsByHour("updated_at")) {
      assertCompleteWindows(counts);
      commitHours("hourly", HOUR_COUNT);
      assertCompleteWindows(counts);
    }
  }

  @Test
  void holdsWatermarkOfComputedColumnThatIsEmittedOnEachEvent() throws Exception {
    createTable(
        "computed",
        "shifted_at AS updated_at + INTERVAL '1' DAY, WATERMARK FOR shifted_at AS shifted_at",
        "on-event");
    commitHours("computed", 0);
    try (var counts = countRowsByHour("shifted_at")) {
      assertCompleteWindows(counts);
      commitHours("computed", HOUR_COUNT);
      assertCompleteWindows(counts);
    }
  }

  @Test
  void countsEveryRowOfSnapshotAfterIdleTimeout() throws Exception {
    createTable("resumed", "WATERMARK FOR updated_at AS updated_at", "on-periodic");
    commitHours("resumed", 0);
    tables.getConfig().set("parallelism.default", "5");
    tables.getConfig().set("table.exec.source.idle-timeout", "100 ms");
    try (var counts = countRowsByHour("updated_at")) {
      assertCompleteWindows(counts);
      // A reader detects the timeout at its third check, 200 ms apart.
      Thread.sleep(1000);
      commitHours("resumed", HOUR_COUNT);
      assertCompleteWindows(counts);
    }
  }

  @Test
  void ignoresSubtaskWithoutRowsAfterIdleTimeout() throws Exception {
    createTable(
        "sparse", "WATERMARK FOR updated_at AS updated_at + INTERVAL '1' HOUR", "on-periodic");
    cluster.commitRows("sparse", List.of(1, "counted", START));
    tables.getConfig().set("table.exec.source.idle-timeout", "100 ms");
    try (var counts = countRowsByHour("updated_at")) {
      assertThat(readCount(counts)).isEqualTo(1L);
    }
  }
}
