package io.foldlake.benchmarks.fluss;

import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.peers.PeerMeasurements;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.fluss.client.table.Table;
import org.apache.fluss.client.table.scanner.ScanRecord;
import org.apache.fluss.client.table.scanner.log.LogScanner;
import org.apache.fluss.client.table.scanner.log.ScanRecords;
import org.apache.fluss.metadata.TableBucket;
import org.apache.fluss.record.ChangeType;
import org.jspecify.annotations.Nullable;

/** The live readers of a workload, each with its own connection and all buckets. Thread-safe. */
final class FlussReaders {
  /** Delivery is measured for one log offset in this many. Odd, because updates take two. */
  private static final int DELIVERY_SAMPLE_INTERVAL = 251;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private record Reader(LogScanner scanner, int keyIndex, int versionIndex) {}

  private record LogPosition(int bucket, long offset) {}

  private final List<Reader> readers = new ArrayList<>();
  private final KeySample sample;
  private final Map<Integer, Long> startOffsets;
  private final Map<LogPosition, Integer> deliveryCounts = new ConcurrentHashMap<>();
  private volatile @Nullable Map<Integer, Long> endOffsets;

  /** Subscribes every reader to the log of each bucket at its offset in {@code startOffsets}. */
  FlussReaders(Workload workload, Supplier<Table> openTable, Map<Integer, Long> startOffsets) {
    this.startOffsets = startOffsets;
    sample = workload.createKeySample();
    for (Workload.Job job : workload.readers().liveJobs()) {
      List<String> columns =
          FlussRows.SCHEMA.getColumnNames().stream().filter(job.columns()::contains).toList();
      var scan = openTable.get().newScan();
      LogScanner scanner =
          (columns.equals(FlussRows.SCHEMA.getColumnNames()) ? scan : scan.project(columns))
              .createLogScanner();
      startOffsets.forEach(scanner::subscribe);
      readers.add(
          new Reader(scanner, columns.indexOf(FlussRows.KEY), columns.indexOf(FlussRows.VERSION)));
    }
  }

  int getReaderCount() {
    return readers.size();
  }

  /** Makes {@link #readChanges} return once it has reached these offsets. */
  void setEndOffsets(Map<Integer, Long> offsets) {
    endOffsets = offsets;
  }

  /** Runs one reader, and returns the last version that it received of each sampled key. */
  Map<Long, Long> readChanges(int readerIndex, RunClock clock, PeerMeasurements measurements) {
    Reader reader = readers.get(readerIndex);
    Map<Integer, Long> nextOffsets = new HashMap<>(startOffsets);
    Map<Long, Long> versions = new HashMap<>();
    while (!nextOffsets.equals(endOffsets)) {
      ScanRecords records = reader.scanner.poll(POLL_TIMEOUT);
      long receivedMicros = clock.getElapsedMicros();
      for (TableBucket bucket : records.buckets()) {
        for (ScanRecord record : records.records(bucket)) {
          long key = record.getRow().getLong(reader.keyIndex);
          long version = FlussRows.getVersion(record.getRow(), reader.versionIndex);
          boolean isRetraction =
              record.getChangeType() == ChangeType.UPDATE_BEFORE
                  || record.getChangeType() == ChangeType.DELETE;
          if (sample.containsKey(key)) {
            versions.put(key, isRetraction ? KeyEvent.ABSENT : version);
          }
          if (!isRetraction
              && record.logOffset() % DELIVERY_SAMPLE_INTERVAL == 0
              && countDelivery(new LogPosition(bucket.getBucket(), record.logOffset()))) {
            measurements.recordDelivery(clock, version, receivedMicros);
          }
        }
        Long consumedOffset = records.consumedUpToOffset(bucket);
        if (consumedOffset != null) {
          nextOffsets.put(bucket.getBucket(), consumedOffset);
        }
      }
    }
    return versions;
  }

  /** Returns whether the calling reader is the last one to receive that record. */
  private boolean countDelivery(LogPosition position) {
    return deliveryCounts.merge(position, 1, Integer::sum) == readers.size()
        && deliveryCounts.remove(position) != null;
  }
}
