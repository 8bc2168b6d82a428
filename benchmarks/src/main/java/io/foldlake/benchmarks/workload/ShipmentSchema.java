package io.foldlake.benchmarks.workload;

import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** The Arrow schemas of the shipments table. */
public final class ShipmentSchema {
  public static final String KEY = "shipment_id";
  public static final String STATUS = "status";
  public static final String CHARGE = "charge";
  public static final String VERSION = "updated_at";

  /** The mean size of a row's Arrow values and offsets. */
  public static final int ROW_BYTES = 147;

  private static final ArrowType INT64 = new ArrowType.Int(64, true);
  private static final ArrowType DOUBLE =
      new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
  private static final ArrowType TIMESTAMP = new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);

  public static final Schema TABLE =
      new Schema(
          List.of(
              Field.notNullable(KEY, INT64),
              Field.nullable("customer_id", INT64),
              Field.nullable(STATUS, ArrowType.Utf8.INSTANCE),
              Field.nullable("origin", ArrowType.Utf8.INSTANCE),
              Field.nullable("destination", ArrowType.Utf8.INSTANCE),
              Field.nullable("carrier", ArrowType.Utf8.INSTANCE),
              Field.nullable("tracking_number", ArrowType.Utf8.INSTANCE),
              Field.nullable("weight_kg", DOUBLE),
              Field.nullable(CHARGE, new ArrowType.Decimal(12, 2, 128)),
              Field.nullable("latitude", DOUBLE),
              Field.nullable("longitude", DOUBLE),
              Field.nullable("eta", TIMESTAMP),
              Field.nullable(VERSION, TIMESTAMP),
              Field.nullable("event_count", new ArrowType.Int(32, true))));

  /** The table's columns, then the operation. */
  public static final Schema COMMIT =
      new Schema(
          Stream.concat(
                  TABLE.getFields().stream(),
                  Stream.of(Field.notNullable("_op", ArrowType.Utf8.INSTANCE)))
              .toList());

  public static final Schema KEYS = new Schema(List.of(TABLE.findField(KEY)));

  private ShipmentSchema() {}
}
