package io.foldlake.format.parquet;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** Rows of the shipments table, in key order. */
final class Shipments {
  private static final ColumnType TIMESTAMP = new ColumnType(Kind.TIMESTAMP, 0, 6, "UTC");
  private static final long START_MICROS = 1_800_000_000_000_000L;

  private Shipments() {}

  static TableSchema createSchema(Kind keyKind) {
    List<ColumnDefinition> columns = new ArrayList<>();
    BiConsumer<String, ColumnType> addColumn =
        (name, type) ->
            columns.add(new ColumnDefinition(columns.size() + 1, name, type, !columns.isEmpty()));
    addColumn.accept("shipment_id", ColumnType.of(keyKind));
    addColumn.accept("customer_id", ColumnType.of(Kind.INT64));
    List.of("status", "origin", "destination", "carrier", "tracking_number")
        .forEach(name -> addColumn.accept(name, ColumnType.of(Kind.STRING)));
    List.of("weight_kg", "latitude", "longitude")
        .forEach(name -> addColumn.accept(name, ColumnType.of(Kind.DOUBLE)));
    addColumn.accept("charge", new ColumnType(Kind.DECIMAL, 12, 2, null));
    addColumn.accept("eta", TIMESTAMP);
    addColumn.accept("updated_at", TIMESTAMP);
    addColumn.accept("event_count", ColumnType.of(Kind.INT32));
    return new TableSchema(columns, List.of(0));
  }

  /** Returns batches of up to 4,096 rows, 2% of them tombstones. */
  static List<ChangeBatch> generateBatches(TableSchema schema, int rowCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean hasStringKey = schema.columns().getFirst().type().kind() == Kind.STRING;
    List<ChangeBatch> batches = new ArrayList<>();
    long key = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += 4096) {
      RowBatchBuilder builder = new RowBatchBuilder(schema.columns());
      BitSet tombstones = new BitSet();
      for (int row = 0; row < Math.min(4096, rowCount - firstRow); row++) {
        key += random.nextInt(1, 200);
        Object[] values = {
          hasStringKey ? "tenant/europe/shipment/" + (1_000_000_000 + key) : (Object) key,
          random.nextInt(5_000_000),
          "STATUS_" + random.nextInt(8),
          "CITY-" + random.nextInt(2000),
          "CITY-" + random.nextInt(2000),
          "CARRIER-" + random.nextInt(40),
          HexFormat.of().toHexDigits(random.nextLong()) + random.nextInt(10, 100),
          random.nextDouble(500),
          random.nextDouble(-90, 90),
          random.nextDouble(-180, 180),
          BigDecimal.valueOf(random.nextInt(1_000_000), 2),
          START_MICROS + random.nextLong(604_800_000_000L),
          START_MICROS + random.nextLong(600_000_000),
          random.nextInt(60)
        };
        if (random.nextInt(50) == 0) {
          tombstones.set(row);
          Arrays.fill(values, 1, values.length, null);
        }
        builder.addRow(values);
      }
      batches.add(new ChangeBatch(builder.buildBatch(), tombstones));
    }
    return batches;
  }
}
