package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.LookupChecker;
import io.foldlake.benchmarks.verification.RowChecker;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Closed-loop lookups of many keys each, from the distribution of the updates. Thread-safe. */
final class BatchedLookups {
  private static final int BATCH_KEY_COUNT = 4096;

  /** One batch in this many has all its columns recomputed. */
  private static final int ROW_CHECK_INTERVAL = 8;

  private final TrafficContext context;
  private final LookupChecker lookupChecker;
  private final LongAdder keyCount = new LongAdder();
  private volatile boolean isStopped;

  BatchedLookups(TrafficContext context) {
    this.context = context;
    lookupChecker = new LookupChecker(context.workload().createKeySample(), context.violations());
  }

  long getKeyCount() {
    return keyCount.sum();
  }

  List<KeyEvent> getSampledLookups() {
    return lookupChecker.getSampledLookups();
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
      for (long batchIndex = 0; !isStopped; batchIndex++) {
        long[] keys = Analysts.drawKeys(generator, BATCH_KEY_COUNT, request);
        try (LookupResult result = session.lookUpRows(request)) {
          lookupChecker.checkResult(keys, result.snapshotId(), result.rows());
          if (batchIndex % ROW_CHECK_INTERVAL == 0) {
            checker.checkRows("A batched lookup", result.rows());
          }
        }
        keyCount.add(BATCH_KEY_COUNT);
      }
    }
  }
}
