package io.foldlake.benchmarks.verification;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * The columns and rows that a reader or a scan asks for.
 *
 * @param isFiltered whether only the rows with {@link #FILTER_STATUS} count, and have no hash
 */
public record Projection(List<String> columns, boolean isFiltered) {
  public static final String FILTER_STATUS = "CUSTOMS";

  public static final Projection FULL_ROW =
      new Projection(ShipmentSchema.TABLE.getFields().stream().map(Field::getName).toList(), false);

  /** The four columns of a billing consumer. */
  public static final Projection BILLING =
      new Projection(
          List.of(
              ShipmentSchema.KEY,
              ShipmentSchema.STATUS,
              ShipmentSchema.CHARGE,
              ShipmentSchema.VERSION),
          false);

  public static final Projection CHARGES =
      new Projection(List.of(ShipmentSchema.STATUS, ShipmentSchema.CHARGE), false);
  public static final Projection FILTERED_CHARGES = new Projection(CHARGES.columns, true);

  /** Returns the key and three random other columns. */
  public static Projection drawFourColumns(RandomGenerator random) {
    List<String> columns = new ArrayList<>(FULL_ROW.columns);
    Collections.shuffle(columns.subList(1, columns.size()), random);
    return new Projection(List.copyOf(columns.subList(0, 4)), false);
  }

  /** A projection is a key of JSON objects, so its JSON form is a string. */
  @JsonValue
  String encodeProjection() {
    return isFiltered + "," + String.join(",", columns);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Projection decodeProjection(String encoded) {
    List<String> parts = List.of(encoded.split(","));
    return new Projection(parts.subList(1, parts.size()), Boolean.parseBoolean(parts.getFirst()));
  }
}
