package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;

/** A growable little-endian output whose array always has padding after its content. */
final class ByteWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] data;
  private int length;

  ByteWriter(int initialCapacity) {
    data = Bytes.allocatePadded(initialCapacity);
  }

  /** Returns the array, which the next write can replace. */
  byte[] getData() {
    return data;
  }

  int getLength() {
    return length;
  }

  void clearContent() {
    length = 0;
  }

  /** Returns the array, and continues without content in a new one. */
  byte[] detachData() {
    byte[] detached = data;
    data = Bytes.allocatePadded(0);
    length = 0;
    return detached;
  }

  /** Appends {@code count} bytes of arbitrary content and returns their offset. */
  int reserveBytes(int count) {
    int offset = length;
    long newLength = (long) offset + count;
    if (newLength > data.length - Bytes.PADDING_BYTES) {
      byte[] grown = Bytes.allocatePadded(Math.max(newLength, Math.min(2L * data.length, 1 << 30)));
      System.arraycopy(data, 0, grown, 0, offset);
      data = grown;
    }
    length = (int) newLength;
    return offset;
  }

  void writeByte(int value) {
    int offset = reserveBytes(1);
    data[offset] = (byte) value;
  }

  void writeInt(int value) {
    writeFixed(value, Integer.BYTES);
  }

  /** Writes the low {@code byteCount} bytes of {@code value}. */
  void writeFixed(long value, int byteCount) {
    int offset = reserveBytes(byteCount);
    Bytes.putLong(data, offset, value);
  }

  void writeVarint(long value) {
    int offset = reserveBytes(MAX_VARINT_BYTES);
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      data[offset++] = (byte) (value | 0x80);
    }
    data[offset] = (byte) value;
    length = offset + 1;
  }

  void writeZigzag(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  void writeBytes(byte[] source, int sourceOffset, int count) {
    int offset = reserveBytes(count);
    System.arraycopy(source, sourceOffset, data, offset, count);
  }
}
