package io.foldlake.changelog.zstd;

import static io.foldlake.changelog.zstd.BlockWriter.MAX_BLOCK_BYTES;
import static io.foldlake.changelog.zstd.BlockWriter.MIN_MATCH_BYTES;

import io.foldlake.format.Bytes;

/**
 * Writes zstd frames of little-endian numbers, in which each number copies its high bytes from its
 * predecessor. That needs no match search; see journal/changelog-compression.md. Methods return the
 * end of the frame, which is shorter than its content, or a negative constant. Not thread-safe.
 */
public final class NumberCompressor {
  /** The result for numbers that a general compressor handles better. */
  public static final int UNSUITABLE = -1;

  /** The result for numbers that are best left uncompressed. */
  public static final int INCOMPRESSIBLE = -2;

  /** The capacity that the target needs beyond the size of the content. */
  public static final int MAX_OVERHEAD_BYTES = 2 * MAX_BLOCK_BYTES;

  private static final int SAMPLE_COUNT = 256;
  private static final int MAX_MEAN_OFFSET_STEP = 32;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final BlockWriter writer = new BlockWriter();
  private final int[] differingByteCounts = new int[MAX_BLOCK_BYTES / Integer.BYTES];
  private int literalCount;

  /** Compresses {@code values[0, count)}, truncated or sign-extended to 4, 8 or 16 bytes each. */
  public int compressValues(long[] values, int count, int valueBytes, byte[] target, int start) {
    int sampleCount = Math.min(count, SAMPLE_COUNT);
    matchValues(values, 0, sampleCount, valueBytes);
    if (literalCount > sampleCount * Math.min(valueBytes, Long.BYTES) / 2
        && hasDistantRepeats(values, sampleCount)) {
      return UNSUITABLE;
    }
    if (literalCount > sampleCount * valueBytes * 15 / 16) {
      return INCOMPRESSIBLE;
    }
    writer.startFrame(count * valueBytes, valueBytes, target, start);
    for (int from = 0, to; from < count; from = to) {
      to = Math.min(count, from + MAX_BLOCK_BYTES / valueBytes);
      int sequenceCount = matchValues(values, from, to, valueBytes);
      writer.writeBlock(sequenceCount, literalCount);
      if (writer.getPosition() - start >= count * valueBytes) {
        return INCOMPRESSIBLE;
      }
    }
    return writer.finishFrame();
  }

  /**
   * Compresses the ascending {@code offsets[0, count)}, with a block for each 256 bytes of values.
   */
  public int compressOffsets(int[] offsets, int count, byte[] target, int start) {
    if (offsets[count - 1] / MAX_MEAN_OFFSET_STEP >= count || offsets[count - 1] < count) {
      return UNSUITABLE;
    }
    writer.startFrame(count * Integer.BYTES, Integer.BYTES, target, start);
    byte[] literals = writer.literals;
    Bytes.putInt(literals, 0, offsets[0]);
    writer.writeLowByteBlock(0, Integer.BYTES);
    for (int from = 1; from < count; ) {
      int maxLength = Math.min(count - from, MAX_BLOCK_BYTES / Integer.BYTES);
      int maxOffset = offsets[from - 1] | 0xFF;
      int length = 0;
      for (; length < maxLength && offsets[from + length] <= maxOffset; length++) {
        literals[length] = (byte) offsets[from + length];
      }
      from += length;
      if (length < maxLength) {
        Bytes.putInt(literals, length, offsets[from++]);
      }
      writer.writeLowByteBlock(length, length + (length < maxLength ? Integer.BYTES : 0));
    }
    return writer.getPosition() - start < count * Integer.BYTES
        ? writer.finishFrame()
        : INCOMPRESSIBLE;
  }

  /** Fills the writer's block without a branch on the values, and returns the sequence count. */
  private int matchValues(long[] values, int from, int to, int valueBytes) {
    int[] lengths = differingByteCounts;
    countDifferingBytes(values, from, to, valueBytes, lengths);
    // A sequence without literals would not repeat the previous distance.
    lengths[0] = from == 0 ? valueBytes : Math.max(1, lengths[0]);
    byte[] literals = writer.literals;
    int[] sequenceEnds = writer.sequenceEnds;
    int totals = 0;
    int index = 1;
    int isMatching = 0;
    for (int row = 0; row < to - from; row++) {
      int length = lengths[row];
      sequenceEnds[index] = totals;
      index += isMatching & (-length >>> 31);
      isMatching = (length - valueBytes) >>> 31;
      Bytes.putLong(literals, totals & 0xFFFF, values[from + row]);
      if (valueBytes > Long.BYTES) {
        Bytes.putLong(literals, (totals & 0xFFFF) + Long.BYTES, values[from + row] >> 63);
      }
      totals += ((valueBytes - length) << 16) + length;
    }
    sequenceEnds[index] = totals;
    literalCount = totals & 0xFFFF;
    return index - 1 + isMatching;
  }

  /** Stores how many low bytes of each value are literals: all, if too few others are equal. */
  private static void countDifferingBytes(
      long[] values, int from, int to, int valueBytes, int[] lengths) {
    long mask = valueBytes == Integer.BYTES ? 0xFFFFFFFFL : -1L;
    // The sign decides the bytes beyond the eighth.
    int maxLength = Math.min(valueBytes - MIN_MATCH_BYTES, Long.BYTES - 1);
    long previous = values[Math.max(0, from - 1)];
    for (int row = 0; row < to - from; row++) {
      long value = values[from + row];
      int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros((value ^ previous) & mask)) >>> 3;
      lengths[row] = length + ((valueBytes - length) & ((maxLength - length) >> 31));
      previous = value;
    }
  }

  /** Returns whether values often equal an earlier one other than their predecessor. */
  private static boolean hasDistantRepeats(long[] values, int count) {
    long[] latestValues = new long[SAMPLE_COUNT];
    int repeatCount = 0;
    for (int row = 1; row < count; row++) {
      int slot = (int) ((values[row] * HASH_MULTIPLIER) >>> 32) & (SAMPLE_COUNT - 1);
      repeatCount += latestValues[slot] == values[row] && values[row] != values[row - 1] ? 1 : 0;
      latestValues[slot] = values[row];
    }
    return repeatCount > count / 4;
  }
}
