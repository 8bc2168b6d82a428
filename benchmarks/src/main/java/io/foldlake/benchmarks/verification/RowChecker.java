package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.workload.MergeRule;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Traffic;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Checks that full rows are the ones that the generator makes for their keys and versions. Not
 * thread-safe.
 */
public final class RowChecker {
  private final BufferAllocator allocator;
  private final long seed;
  private final MergeRule rule;
  private final Violations violations;
  private final RowHasher hasher = new RowHasher(Projection.FULL_ROW);

  public RowChecker(BufferAllocator allocator, Traffic traffic, Violations violations) {
    this.allocator = allocator;
    seed = traffic.seed();
    rule = traffic.mergeRule();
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
      if (!isSameBatch(expected, batch)) {
        violations.addViolation(
            "%s returned a row that was never written: first_key=%d row_count=%d"
                .formatted(source, keys.get(0), batch.getRowCount()));
      }
    }
  }

  /**
   * Leaves what depends on a key's history to the sampled keys: sums, and which rows have nulls.
   */
  private boolean isSameBatch(VectorSchemaRoot expected, VectorSchemaRoot batch) {
    if (rule == MergeRule.AGGREGATION) {
      FieldVector sums = batch.getVector(MergeRule.SUMMED_COLUMN);
      FieldVector expectedSums = expected.getVector(MergeRule.SUMMED_COLUMN);
      IntStream.range(0, batch.getRowCount()).forEach(row -> expectedSums.copyFrom(row, row, sums));
    }
    if (rule != MergeRule.PARTIAL_UPDATE) {
      return hasher.computeDigest(expected).equals(hasher.computeDigest(batch));
    }
    FieldVector firstConstants = batch.getVector(MergeRule.CONSTANT_COLUMNS.getFirst());
    return ShipmentSchema.TABLE.getFields().stream()
        .allMatch(field -> {
          FieldVector values = batch.getVector(field.getName());
          FieldVector expectedValues = expected.getVector(field.getName());
          boolean isConstant = MergeRule.CONSTANT_COLUMNS.contains(field.getName());
          return IntStream.range(0, batch.getRowCount())
              .allMatch(row ->
                  (isConstant && firstConstants.isNull(row))
                      ? values.isNull(row)
                      : expectedValues.getObject(row).equals(values.getObject(row)));
        });
  }
}
