package io.foldlake.benchmarks.workload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Generates rows directly into the buffers of one Arrow batch of {@link ShipmentSchema#COMMIT}.
 * Arrow's setters check capacity and update validity for every value, which costs more than the
 * generation itself.
 */
public final class ShipmentBatchBuilder implements AutoCloseable {
  private static final int CODE_BYTES = 16;
  private static final CodeTable STATUSES = new CodeTable(Shipment.STATUSES);
  private static final CodeTable DEPOTS = new CodeTable(Shipment.DEPOTS);
  private static final CodeTable CARRIERS = new CodeTable(Shipment.CARRIERS);
  private static final CodeTable OPERATIONS = new CodeTable(List.of("U", "D"));

  /** Strings padded to {@link #CODE_BYTES}, so that two word stores copy any of them. */
  private static final class CodeTable {
    final long[] words;
    final int[] lengths;

    CodeTable(List<String> codes) {
      ByteBuffer padded =
          ByteBuffer.allocate(codes.size() * CODE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      for (int i = 0; i < codes.size(); i++) {
        padded.put(i * CODE_BYTES, codes.get(i).getBytes(StandardCharsets.US_ASCII));
      }
      words = new long[2 * codes.size()];
      padded.asLongBuffer().get(words);
      lengths = codes.stream().mapToInt(String::length).toArray();
    }
  }

  private final Shipment row;
  private final VectorSchemaRoot batch;
  private final ByteBuffer[] values;
  private final ByteBuffer[] offsets;
  private int rowCount;

  /** Allocates a batch of at most {@code capacity} rows. */
  public ShipmentBatchBuilder(BufferAllocator allocator, long seed, int capacity) {
    row = new Shipment(seed);
    batch = VectorSchemaRoot.create(ShipmentSchema.COMMIT, allocator);
    values = new ByteBuffer[batch.getFieldVectors().size()];
    offsets = new ByteBuffer[values.length];
    for (int column = 0; column < values.length; column++) {
      FieldVector vector = batch.getVector(column);
      if (vector instanceof VarCharVector strings) {
        strings.allocateNew(
            (long) capacity * getMaxLength(vector.getName()) + CODE_BYTES, capacity);
        offsets[column] = viewBuffer(strings.getOffsetBuffer());
      } else {
        ((BaseFixedWidthVector) vector).allocateNew(capacity);
      }
      values[column] = viewBuffer(vector.getDataBuffer());
    }
  }

  /** Returns a little-endian view of a whole buffer. */
  public static ByteBuffer viewBuffer(ArrowBuf buffer) {
    return buffer.nioBuffer(0, Math.toIntExact(buffer.capacity())).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Appends the row with that key and version, as an upsert or a delete. */
  public void appendChange(long key, long version, boolean delete) {
    row.generateRow(key, version);
    int position = rowCount * Long.BYTES;
    values[0].putLong(position, key);
    values[1].putLong(position, row.customerId);
    appendCode(2, STATUSES, row.statusIndex);
    appendCode(3, DEPOTS, row.originIndex);
    appendCode(4, DEPOTS, row.destinationIndex);
    appendCode(5, CARRIERS, row.carrierIndex);
    values[6].put(rowCount * Shipment.TRACKING_NUMBER_LENGTH, row.trackingNumber);
    offsets[6].putInt(
        (rowCount + 1) * Integer.BYTES, (rowCount + 1) * Shipment.TRACKING_NUMBER_LENGTH);
    values[7].putDouble(position, row.weightKg);
    values[8].putLong(2 * position, row.chargeCents).putLong(2 * position + Long.BYTES, 0);
    values[9].putDouble(position, row.latitude);
    values[10].putDouble(position, row.longitude);
    values[11].putLong(position, row.etaMicros);
    values[12].putLong(position, version);
    values[13].putInt(rowCount * Integer.BYTES, row.eventCount);
    appendCode(14, OPERATIONS, delete ? 1 : 0);
    rowCount++;
  }

  /**
   * Returns the batch. Later appends start another in the same buffers, until the batch or the
   * builder is closed.
   */
  public VectorSchemaRoot buildBatch() {
    for (FieldVector vector : batch.getFieldVectors()) {
      vector.getValidityBuffer().setOne(0L, (rowCount + 7L) / 8);
      if (vector instanceof VarCharVector strings) {
        strings.setLastSet(rowCount - 1);
      }
    }
    batch.setRowCount(rowCount);
    rowCount = 0;
    return batch;
  }

  @Override
  public void close() {
    batch.close();
  }

  private void appendCode(int column, CodeTable table, int index) {
    int start = offsets[column].getInt(rowCount * Integer.BYTES);
    values[column]
        .putLong(start, table.words[2 * index])
        .putLong(start + Long.BYTES, table.words[2 * index + 1]);
    offsets[column].putInt((rowCount + 1) * Integer.BYTES, start + table.lengths[index]);
  }

  private static int getMaxLength(String columnName) {
    return switch (columnName) {
      case "tracking_number" -> Shipment.TRACKING_NUMBER_LENGTH;
      case "origin", "destination" -> Long.BYTES;
      case "_op" -> 1;
      default -> CODE_BYTES;
    };
  }
}
