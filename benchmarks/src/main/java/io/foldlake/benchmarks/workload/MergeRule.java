package io.foldlake.benchmarks.workload;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * How the shipments table merges the same traffic, and what verification expects of it.
 *
 * <p>A row's <i>state</i> is its {@code updated_at}. Higher bits hold what that does not determine:
 * the sum of the event counts, or that a partial update created the row.
 */
public enum MergeRule {
  LAST_WRITE,
  /** By {@code updated_at}, so a commit that another writer's overtakes loses. */
  VERSION,
  /** The traffic omits {@link #CONSTANT_COLUMNS}, so they are null in the rows that it inserts. */
  PARTIAL_UPDATE,
  FIRST_ROW,
  /** A sum, a minimum and a maximum; the other columns take their last value. */
  AGGREGATION;

  /** The columns that depend on the key alone. */
  public static final List<String> CONSTANT_COLUMNS =
      List.of(
          "customer_id",
          "origin",
          "destination",
          "carrier",
          "tracking_number",
          "weight_kg",
          ShipmentSchema.CHARGE);

  public static final String SUMMED_COLUMN = "event_count";

  private static final int VERSION_BITS = 52;
  private static final long VERSION_MASK = (1L << VERSION_BITS) - 1;
  private static final long PARTIAL_ROW_FLAG = 1L << VERSION_BITS;

  public String getOptionValue() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Map<String, String> getTableOptions() {
    return switch (this) {
      case LAST_WRITE -> Map.of();
      case VERSION ->
          Map.of("merge_rule", getOptionValue(), "version_column", ShipmentSchema.VERSION);
      case AGGREGATION ->
          Map.of(
              "merge_rule",
              getOptionValue(),
              "aggregate." + SUMMED_COLUMN,
              "sum",
              "aggregate.weight_kg",
              "max",
              "aggregate." + ShipmentSchema.CHARGE,
              "min");
      case PARTIAL_UPDATE, FIRST_ROW -> Map.of("merge_rule", getOptionValue());
    };
  }

  /** Returns the columns of a generated batch that a commit of the traffic sends. */
  public VectorSchemaRoot selectSentColumns(VectorSchemaRoot batch) {
    return this != PARTIAL_UPDATE
        ? batch
        : new VectorSchemaRoot(
            batch.getFieldVectors().stream()
                .filter(vector -> !CONSTANT_COLUMNS.contains(vector.getName()))
                .toList());
  }

  /** Returns the state of a row that has all columns. */
  public long readState(VectorSchemaRoot batch, int row) {
    long version = ((TimeStampVector) batch.getVector(ShipmentSchema.VERSION)).get(row);
    return switch (this) {
      case AGGREGATION ->
          addEventCount(version, ((IntVector) batch.getVector(SUMMED_COLUMN)).get(row));
      case PARTIAL_UPDATE ->
          batch.getVector(CONSTANT_COLUMNS.getFirst()).isNull(row)
              ? version | PARTIAL_ROW_FLAG
              : version;
      default -> version;
    };
  }

  private static long addEventCount(long state, long eventCount) {
    return (state + (eventCount << VERSION_BITS)) & Long.MAX_VALUE;
  }

  /** Returns the state that a write gives an absent key: for a delete, its negated version. */
  public long encodeWrite(long seed, long key, long version, boolean isDelete) {
    if (isDelete || this != AGGREGATION) {
      return isDelete ? -version : this == PARTIAL_UPDATE ? version | PARTIAL_ROW_FLAG : version;
    }
    Shipment row = new Shipment(seed);
    row.generateRow(key, version);
    return addEventCount(version, row.eventCount);
  }

  /** Returns the state after a write. A negative state is that of an absent key. */
  public long applyWrite(long state, long write) {
    if (this == VERSION) {
      return Math.abs(write) > Math.abs(state) || (state > 0 && Math.abs(write) == state)
          ? write
          : state;
    }
    if (state < 0 || write < 0) {
      return write;
    }
    return switch (this) {
      case PARTIAL_UPDATE -> (write & VERSION_MASK) | (state & PARTIAL_ROW_FLAG);
      case FIRST_ROW -> state;
      case AGGREGATION -> addEventCount(write, state >>> VERSION_BITS);
      default -> write;
    };
  }
}
