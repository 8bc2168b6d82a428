package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.RowChecker;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Closed-loop lookups of many keys each, from the distribution of the updates. Thread-safe. */
final class BatchedLookups {
  private static final int BATCH_KEY_COUNT = 4096;

  /** One batch in this many has all its columns recomputed. */
  private static final int ROW_CHECK_INTERVAL = 8;

  private final TrafficContext context;
  private final KeySample sample;
  private final LongAdder keyCount = new LongAdder();
  private final Queue<KeyEvent> sampledLookups = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  BatchedLookups(TrafficContext context) {
    this.context = context;
    sample = context.workload().createKeySample();
  }

  long getKeyCount() {
    return keyCount.sum();
  }

  List<KeyEvent> getSampledLookups() {
    return List.copyOf(sampledLookups);
  }

  void stopLookups() {
    isStopped = true;
  }

  /** Sends one session's lookups until {@link #stopLookups}. */
  void runLookups(Table table, BufferAllocator allocator, int sessionIndex) {
    ChangeGenerator generator = context.createGenerator(-1 - sessionIndex);
    RowChecker checker =
        new RowChecker(allocator, context.workload().traffic(), context.violations());
    try (LookupSession session = table.openLookupSession();
        VectorSchemaRoot request = VectorSchemaRoot.create(ShipmentSchema.KEYS, allocator)) {
      BigIntVector keys = (BigIntVector) request.getVector(0);
      for (long batchIndex = 0; !isStopped; batchIndex++) {
        for (int index = 0; index < BATCH_KEY_COUNT; index++) {
          keys.setSafe(index, generator.drawKey());
        }
        request.setRowCount(BATCH_KEY_COUNT);
        try (LookupResult result = session.lookUpRows(request)) {
          checkResult(keys, result);
          if (batchIndex % ROW_CHECK_INTERVAL == 0) {
            checker.checkRows("A batched lookup", result.rows());
          }
        }
        keyCount.add(BATCH_KEY_COUNT);
      }
    }
  }

  private void checkResult(BigIntVector keys, LookupResult result) {
    VectorSchemaRoot rows = result.rows();
    IntVector requestIndexes = (IntVector) rows.getVector("_request_index");
    BigIntVector foundKeys = (BigIntVector) rows.getVector(ShipmentSchema.KEY);
    TimeStampVector versions = (TimeStampVector) rows.getVector(ShipmentSchema.VERSION);
    for (int index = 0, row = 0; index < BATCH_KEY_COUNT; index++) {
      long key = keys.get(index);
      boolean isFound = row < rows.getRowCount() && requestIndexes.get(row) == index;
      if (isFound && foundKeys.get(row) != key) {
        context.violations().checkEqual("The key of a batched lookup", key, foundKeys.get(row));
      }
      if (sample.containsKey(key)) {
        sampledLookups.add(
            new KeyEvent(
                key,
                result.snapshotId(),
                KeyEvent.END_OF_SNAPSHOT,
                isFound ? versions.get(row) : KeyEvent.ABSENT));
      }
      row += isFound ? 1 : 0;
    }
  }
}
