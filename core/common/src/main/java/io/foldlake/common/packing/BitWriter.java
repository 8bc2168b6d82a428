package io.foldlake.common.packing;

import static io.foldlake.common.packing.PackedFormat.setWord;

/** Writes values of a fixed width, least significant bit first. */
final class BitWriter {
  /** The most bits that fit a word behind an incomplete byte. */
  private static final int MAX_STORE_BITS = Long.SIZE - Byte.SIZE;

  private BitWriter() {}

  /**
   * Writes {@code values[0, count)} minus {@code base}, in {@code width} bits each, from {@code
   * offset}. Overwrites up to {@link PackedFormat#PADDING_BYTES} after them.
   */
  static void writeValues(
      long[] values, int count, long base, int width, byte[] output, int offset) {
    int index = 0;
    if (width <= Byte.SIZE) {
      index = writeOctets(values, count, base, width, output, offset);
    } else if (2 * width <= MAX_STORE_BITS) {
      index = writePairs(values, count, base, width, output, offset);
    }
    writeSingles(values, index, count, base, width, output, offset + index / Byte.SIZE * width);
  }

  /** Writes groups of 8 values, which fill whole bytes, and returns the number of values. */
  private static int writeOctets(
      long[] values, int count, long base, int width, byte[] output, int start) {
    int end = count & -Byte.SIZE;
    // The sum is exact modulo 2^64, so the bases can be subtracted together.
    long bases = 0;
    for (int index = 0; index < Byte.SIZE; index++) {
      bases += base << (index * width);
    }
    for (int index = 0, offset = start; index < end; index += Byte.SIZE, offset += width) {
      long low =
          joinPair(values, index, width) + (joinPair(values, index + 2, width) << (2 * width));
      long high =
          joinPair(values, index + 4, width) + (joinPair(values, index + 6, width) << (2 * width));
      setWord(output, offset, low + (high << (4 * width)) - bases);
    }
    return end;
  }

  /** As {@link #writeOctets}, with a store for every two values. */
  private static int writePairs(
      long[] values, int count, long base, int width, byte[] output, int start) {
    int end = count & -Byte.SIZE;
    long bases = base + (base << width);
    long pending = 0;
    for (int index = 0; index < end; index += 2) {
      int bitOffset = index * width;
      int usedBits = (bitOffset & 7) + 2 * width;
      pending |= (joinPair(values, index, width) - bases) << (bitOffset & 7);
      setWord(output, start + (bitOffset >>> 3), pending);
      pending >>>= usedBits & ~7;
    }
    return end;
  }

  private static long joinPair(long[] values, int index, int width) {
    return values[index] + (values[index + 1] << width);
  }

  private static void writeSingles(
      long[] values, int from, int to, long base, int width, byte[] output, int start) {
    long word = 0;
    int offset = start;
    for (int index = from, usedBits = 0; index < to; index++) {
      long value = values[index] - base;
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        setWord(output, offset, word);
        offset += Long.BYTES;
        usedBits -= Long.SIZE;
        word = value >>> 1 >>> (width - usedBits - 1);
      }
    }
    setWord(output, offset, word);
  }
}
