package io.foldlake.flink.benchmark;

import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.junit.jupiter.api.Test;

/**
 * Creates and loads {@code shipments} at FOLDLAKE_ENDPOINT, waits for examples/billing to bill it,
 * and writes open-loop traffic. Each tick also sets the charge of one more customer to its number,
 * and a tick's lag runs from its scheduled time until {@code customer_charges} shows it.
 */
class BillingLagBenchmark {
  private static final long ROW_COUNT = Long.getLong("rowCount", 4_000_000);
  private static final int CHANGES_PER_SECOND = Integer.getInteger("rate", 100_000);
  private static final int DURATION_SECONDS = Integer.getInteger("duration", 120);
  private static final int TICKS_PER_SECOND = 20;
  private static final int REPORT_TICK_COUNT = 20 * TICKS_PER_SECOND;
  private static final long PROBE_ID = -1;

  private long startNanos;

  @Test
  void measureLag() throws Exception {
    try (FoldlakeClient client =
            FoldlakeClient.connectTo(System.getenv("FOLDLAKE_ENDPOINT").split(","));
        ShipmentTraffic traffic = new ShipmentTraffic(client, "shipments", ROW_COUNT);
        TableWriter probes = traffic.getTable().openWriter()) {
      traffic.loadRows();
      submitProbe(client, probes, 0);
      while (traffic.getTable().findConsumer("billing").isEmpty()) {
        Thread.sleep(200);
      }
      System.out.println("The job has finished its scan; starting the traffic");
      int tickCount = DURATION_SECONDS * TICKS_PER_SECOND;
      startNanos = System.nanoTime();
      Thread observer =
          Thread.ofPlatform()
              .start(() -> observeLag(client.openTable("customer_charges"), tickCount));
      for (int tick = 1; tick <= tickCount; tick++) {
        TimeUnit.NANOSECONDS.sleep(getScheduledNanos(tick) - System.nanoTime());
        traffic.submitChanges(CHANGES_PER_SECOND / TICKS_PER_SECOND);
        submitProbe(client, probes, tick);
      }
      observer.join();
    }
  }

  private long getScheduledNanos(long tick) {
    return startNanos + TimeUnit.SECONDS.toNanos(tick) / TICKS_PER_SECOND;
  }

  private static void submitProbe(FoldlakeClient client, TableWriter writer, int tick) {
    List<String> columns = ShipmentSchema.TABLE.getFields().stream().map(Field::getName).toList();
    Object[] row = new Object[columns.size()];
    row[columns.indexOf(ShipmentSchema.KEY)] = PROBE_ID;
    row[columns.indexOf("customer_id")] = PROBE_ID;
    row[columns.indexOf(ShipmentSchema.CHARGE)] = BigDecimal.valueOf(tick);
    try (VectorSchemaRoot batch =
        ArrowValues.createBatch(
            ShipmentSchema.TABLE, List.of(Arrays.asList(row)), client.getAllocator())) {
      var _ = writer.commitRowsAsync(batch);
    }
  }

  private void observeLag(Table charges, int tickCount) {
    Histogram lagMillis = new Histogram(3);
    try (LookupSession session = charges.openLookupSession()) {
      for (long tick = 1; tick <= tickCount; ) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        long visibleTick =
            session
                .lookUpRow(PROBE_ID)
                .map(row -> ((BigDecimal) row.get("total_charge")).longValue())
                .orElse(0L);
        for (; tick <= visibleTick; tick++) {
          lagMillis.recordValue(
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - getScheduledNanos(tick)));
          if (tick % REPORT_TICK_COUNT == 0) {
            System.out.printf(
                "until second %4d: lag p50 %,d ms, p99 %,d ms%n",
                tick / TICKS_PER_SECOND,
                lagMillis.getValueAtPercentile(50),
                lagMillis.getValueAtPercentile(99));
            lagMillis.reset();
          }
        }
      }
    }
  }
}
