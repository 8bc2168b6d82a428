package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;

/** A bounds-checked little-endian input. Malformed input throws IllegalArgumentException. */
final class ByteReader {
  private final byte[] data;
  private final int end;
  private int position;

  ByteReader(byte[] data, int from, int to) {
    this.data = data;
    position = from;
    end = to;
  }

  /** Throws unless {@code value} is in {@code [min, max]}, and returns it. */
  static int checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s=%d is outside [%d, %d]".formatted(name, value, min, max));
    }
    return (int) value;
  }

  byte[] getData() {
    return data;
  }

  int getPosition() {
    return position;
  }

  int getRemainingBytes() {
    return end - position;
  }

  /** Advances by {@code count} bytes and returns their offset. */
  int skipBytes(long count) {
    int offset = position;
    position += checkRange("length", count, 0, end - offset);
    return offset;
  }

  int readByte() {
    return data[skipBytes(1)] & 0xFF;
  }

  int readInt() {
    return Bytes.getInt(data, skipBytes(Integer.BYTES));
  }

  /** Reads an unsigned value of {@code byteCount} bytes. */
  long readFixed(int byteCount) {
    return Bytes.getPaddedLong(data, skipBytes(byteCount), position);
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new IllegalArgumentException("varint is longer than 10 bytes");
  }

  int readVarint(String name, int min, int max) {
    return checkRange(name, readVarint(), min, max);
  }

  long readZigzag() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a Thrift integer field with a one-byte header. */
  long readIntegerField() {
    skipBytes(1);
    return readZigzag();
  }

  /** Reads the one-byte header of a Thrift list field and the list's size. */
  int readListField() {
    skipBytes(1);
    int size = readByte() >>> 4;
    return size < 15 ? size : readVarint("list_size", 0, getRemainingBytes());
  }
}
