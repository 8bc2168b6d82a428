package io.foldlake.benchmarks.paimon;

import io.foldlake.benchmarks.workload.Shipment;
import java.util.List;
import java.util.Map;
import org.apache.paimon.data.BinaryString;
import org.apache.paimon.data.Decimal;
import org.apache.paimon.data.GenericRow;
import org.apache.paimon.data.Timestamp;
import org.apache.paimon.schema.Schema;
import org.apache.paimon.types.DataTypes;
import org.apache.paimon.types.RowKind;

/** Converts generated shipments to Paimon rows. Not thread-safe. */
final class PaimonRows {
  static final int VERSION_INDEX = 12;
  static final int TIMESTAMP_PRECISION = 6;

  private static final BinaryString[] STATUSES = encodeCodes(Shipment.STATUSES);
  private static final BinaryString[] DEPOTS = encodeCodes(Shipment.DEPOTS);
  private static final BinaryString[] CARRIERS = encodeCodes(Shipment.CARRIERS);

  private final Shipment shipment;

  PaimonRows(long seed) {
    shipment = new Shipment(seed);
  }

  static Schema createSchema(Map<String, String> options) {
    return Schema.newBuilder()
        .column("shipment_id", DataTypes.BIGINT())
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
        .column("updated_at", DataTypes.TIMESTAMP(TIMESTAMP_PRECISION))
        .column("event_count", DataTypes.INT())
        .primaryKey("shipment_id")
        .options(options)
        .build();
  }

  /** Returns an upsert, or a delete for a negated version. It is valid until the next call. */
  GenericRow createRow(long key, long signedVersion) {
    shipment.generateRow(key, Math.abs(signedVersion));
    return GenericRow.ofKind(
        signedVersion < 0 ? RowKind.DELETE : RowKind.INSERT,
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
        Timestamp.fromMicros(shipment.etaMicros),
        Timestamp.fromMicros(shipment.updatedAtMicros),
        shipment.eventCount);
  }

  private static BinaryString[] encodeCodes(List<String> codes) {
    return codes.stream().map(BinaryString::fromString).toArray(BinaryString[]::new);
  }
}
