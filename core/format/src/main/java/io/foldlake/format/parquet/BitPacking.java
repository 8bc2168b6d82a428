package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import java.util.Arrays;

/**
 * Parquet's bit packing, least significant bit first. Arrays have padding after the packed bits.
 */
final class BitPacking {
  /** The widest value that one unaligned 8-byte access always covers. */
  static final int MAX_BIT_WIDTH = 56;

  private BitPacking() {}

  static int getBitWidth(long maxUnsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxUnsigned);
  }

  static int getSizeBytes(int count, int bitWidth) {
    return (count * bitWidth + 7) >>> 3;
  }

  /**
   * Appends {@code values[from, to)} minus {@code base}, followed by zeros up to {@code
   * paddedCount} values.
   */
  static void packValues(
      long[] values,
      int from,
      int to,
      long base,
      int bitWidth,
      int paddedCount,
      ByteWriter output) {
    if (bitWidth == 0) {
      return;
    }
    int offset = output.reserveBytes(getSizeBytes(paddedCount, bitWidth));
    byte[] data = output.getData();
    long pending = 0;
    int pendingBits = 0;
    int index = from;
    if (4 * bitWidth <= MAX_BIT_WIDTH) {
      for (; index < to - 3; index += 4) {
        long low = (values[index] - base) | (values[index + 1] - base) << bitWidth;
        long high = (values[index + 2] - base) | (values[index + 3] - base) << bitWidth;
        pending |= (low | high << (2 * bitWidth)) << pendingBits;
        pendingBits += 4 * bitWidth;
        Bytes.putLong(data, offset, pending);
        offset += pendingBits >>> 3;
        pending >>>= pendingBits & ~7;
        pendingBits &= 7;
      }
    }
    for (; index < to; index++) {
      pending |= (values[index] - base) << pendingBits;
      pendingBits += bitWidth;
      Bytes.putLong(data, offset, pending);
      offset += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    Arrays.fill(data, offset + (pendingBits > 0 ? 1 : 0), output.getLength(), (byte) 0);
  }

  /**
   * Returns the bits from bit {@code bitOffset} after {@code start}; at least the low 57 are valid.
   */
  static long getBits(byte[] data, int start, int bitOffset) {
    return Bytes.getLong(data, start + (bitOffset >>> 3)) >>> (bitOffset & 7);
  }

  /**
   * Stores {@code base} plus each packed value from {@code firstIndex} in {@code values[from, to)}.
   */
  static void unpackValues(
      byte[] data,
      int start,
      int bitWidth,
      int firstIndex,
      long base,
      long[] values,
      int from,
      int to) {
    long mask = (1L << bitWidth) - 1;
    int bitOffset = firstIndex * bitWidth;
    int index = from;
    if (4 * bitWidth <= MAX_BIT_WIDTH) {
      for (; index < to - 3; index += 4, bitOffset += 4 * bitWidth) {
        long bits = getBits(data, start, bitOffset);
        values[index] = base + (bits & mask);
        bits >>>= bitWidth;
        values[index + 1] = base + (bits & mask);
        bits >>>= bitWidth;
        values[index + 2] = base + (bits & mask);
        values[index + 3] = base + ((bits >>> bitWidth) & mask);
      }
    }
    for (; index < to; index++, bitOffset += bitWidth) {
      values[index] = base + (getBits(data, start, bitOffset) & mask);
    }
  }

  /**
   * Stores in {@code values[from, to)} the running sums, from {@code value}, of the deltas from
   * {@code firstIndex}.
   */
  static void unpackDeltas(
      byte[] data,
      int start,
      int bitWidth,
      int firstIndex,
      long minDelta,
      long value,
      long[] values,
      int from,
      int to) {
    long mask = (1L << bitWidth) - 1;
    int bitOffset = firstIndex * bitWidth;
    int index = from;
    if (2 * bitWidth <= MAX_BIT_WIDTH) {
      for (; index < to - 1; index += 2, bitOffset += 2 * bitWidth) {
        long bits = getBits(data, start, bitOffset);
        value += minDelta + (bits & mask);
        values[index] = value;
        value += minDelta + ((bits >>> bitWidth) & mask);
        values[index + 1] = value;
      }
    }
    for (; index < to; index++, bitOffset += bitWidth) {
      value += minDelta + (getBits(data, start, bitOffset) & mask);
      values[index] = value;
    }
  }

  /** Returns the sum of the packed values {@code [fromIndex, toIndex)}. */
  static long sumValues(byte[] data, int start, int bitWidth, int fromIndex, int toIndex) {
    long mask = (1L << bitWidth) - 1;
    long sum = 0;
    int bitOffset = fromIndex * bitWidth;
    int end = toIndex * bitWidth;
    if (2 * bitWidth <= MAX_BIT_WIDTH) {
      // Clears the second value of the last pair if the count is odd.
      for (; bitOffset < end; bitOffset += 2 * bitWidth) {
        long bits = getBits(data, start, bitOffset);
        sum += (bits & mask) + ((bits >>> bitWidth) & mask & ((bitOffset + bitWidth - end) >> 31));
      }
    }
    for (; bitOffset < end; bitOffset += bitWidth) {
      sum += getBits(data, start, bitOffset) & mask;
    }
    return sum;
  }
}
