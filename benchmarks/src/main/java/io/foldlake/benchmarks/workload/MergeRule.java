package io.foldlake.benchmarks.workload;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * How the shipments table merges the same traffic, and what verification expects of it.
 *
 * <p>A row's <i>state</i> is its {@code updated_at}. Higher bits hold what that does not determine:
 * the sum of the event counts, or that a partial update created the row.
 *
 * <p>The peers' processes load this class without Arrow, so {@link MergeRuleBatches} has that code.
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
  static final long PARTIAL_ROW_FLAG = 1L << VERSION_BITS;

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

  static long addEventCount(long state, long eventCount) {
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
