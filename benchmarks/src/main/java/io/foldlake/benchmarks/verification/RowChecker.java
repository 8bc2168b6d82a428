package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Checks that full rows are the ones that the generator makes for their keys and versions. Not
 * thread-safe.
 */
public final class RowChecker {
  private final BufferAllocator allocator;
  private final long seed;
  private final Violations violations;
  private final RowHasher hasher = new RowHasher(Projection.FULL_ROW);

  public RowChecker(BufferAllocator allocator, long seed, Violations violations) {
    this.allocator = allocator;
    this.seed = seed;
    this.violations = violations;
  }

  /** Checks all rows of a batch that {@code source} returned. */
  public void checkRows(String source, VectorSchemaRoot batch) {
    if (batch.getRowCount() == 0) {
      return;
    }
    BigIntVector keys = (BigIntVector) batch.getVector(ShipmentSchema.KEY);
    TimeStampVector versions = (TimeStampVector) batch.getVector(ShipmentSchema.VERSION);
    ShipmentBatchBuilder builder = new ShipmentBatchBuilder(allocator, seed, batch.getRowCount());
    for (int row = 0; row < batch.getRowCount(); row++) {
      builder.appendChange(keys.get(row), versions.get(row), false);
    }
    try (VectorSchemaRoot expected = builder.buildBatch()) {
      if (!hasher.computeDigest(expected).equals(hasher.computeDigest(batch))) {
        violations.addViolation(
            "%s returned a row that was never written: first_key=%d row_count=%d"
                .formatted(source, keys.get(0), batch.getRowCount()));
      }
    }
  }
}
