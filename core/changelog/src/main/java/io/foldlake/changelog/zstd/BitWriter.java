package io.foldlake.changelog.zstd;

import io.foldlake.format.Bytes;

/** Appends bits, least significant first, to an array that has 8 spare bytes after them. */
final class BitWriter {
  final byte[] data;
  int position;
  private long pendingBits;
  private int pendingCount;

  BitWriter(byte[] data, int position) {
    this.data = data;
    this.position = position;
  }

  /** Appends the low {@code bitCount} bits of {@code value}, at most 56. */
  void writeBits(long value, int bitCount) {
    pendingBits |= (value & ~(-1L << bitCount)) << pendingCount;
    pendingCount += bitCount;
    Bytes.putLong(data, position, pendingBits);
    position += pendingCount >>> 3;
    pendingBits >>>= pendingCount & ~7;
    pendingCount &= 7;
  }

  void alignToByte() {
    writeBits(0, -pendingCount & 7);
  }

  /** Appends bytes at a byte boundary. */
  void writeBytes(byte[] source, int from, int to) {
    System.arraycopy(source, from, data, position, to - from);
    position += to - from;
  }
}
