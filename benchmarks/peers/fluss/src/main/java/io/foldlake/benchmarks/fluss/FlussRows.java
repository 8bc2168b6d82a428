package io.foldlake.benchmarks.fluss;

import io.foldlake.benchmarks.workload.Shipment;
import java.util.List;
import org.apache.fluss.metadata.Schema;
import org.apache.fluss.row.BinaryString;
import org.apache.fluss.row.Decimal;
import org.apache.fluss.row.GenericRow;
import org.apache.fluss.row.InternalRow;
import org.apache.fluss.row.TimestampNtz;
import org.apache.fluss.types.DataTypes;

/** Converts generated shipments to Fluss rows. Not thread-safe. */
final class FlussRows {
  static final String KEY = "shipment_id";
  static final String VERSION = "updated_at";
  static final int LATITUDE_INDEX = 9;
  static final int VERSION_INDEX = 12;
  private static final int TIMESTAMP_PRECISION = 6;

  static final Schema SCHEMA =
      Schema.newBuilder()
          .column(KEY, DataTypes.BIGINT())
          .column("customer_id", DataTypes.BIGINT())
          .column("status", DataTypes.STRING())
          .column("origin", DataTypes.STRING())
          .column("destination", DataTypes.STRING())
          .column("carrier", DataTypes.STRING())
          .column("tracking_number", DataTypes.STRING())
          .column("weight_kg", DataTypes.DOUBLE())
          .column("charge", DataTypes.DECIMAL(12, 2))
          .column("latitude", DataTypes.DOUBLE())
          .column("longitude", DataTypes.DOUBLE())
          .column("eta", DataTypes.TIMESTAMP(TIMESTAMP_PRECISION))
          .column(VERSION, DataTypes.TIMESTAMP(TIMESTAMP_PRECISION))
          .column("event_count", DataTypes.INT())
          .primaryKey(KEY)
          .build();

  private static final BinaryString[] STATUSES = encodeCodes(Shipment.STATUSES);
  private static final BinaryString[] DEPOTS = encodeCodes(Shipment.DEPOTS);
  private static final BinaryString[] CARRIERS = encodeCodes(Shipment.CARRIERS);

  private final Shipment shipment;

  FlussRows(long seed) {
    shipment = new Shipment(seed);
  }

  /** Returns a row that is valid until the next call. */
  GenericRow createRow(long key, long version) {
    shipment.generateRow(key, version);
    return GenericRow.of(
        key,
        shipment.customerId,
        STATUSES[shipment.statusIndex],
        DEPOTS[shipment.originIndex],
        DEPOTS[shipment.destinationIndex],
        CARRIERS[shipment.carrierIndex],
        BinaryString.fromBytes(shipment.trackingNumber),
        shipment.weightKg,
        Decimal.fromUnscaledLong(shipment.chargeCents, 12, 2),
        shipment.latitude,
        shipment.longitude,
        TimestampNtz.fromMicros(shipment.etaMicros),
        TimestampNtz.fromMicros(version),
        shipment.eventCount);
  }

  static long getVersion(InternalRow row, int columnIndex) {
    return row.getTimestampNtz(columnIndex, TIMESTAMP_PRECISION).toEpochMicros();
  }

  private static BinaryString[] encodeCodes(List<String> codes) {
    return codes.stream().map(BinaryString::fromString).toArray(BinaryString[]::new);
  }
}
