package io.foldlake.common.packing;

import static io.foldlake.common.packing.PackedFormat.POWERS_OF_TEN;
import static io.foldlake.common.packing.PackedFormat.setWord;

import java.util.Arrays;

/**
 * Writes sequences of 64-bit values, each through the transformations that shrink it. Loops over
 * values avoid branches, which random data would mispredict. Not thread-safe.
 */
final class IntegerPacker {
  private static final int SAMPLE_SIZE = 48;

  /** The tag, base and width of a sequence. */
  private static final int HEADER_BITS = 80;

  private static final double MAX_DECIMAL_DIGITS = 0x1p48;

  /** Values above {@code threshold} form a second sequence; {@code bitCount} is for the sample. */
  private record Split(long threshold, int bitCount) {}

  private record Range(long minimum, long maximum) {
    int getWidth() {
      return countBits(maximum - minimum);
    }
  }

  private final long[] sample = new long[SAMPLE_SIZE];
  private final long[][] scratch = new long[PackedFormat.MAX_SPLIT_DEPTH][0];
  private byte[] output = new byte[0];
  private int position;

  long getScratchBytes() {
    return output.length
        + Arrays.stream(scratch).mapToLong(values -> (long) Long.BYTES * values.length).sum();
  }

  /** Returns the bytes written since the last call. */
  byte[] takeOutput() {
    byte[] bytes = Arrays.copyOf(output, position);
    position = 0;
    return bytes;
  }

  void writeByte(int value) {
    reserveBytes(1);
    output[position++] = (byte) value;
  }

  void writeLong(long value) {
    reserveBytes(Long.BYTES);
    setWord(output, position, value);
    position += Long.BYTES;
  }

  /** Writes the first {@code count} of {@code values}, which it overwrites. */
  void writeSequence(long[] values, int count) {
    Range range = findRange(values, count);
    if (range.getWidth() == 0) {
      writeBits(values, count, range);
      return;
    }
    int remainingCount = removeRepeats(values, count);
    boolean isScaled = scaleDecimals(values, remainingCount);
    if (subtractPredecessors(values, remainingCount) || isScaled) {
      range = findRange(values, remainingCount);
    }
    writeClusters(values, remainingCount, range, 0);
  }

  /** Writes a sequence without looking for a transformation. */
  void writeBits(long[] values, int count) {
    writeBits(values, count, findRange(values, count));
  }

  private void writeBits(long[] values, int count, Range range) {
    int width = range.getWidth();
    long base = range.minimum();
    writeByte(PackedFormat.BITS);
    writeLong(base);
    writeByte(width);
    int byteCount = (count * width + 7) / Byte.SIZE;
    reserveBytes(byteCount);
    if (width > 0) {
      BitWriter.writeValues(values, count, base, width, output, position);
    }
    position += byteCount;
  }

  /** Drops the values that equal their predecessor if that pays, and returns the new count. */
  private int removeRepeats(long[] values, int count) {
    int repeatCount = 0;
    for (int index = 1; index < count; index++) {
      repeatCount += 1 - computeNonZeroBit(values[index] ^ values[index - 1]);
    }
    // The bitmap takes a bit for each value, and its pass is worth a quarter of a bit.
    int minSavedBits = count + count / 4;
    if (repeatCount * Long.SIZE <= minSavedBits) {
      return count;
    }
    sampleValues(values, count);
    if (repeatCount * findSplit().bitCount() <= minSavedBits * SAMPLE_SIZE) {
      return count;
    }
    int bitmapOffset = startBitmap(PackedFormat.REPEATS, count);
    int keptCount = 0;
    long previous = ~values[0];
    for (int first = 0; first < count; first += Long.SIZE) {
      long word = 0;
      for (int index = first; index < Math.min(count, first + Long.SIZE); index++) {
        long value = values[index];
        int isNew = computeNonZeroBit(value ^ previous);
        values[keptCount] = value;
        keptCount += isNew;
        word |= (long) isNew << index;
        previous = value;
      }
      setWord(output, bitmapOffset + first / Byte.SIZE, word);
    }
    return keptCount;
  }

  /** Replaces the bits of doubles by their decimal digits, if these restore all of them exactly. */
  private boolean scaleDecimals(long[] values, int count) {
    for (int exponent = 0; exponent < POWERS_OF_TEN.length; exponent++) {
      double power = POWERS_OF_TEN[exponent];
      int index = 0;
      while (index < count && isDecimal(values[index], power)) {
        index++;
      }
      if (index == count) {
        writeByte(PackedFormat.DECIMALS);
        writeByte(exponent);
        for (index = 0; index < count; index++) {
          values[index] = (long) Math.rint(Double.longBitsToDouble(values[index]) * power);
        }
        return true;
      }
    }
    return false;
  }

  private static boolean isDecimal(long bits, double power) {
    double digits = Math.rint(Double.longBitsToDouble(bits) * power);
    return Math.abs(digits) < MAX_DECIMAL_DIGITS
        && Double.doubleToRawLongBits((double) (long) digits / power) == bits;
  }

  /** Replaces values by their differences, if those of a sample need fewer bits. */
  private boolean subtractPredecessors(long[] values, int count) {
    if (count < 2) {
      return false;
    }
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      int row = selectSampleIndex(index, count - 1);
      sample[index] = values[row + 1] - values[row];
    }
    Arrays.sort(sample);
    int deltaBitCount = findSplit().bitCount();
    sampleValues(values, count);
    // A sample misses rare large differences, which can cost a split.
    if (deltaBitCount + SAMPLE_SIZE >= findSplit().bitCount()) {
      return false;
    }
    long previous = values[0] - (values[1] - values[0]);
    writeByte(PackedFormat.DELTAS);
    writeLong(previous);
    for (int index = 0; index < count; index++) {
      long value = values[index];
      values[index] = value - previous;
      previous = value;
    }
    return true;
  }

  /** Separates outliers and distant clusters, so that each part has its own base and width. */
  private void writeClusters(long[] values, int count, Range range, int depth) {
    if (depth == PackedFormat.MAX_SPLIT_DEPTH || range.getWidth() < 2) {
      writeBits(values, count, range);
      return;
    }
    sampleValues(values, count);
    sample[0] = range.minimum();
    sample[SAMPLE_SIZE - 1] = range.maximum();
    Split split = findSplit();
    // A split must also pay for its pass over the values, with half a bit for each.
    int savedBits = SAMPLE_SIZE * range.getWidth() - split.bitCount() - SAMPLE_SIZE / 2;
    if (savedBits * count <= HEADER_BITS * SAMPLE_SIZE) {
      writeBits(values, count, range);
      return;
    }
    scratch[depth] = PackedFormat.reserveLongs(scratch[depth], count);
    long[] highValues = scratch[depth];
    int bitmapOffset = startBitmap(PackedFormat.SPLIT, count);
    long threshold = split.threshold();
    int highCount = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      long word = 0;
      for (int index = first; index < Math.min(count, first + Long.SIZE); index++) {
        long value = values[index];
        long difference = threshold - value;
        // The sign of the difference, corrected for overflow.
        long isHigh = (difference ^ ((threshold ^ value) & (difference ^ threshold))) >>> 63;
        highValues[highCount] = value;
        values[index - highCount] = value;
        highCount += (int) isHigh;
        word |= isHigh << index;
      }
      setWord(output, bitmapOffset + first / Byte.SIZE, word);
    }
    writeClusters(values, count - highCount, findRange(values, count - highCount), depth + 1);
    writeClusters(highValues, highCount, findRange(highValues, highCount), depth + 1);
  }

  private void sampleValues(long[] values, int count) {
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      sample[index] = values[selectSampleIndex(index, count)];
    }
    Arrays.sort(sample);
  }

  /** Steps by the golden ratio, since a fixed stride could select only before-images. */
  private static int selectSampleIndex(int index, int count) {
    return (int) ((Integer.toUnsignedLong(index * 0x9E3779B9) * count) >>> Integer.SIZE);
  }

  /** Returns the cheapest split of the sorted sample, which can have all values in one part. */
  private Split findSplit() {
    long minimum = sample[0];
    long maximum = sample[SAMPLE_SIZE - 1];
    int bestBitCount = SAMPLE_SIZE * countBits(maximum - minimum);
    long threshold = maximum;
    for (int lowCount = 1; lowCount < SAMPLE_SIZE; lowCount++) {
      int lowWidth = countBits(sample[lowCount - 1] - minimum);
      int highWidth = countBits(maximum - sample[lowCount]);
      int bitCount = SAMPLE_SIZE + lowCount * lowWidth + (SAMPLE_SIZE - lowCount) * highWidth;
      if (bitCount < bestBitCount) {
        bestBitCount = bitCount;
        // The larger part gets all the values that its width allows, and no others.
        threshold =
            2 * lowCount > SAMPLE_SIZE
                ? minimum + (1L << lowWidth) - 1
                : maximum - (1L << highWidth);
      }
    }
    return new Split(threshold, bestBitCount);
  }

  private static Range findRange(long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    for (int index = 1; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    return new Range(minimum, maximum);
  }

  private static int countBits(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  private static int computeNonZeroBit(long value) {
    return (int) ((value | -value) >>> 63);
  }

  /** Writes {@code tag}, skips a bitmap of {@code bitCount} bits and returns its offset. */
  private int startBitmap(int tag, int bitCount) {
    writeByte(tag);
    int byteCount = (bitCount + 7) / Byte.SIZE;
    reserveBytes(byteCount);
    position += byteCount;
    return position - byteCount;
  }

  private void reserveBytes(int byteCount) {
    int capacity = position + byteCount + PackedFormat.PADDING_BYTES;
    if (output.length < capacity) {
      output = Arrays.copyOf(output, 2 * capacity);
    }
  }
}
