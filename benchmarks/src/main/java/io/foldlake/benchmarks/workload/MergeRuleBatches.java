package io.foldlake.benchmarks.workload;

import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The Arrow batches of the shipments table under a {@link MergeRule}. */
public final class MergeRuleBatches {
  private MergeRuleBatches() {}

  /** Returns the columns of a generated batch that a commit of the traffic sends. */
  public static VectorSchemaRoot selectSentColumns(MergeRule rule, VectorSchemaRoot batch) {
    return rule != MergeRule.PARTIAL_UPDATE
        ? batch
        : new VectorSchemaRoot(
            batch.getFieldVectors().stream()
                .filter(vector -> !MergeRule.CONSTANT_COLUMNS.contains(vector.getName()))
                .toList());
  }

  /** Returns the state of a row that has all columns. */
  public static long readState(MergeRule rule, VectorSchemaRoot batch, int row) {
    long version = ((TimeStampVector) batch.getVector(ShipmentSchema.VERSION)).get(row);
    return switch (rule) {
      case AGGREGATION ->
          MergeRule.addEventCount(
              version, ((IntVector) batch.getVector(MergeRule.SUMMED_COLUMN)).get(row));
      case PARTIAL_UPDATE ->
          batch.getVector(MergeRule.CONSTANT_COLUMNS.getFirst()).isNull(row)
              ? version | MergeRule.PARTIAL_ROW_FLAG
              : version;
      default -> version;
    };
  }
}
