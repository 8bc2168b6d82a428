package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.MergeRuleBatches;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Checks that lookups return only the requested keys, in order, and records the answers for sampled
 * keys, which {@link KeyHistory} checks. Thread-safe.
 */
public final class LookupChecker {
  private final KeySample sample;
  private final Violations violations;
  private final Queue<KeyEvent> sampledLookups = new ConcurrentLinkedQueue<>();

  public LookupChecker(KeySample sample, Violations violations) {
    this.sample = sample;
    this.violations = violations;
  }

  public List<KeyEvent> getSampledLookups() {
    return List.copyOf(sampledLookups);
  }

  public void checkResult(long[] keys, long snapshotId, VectorSchemaRoot rows) {
    IntVector requestIndexes = (IntVector) rows.getVector("_request_index");
    BigIntVector foundKeys = (BigIntVector) rows.getVector(ShipmentSchema.KEY);
    int row = 0;
    for (int index = 0; index < keys.length; index++) {
      boolean isFound =
          row < rows.getRowCount()
              && requestIndexes.get(row) == index
              && foundKeys.get(row) == keys[index];
      if (sample.containsKey(keys[index])) {
        long state =
            isFound ? MergeRuleBatches.readState(sample.mergeRule(), rows, row) : KeyEvent.ABSENT;
        sampledLookups.add(new KeyEvent(keys[index], snapshotId, KeyEvent.END_OF_SNAPSHOT, state));
      }
      row += isFound ? 1 : 0;
    }
    if (row < rows.getRowCount()) {
      violations.addViolation(
          "A lookup returned another row: key=%d request_index=%d snapshot_id=%d"
              .formatted(foundKeys.get(row), requestIndexes.get(row), snapshotId));
    }
  }
}
