package io.foldlake.common.packing;

import static io.foldlake.common.packing.PackedFormat.getWord;

import java.util.Arrays;

/** Reads what {@link IntegerPacker} writes. Not thread-safe. */
final class IntegerUnpacker {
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
    } else if (width <= Long.SIZE - 7) {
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

  private void readRepeats(long[] values, int count, int depth) {
    int bitmapOffset = position;
    int keptCount = skipBitmap(count);
    readSequence(values, keptCount, depth);
    byte[] bytes = input;
    for (int index = count - 1; index >= 0; index--) {
      values[index] = values[keptCount - 1];
      keptCount -= getBit(bytes, bitmapOffset, index);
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
    scratch[depth] = PackedFormat.reserveLongs(scratch[depth], count + 1);
    long[] highValues = scratch[depth];
    readSequence(values, count - highCount, depth + 1);
    readSequence(highValues, highCount, depth + 1);
    byte[] bytes = input;
    for (int index = count - 1; index >= 0; index--) {
      int isHigh = getBit(bytes, bitmapOffset, index);
      highCount -= isHigh;
      long lowValue = values[index - highCount];
      values[index] = lowValue ^ ((lowValue ^ highValues[highCount]) & -isHigh);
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

  private static int getBit(byte[] bytes, int bitmapOffset, int index) {
    return (bytes[bitmapOffset + (index >>> 3)] >> (index & 7)) & 1;
  }
}
