package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.workload.ShipmentSchema;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Field;

/** The columns and rows that a reader or a scan asks for. */
public enum Projection {
  FULL_ROW,
  /** The four columns of a billing consumer. */
  BILLING,
  /** Two columns of all rows. */
  CHARGES,
  /** The row count and total charge, but no hash, of the rows with {@link #FILTER_STATUS}. */
  FILTERED_CHARGES;

  public static final String FILTER_STATUS = "CUSTOMS";

  public List<String> getColumns() {
    return switch (this) {
      case FULL_ROW -> ShipmentSchema.TABLE.getFields().stream().map(Field::getName).toList();
      case BILLING ->
          List.of(
              ShipmentSchema.KEY,
              ShipmentSchema.STATUS,
              ShipmentSchema.CHARGE,
              ShipmentSchema.VERSION);
      case CHARGES, FILTERED_CHARGES -> List.of(ShipmentSchema.STATUS, ShipmentSchema.CHARGE);
    };
  }
}
