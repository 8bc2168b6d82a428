package io.foldlake.benchmarks.verification;

import static io.foldlake.benchmarks.workload.ShipmentBatchBuilder.viewBuffer;

import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.common.KeyHash;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Checks that a subtask receives only keys of its own buckets. The sum of a reader's digests alone
 * would not show a change that went to the wrong subtask.
 */
public final class BucketChecker {
  private final boolean[] isAssigned;
  private final Violations violations;

  public BucketChecker(List<Integer> buckets, int bucketCount, Violations violations) {
    this.violations = violations;
    isAssigned = new boolean[bucketCount];
    for (int bucket : buckets) {
      isAssigned[bucket] = true;
    }
  }

  public void checkKeys(VectorSchemaRoot batch) {
    if (batch.getRowCount() == 0) {
      return;
    }
    ByteBuffer keys = viewBuffer(batch.getVector(ShipmentSchema.KEY).getDataBuffer());
    for (int row = 0; row < batch.getRowCount(); row++) {
      long key = keys.getLong(row * Long.BYTES);
      int bucket = KeyHash.getBucket(KeyHash.hashLong(key), isAssigned.length);
      if (!isAssigned[bucket]) {
        violations.addViolation(
            "A subtask received a change of another subtask: key=%d bucket=%d"
                .formatted(key, bucket));
        return;
      }
    }
  }
}
