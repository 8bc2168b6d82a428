package io.foldlake.changelog.zstd;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import java.util.Arrays;
import static io.foldlake.changelog.zstd.BlockWriter.MAX_BLOCK_BYTES;
import static io.foldlake.changelog.zstd.BlockWriter.MIN_MATCH_BYTES;

/**
 * Writes zstd frames of buffers whose value boundaries are known. It tries one match for each value,
 * without a branch on the outcome, where a general compressor tries one for each byte; see
 * journal/changelog-compression.md. Input arrays have {@link Bytes#PADDING_BYTES} after the buffer.
 * Not thread-safe.
 */
public final class ValueCompressor {
  /** The result for a buffer that a general compressor handles better. */
  public static final int UNSUITABLE = -1;

  /** The most bytes by which the output can exceed the input, also temporarily. */
  public static final int MAX_OVERHEAD_BYTES = BlockWriter.MAX_OVERHEAD_BYTES + (16 << 10);

  /** Keeps the extra bits of a sequence within one write, and block headers within the overhead. */
  private static final int MAX_BUFFER_BYTES = 16 << 20;

  private static final int FRAME_MAGIC = 0xFD2FB528;

  /** One segment, with a content size of 4 bytes, and no checksum or dictionary. */
  private static final int FRAME_DESCRIPTOR = 0xA0;

  private static final int MIN_STRING_BYTES = 4;
  private static final int MAX_STRING_BYTES = 2 * Long.BYTES;
  private static final int SAMPLE_COUNT = 256;
  private static final int HASH_BITS = 13;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final BlockWriter block = new BlockWriter();

  /** By hash, the position of the latest value. */
  private final int[] positions = new int[1 << HASH_BITS];

  /**
   * Compresses {@code source[from, to)}, which holds little-endian numbers of 4, 8 or 16 bytes, by
   * copying high bytes from the preceding number. Returns the frame's end, or {@link #UNSUITABLE}.
   */
  public int compressNumbers(
      byte[] source, int from, int to, int valueBytes, byte[] target, int targetStart) {
    if (to - from > MAX_BUFFER_BYTES || to - from <= valueBytes) {
      return UNSUITABLE;
    }
    BitWriter output = startFrame(to - from, target, targetStart);
    for (int start = from; start < to; start += MAX_BLOCK_BYTES) {
      int end = Math.min(to, start + MAX_BLOCK_BYTES);
      matchNumbers(source, start, end, valueBytes, start == from ? valueBytes : 0);
      if (start == from
          && block.literalCount > (end - start) / 2
          && hasDistantRepeats(source, start, end, valueBytes)) {
        return UNSUITABLE;
      }
      block.writeBlock(source, start, end, end == to, output);
    }
    return output.position;
  }

  /**
   * Compresses the strings of {@code column} by copying earlier equal ones. Returns the frame's end,
   * or {@link #UNSUITABLE} unless they are short and mostly repeated.
   */
  public int compressStrings(BytesColumn column, byte[] target, int targetStart) {
    int[] offsets = column.offsets();
    int rowCount = column.rowCount();
    int sizeBytes = offsets[rowCount];
    if (sizeBytes > Math.min(MAX_BUFFER_BYTES, (long) MAX_STRING_BYTES * rowCount)
        || sizeBytes < Math.max(1, (long) MIN_STRING_BYTES * rowCount)
        || column.data().length < sizeBytes + Bytes.PADDING_BYTES) {
      return UNSUITABLE;
    }
    Arrays.fill(positions, 0);
    BitWriter output = startFrame(sizeBytes, target, targetStart);
    int literalCount = 0;
    for (int fromRow = 0, toRow; offsets[fromRow] < sizeBytes; fromRow = toRow) {
      toRow = matchStrings(column.data(), offsets, fromRow, rowCount);
      literalCount += block.literalCount;
      if (toRow == fromRow || literalCount > offsets[toRow] / 2) {
        return UNSUITABLE;
      }
      block.writeBlock(
          column.data(), offsets[fromRow], offsets[toRow], offsets[toRow] == sizeBytes, output);
    }
    return output.position;
  }

  private static BitWriter startFrame(int sizeBytes, byte[] target, int targetStart) {
    BitWriter output = new BitWriter(target, targetStart);
    output.writeBits(FRAME_MAGIC, Integer.SIZE);
    output.writeBits(FRAME_DESCRIPTOR, Byte.SIZE);
    output.writeBits(sizeBytes, Integer.SIZE);
    return output;
  }

  /** Each word becomes its low bytes up to the last that differs, and a match of the others. */
  private void matchNumbers(byte[] source, int from, int to, int valueBytes, int leadingBytes) {
    byte[] literals = block.literals;
    int[] literalEnds = block.literalEnds;
    int[] sequenceEnds = block.sequenceEnds;
    int wordBytes = Math.min(valueBytes, Long.BYTES);
    long wordMask = -1L >>> (Long.SIZE - Byte.SIZE * wordBytes);
    System.arraycopy(source, from, literals, 0, leadingBytes);
    int literalCount = leadingBytes;
    int index = 1;
    int isMatching = 0;
    for (int position = from + leadingBytes; position < to; position += wordBytes) {
      long word = Bytes.getLong(source, position);
      long difference = (word ^ Bytes.getLong(source, position - valueBytes)) & wordMask;
      int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(difference)) >>> 3;
      int noMatchMask = (wordBytes - MIN_MATCH_BYTES - length) >> 31;
      length += (wordBytes - length) & noMatchMask;
      literalEnds[index] = literalCount;
      sequenceEnds[index] = position - from;
      index += isMatching & (-length >>> 31);
      isMatching = noMatchMask + 1;
      Bytes.putLong(literals, literalCount, word);
      literalCount += length;
    }
    literalEnds[index] = literalCount;
    sequenceEnds[index] = to - from;
    block.literalCount = literalCount;
    block.sequenceCount = index - 1 + isMatching;
    Arrays.fill(block.offsetValues, 1, index + 1, BlockWriter.REPEATED_OFFSET);
    block.offsetValues[1] = valueBytes + BlockWriter.OFFSET_BIAS;
  }

  /** Returns whether a sample often repeats values other than the preceding one. */
  private boolean hasDistantRepeats(byte[] source, int from, int to, int valueBytes) {
    long wordMask = -1L >>> (Long.SIZE - Byte.SIZE * Math.min(valueBytes, Long.BYTES));
    long[] words = new long[SAMPLE_COUNT];
    int sampleCount = Math.min(SAMPLE_COUNT, (to - from) / valueBytes);
    int repeatCount = 0;
    long previousWord = 0;
    for (int index = 0; index < sampleCount; index++) {
      long word = Bytes.getLong(source, from + index * valueBytes) & wordMask;
      int slot = (int) ((word * HASH_MULTIPLIER) >>> 32) & (SAMPLE_COUNT - 1);
      repeatCount += words[slot] == word && word != previousWord ? 1 : 0;
      words[slot] = word;
      previousWord = word;
    }
    return repeatCount > sampleCount / 4;
  }

  /** Fills the block from {@code fromRow} on, and returns the first row that does not fit. */
  private int matchStrings(byte[] data, int[] offsets, int fromRow, int rowCount) {
    int from = offsets[fromRow];
    int literalCount = 0;
    int index = 1;
    int row = fromRow;
    for (; row < rowCount && offsets[row + 1] - from <= MAX_BLOCK_BYTES; row++) {
      int start = offsets[row];
      int length = offsets[row + 1] - start;
      if (length > MAX_STRING_BYTES) {
        System.arraycopy(data, start, block.literals, literalCount, length);
        literalCount += length;
        continue;
      }
      // Two shifts, because a single shift by 64 bits would be a shift by 0.
      int excessLength = (length - Long.BYTES) & ((Long.BYTES - length) >> 31);
      int lowShift = (length - excessLength) << 2;
      long lowMask = ~(-1L << lowShift << lowShift);
      long highMask = ~(-1L << (excessLength << 2) << (excessLength << 2));
      long low = Bytes.getLong(data, start);
      long high = Bytes.getLong(data, start + Long.BYTES);
      long mixed = ((low & lowMask) ^ Long.rotateLeft(high & highMask, 29)) * HASH_MULTIPLIER;
      int slot = (int) (mixed >>> (Long.SIZE - HASH_BITS));
      int candidate = positions[slot];
      positions[slot] = start;
      long difference =
          ((low ^ Bytes.getLong(data, candidate)) & lowMask)
              | ((high ^ Bytes.getLong(data, candidate + Long.BYTES)) & highMask);
      int isMatch =
          (Long.numberOfLeadingZeros(difference) >>> 6)
              & (((candidate - start) & (MIN_STRING_BYTES - 1 - length)) >>> 31);
      block.literalEnds[index] = literalCount;
      block.sequenceEnds[index] = start + length - from;
      block.offsetValues[index] = start - candidate + BlockWriter.OFFSET_BIAS;
      index += isMatch;
      Bytes.putLong(block.literals, literalCount, low);
      Bytes.putLong(block.literals, literalCount + Long.BYTES, high);
      literalCount += length & (isMatch - 1);
    }
    block.literalCount = literalCount;
    block.sequenceCount = index - 1;
    return row;
  }
}
