package io.foldlake.benchmarks.fluss;

import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.peers.PeerMeasurements;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.benchmarks.workload.Workload;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.fluss.client.lookup.Lookuper;
import org.apache.fluss.client.table.Table;
import org.apache.fluss.row.GenericRow;
import org.apache.fluss.row.InternalRow;

/** The open-loop lookups of one key, from the distribution of the updates. Thread-safe. */
final class FlussLookups {
  private final Workload workload;
  private final Workload.Lookups load;
  private final List<Lookuper> lookupers;

  FlussLookups(Workload workload, Supplier<Table> openTable) {
    this.workload = workload;
    Workload.Analysts analysts = workload.analysts();
    load = analysts == null ? new Workload.Lookups(0, 0, 1) : analysts.singleLookups();
    lookupers =
        Stream.generate(openTable)
            .limit(load.connectionCount())
            .map(table -> table.newLookup().createLookuper())
            .toList();
  }

  int getConnectionCount() {
    return lookupers.size();
  }

  /** Sends one connection's lookups until the schedule ends, and waits for their results. */
  void runLookups(int connectionIndex, RunClock clock, PeerMeasurements measurements)
      throws InterruptedException, ExecutionException {
    Traffic traffic = workload.traffic();
    ChangeGenerator generator =
        new ChangeGenerator(traffic, traffic.rowCount(), 1 + connectionIndex, 1);
    Deque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
    for (long requestIndex = connectionIndex; ; requestIndex += lookupers.size()) {
      long sendMicros = requestIndex * 1_000_000 / load.keysPerSecond();
      if (sendMicros >= workload.schedule().getTotalMicros()) {
        break;
      }
      if (!workload.schedule().areAnalystsActive(sendMicros)) {
        continue;
      }
      clock.waitUntil(sendMicros);
      generator.setElapsedMicros(sendMicros);
      long key = generator.drawKey();
      inFlight.addLast(
          lookupers
              .get(connectionIndex)
              .lookup(GenericRow.of(key))
              .thenAccept(result -> {
                measurements.recordLookup(clock, sendMicros);
                InternalRow row = result.getSingletonRow();
                if (row != null) {
                  checkRow(key, row, measurements);
                }
              }));
      while (!inFlight.isEmpty() && inFlight.getFirst().isDone()) {
        inFlight.removeFirst().get();
      }
    }
    for (CompletableFuture<Void> lookup : inFlight) {
      lookup.get();
    }
  }

  /** Compares the latitude, which depends on both the key and the version. */
  private void checkRow(long key, InternalRow row, PeerMeasurements measurements) {
    Shipment expected = new Shipment(workload.traffic().seed());
    expected.generateRow(key, FlussRows.getVersion(row, FlussRows.VERSION_INDEX));
    measurements
        .getViolations()
        .checkEqual(
            "The latitude in a lookup of key=" + key,
            expected.latitude,
            row.getDouble(FlussRows.LATITUDE_INDEX));
  }
}
