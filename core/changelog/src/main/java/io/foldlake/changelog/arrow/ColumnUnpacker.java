package io.foldlake.changelog.arrow;

import io.foldlake.common.packing.BufferUnpacker;
import java.nio.ByteBuffer;

/** Restores the buffers that {@link ColumnPacker} packs. */
final class ColumnUnpacker {
  private ColumnUnpacker() {}

  /** Returns the plain bytes of each packed buffer of a compressed column, and null for others. */
  static byte[][] unpackBuffers(EncodedColumn column) {
    byte[][] plain = new byte[column.bufferLengths().length][];
    for (int index = 0; index < plain.length; index++) {
      if (column.isPacked(index)) {
        plain[index] = new byte[Math.toIntExact(column.getPlainBytes(index))];
      }
    }
    BufferUnpacker unpacker = new BufferUnpacker();
    for (int index = 0; index < plain.length; index++) {
      // The data of packed strings has only a prefix, and is filled together with the offsets.
      if (plain[index] != null && column.bufferLengths()[index] > Long.BYTES) {
        byte[] packed = new byte[column.bufferLengths()[index] - Long.BYTES];
        column.getBuffer(index).get(Long.BYTES, packed);
        int dataIndex = index + 1;
        unpacker.unpackBuffer(
            packed,
            0,
            packed.length,
            ByteBuffer.wrap(plain[index]),
            () -> ByteBuffer.wrap(plain[dataIndex]));
      }
    }
    return plain;
  }
}
