package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;

/** Parquet's plain encoding of byte arrays: each value follows its 4-byte length. */
final class ByteArrays {
  private ByteArrays() {}

  static void writeValues(BytesColumn values, ByteWriter output) {
    int[] offsets = values.offsets();
    int position = output.reserveBytes(Math.toIntExact(values.getSizeBytes()));
    byte[] data = output.getData();
    for (int row = 0; row < values.rowCount(); row++) {
      int length = offsets[row + 1] - offsets[row];
      Bytes.putInt(data, position, length);
      Bytes.copyValue(values.data(), offsets[row], data, position + Integer.BYTES, length);
      position += Integer.BYTES + length;
    }
  }

  static BytesColumn readValues(ByteReader input, int valueCount) {
    ByteReader.checkRange("value_count", valueCount, 0, input.getRemainingBytes() / Integer.BYTES);
    int[] offsets = new int[valueCount + 1];
    int sizeBytes = input.getRemainingBytes() - valueCount * Integer.BYTES;
    byte[] data = Bytes.allocatePadded(sizeBytes);
    for (int row = 0; row < valueCount; row++) {
      int length =
          ByteReader.checkRange("value_length", input.readInt(), 0, sizeBytes - offsets[row]);
      Bytes.copyValue(input.getData(), input.skipBytes(length), data, offsets[row], length);
      offsets[row + 1] = offsets[row] + length;
    }
    return new BytesColumn(valueCount, offsets, data, null);
  }
}
