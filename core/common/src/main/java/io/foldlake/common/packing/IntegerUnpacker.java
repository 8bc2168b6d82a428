package io.foldlake.common.packing;

import static io.foldlake.common.packing.PackedFormat.getWord;

import java.util.Arrays;

/** Reads what {@link IntegerPacker} writes. Not thread-safe. */
final class IntegerUnpacker {
  /** The bits that a load has after the shift to a value's first bit. */
  private static final int MAX_WORD_BITS = Long.SIZE - 7;

  private final long[][] scratch = new long[PackedFormat.MAX_SPLIT_DEPTH][0];
  private byte[] input = new byte[0];
  private int position;

  /** Copies the input, so that whole words can be read at its end. */
  void setInput(byte[] bytes, int offset, int length) {
    if (input.length < length + PackedFormat.PADDING_BYTES) {
      input = new byte[length + length / 4 + PackedFormat.PADDING_BYTES];
    }
    System.arraycopy(bytes, offset, input, 0, length);
    position = 0;
  }

  int getPosition() {
    return position;
  }

  int readByte() {
    return Byte.toUnsignedInt(input[position++]);
  }

  long readLong() {
    position += Long.BYTES;
    return getWord(input, position - Long.BYTES);
  }

  /** Reads a sequence into the first {@code count} elements of {@code values}. */
  void readSequence(long[] values, int count) {
    readSequence(values, count, 0);
  }

  private void readSequence(long[] values, int count, int depth) {
    int tag = readByte();
    switch (tag) {
      case PackedFormat.BITS -> readBits(values, count);
      case PackedFormat.REPEATS -> readRepeats(values, count, depth);
      case PackedFormat.DELTAS -> readDeltas(values, count, depth);
      case PackedFormat.SPLIT -> readSplit(values, count, depth);
      case PackedFormat.DECIMALS -> readDecimals(values, count, depth);
      default -> throw new IllegalArgumentException("Packed sequence has unknown tag=" + tag);
    }
  }

  private void readBits(long[] values, int count) {
    long base = readLong();
    int width = readByte();
    byte[] bytes = input;
    int start = position;
    long mask = -1L >>> -width;
    if (width == 0) {
      Arrays.fill(values, 0, count, base);
    } else if (width <= MAX_WORD_BITS / 4) {
      readNarrowBits(values, count, base, width);
    } else if (width <= MAX_WORD_BITS) {
      for (int index = 0, bit = 0; index < count; index++, bit += width) {
        values[index] = base + ((getWord(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask);
      }
    } else {
      for (int index = 0, bit = 0; index < count; index++, bit += width) {
        int offset = start + (bit >>> 3);
        long highBits = (long) bytes[offset + Long.BYTES] << 1 << (63 - (bit & 7));
        values[index] = base + (((getWord(bytes, offset) >>> (bit & 7)) | highBits) & mask);
      }
    }
    position += (count * width + 7) / Byte.SIZE;
  }

  /** One load has four values. */
  private void readNarrowBits(long[] values, int count, long base, int width) {
    byte[] bytes = input;
    long mask = -1L >>> -width;
    int index = 0;
    int bit = 0;
    for (; index < count - 3; index += 4, bit += 4 * width) {
      long word = getWord(bytes, position + (bit >>> 3)) >>> (bit & 7);
      values[index] = base + (word & mask);
      values[index + 1] = base + ((word >>> width) & mask);
      values[index + 2] = base + ((word >>> (2 * width)) & mask);
      values[index + 3] = base + ((word >>> (3 * width)) & mask);
    }
    long word = getWord(bytes, position + (bit >>> 3)) >>> (bit & 7);
    for (; index < count; index++, word >>>= width) {
      values[index] = base + (word & mask);
    }
  }

  private void readRepeats(long[] values, int count, int depth) {
    int bitmapOffset = position;
    int keptIndex = skipBitmap(count) - 1;
    readSequence(values, keptIndex + 1, depth);
    for (int end = count, start; end > 0; end = start) {
      start = (end - 1) & -Long.SIZE;
      long bits = getWord(input, bitmapOffset + start / Byte.SIZE) << -end;
      for (int index = end - 1; index >= start; index--, bits <<= 1) {
        values[index] = values[keptIndex];
        keptIndex += (int) (bits >> 63);
      }
    }
  }

  private void readDeltas(long[] values, int count, int depth) {
    long value = readLong();
    readSequence(values, count, depth);
    for (int index = 0; index < count; index++) {
      value += values[index];
      values[index] = value;
    }
  }

  private void readSplit(long[] values, int count, int depth) {
    int bitmapOffset = position;
    int highCount = skipBitmap(count);
    scratch[depth] = PackedFormat.reserveLongs(scratch[depth], count);
    long[] parts = scratch[depth];
    readSequence(parts, count - highCount, depth + 1);
    readSequence(values, highCount, depth + 1);
    System.arraycopy(values, 0, parts, count - highCount, highCount);
    // Copies the values of each part to the set bits of its bitmap, a word at a time.
    int lowIndex = 0;
    int highIndex = count - highCount;
    for (int start = 0; start < count; start += Long.SIZE) {
      long valid = -1L >>> Math.max(0, start + Long.SIZE - count);
      long highBits = getWord(input, bitmapOffset + start / Byte.SIZE);
      for (long bits = ~highBits & valid; bits != 0; bits &= bits - 1) {
        values[start + Long.numberOfTrailingZeros(bits)] = parts[lowIndex++];
      }
      for (long bits = highBits & valid; bits != 0; bits &= bits - 1) {
        values[start + Long.numberOfTrailingZeros(bits)] = parts[highIndex++];
      }
    }
  }

  private void readDecimals(long[] values, int count, int depth) {
    double power = PackedFormat.POWERS_OF_TEN[readByte()];
    readSequence(values, count, depth);
    for (int index = 0; index < count; index++) {
      values[index] = Double.doubleToRawLongBits((double) values[index] / power);
    }
  }

  /** Returns the number of set bits. */
  private int skipBitmap(int bitCount) {
    int setCount = 0;
    for (int first = 0; first < bitCount; first += Long.SIZE) {
      long word = getWord(input, position + first / Byte.SIZE);
      setCount += Long.bitCount(word << Math.max(0, first + Long.SIZE - bitCount));
    }
    position += (bitCount + 7) / Byte.SIZE;
    return setCount;
  }
}
