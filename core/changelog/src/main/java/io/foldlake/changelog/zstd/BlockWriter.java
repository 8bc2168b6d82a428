package io.foldlake.changelog.zstd;

import io.foldlake.format.Bytes;
import java.util.Arrays;

/**
 * Writes the blocks of one zstd frame at a time (RFC 8878, section 3.1.1). Literals are stored raw,
 * and all matches have one distance, so that offsets take no bits after the frame's first sequence.
 */
final class BlockWriter {
  static final int MAX_BLOCK_BYTES = 32 << 10;
  static final int MIN_MATCH_BYTES = 3;

  /** Sequences are at least 4 bytes apart. */
  private static final int MAX_SEQUENCE_COUNT = MAX_BLOCK_BYTES / 4 + 2;

  private static final int FRAME_MAGIC = 0xFD2FB528;

  /** One segment, with a content size of 4 bytes, and no checksum or dictionary. */
  private static final int FRAME_DESCRIPTOR = 0xA0;

  private static final int HEADER_BYTES = 3;
  private static final int COMPRESSED_TYPE = 2 << 1;
  private static final int LONG_RAW_LITERALS_TYPE = 3 << 2;
  private static final int REPEATED_MODES = 0xFC;
  private static final int OFFSET_BIAS = 3;
  private static final int DIRECT_LITERAL_LENGTH_COUNT = 16;
  private static final int DIRECT_MATCH_LENGTH_COUNT = 32;

  /** By length: its symbol, plus 256 times the number of its low bits that follow. */
  private static final char[] LITERAL_LENGTH_CODES =
      createLengthCodes(
          DIRECT_LITERAL_LENGTH_COUNT,
          1,
          1,
          1,
          1,
          2,
          2,
          3,
          3,
          4,
          6,
          7,
          8,
          9,
          10,
          11,
          12,
          13,
          14,
          15);

  private static final char[] MATCH_LENGTH_CODES =
      createLengthCodes(
          DIRECT_MATCH_LENGTH_COUNT,
          1,
          1,
          1,
          1,
          2,
          2,
          3,
          3,
          4,
          4,
          5,
          7,
          8,
          9,
          10,
          11,
          12,
          13,
          14,
          15);

  /** The literals of the next block. */
  final byte[] literals = new byte[MAX_BLOCK_BYTES + Bytes.PADDING_BYTES];

  /**
   * For each sequence of the next block, numbered from 1, the totals up to its end: the matched
   * bytes in the high half and the literals in the low half. Every sequence has a literal.
   */
  final int[] sequenceEnds = new int[MAX_SEQUENCE_COUNT];

  private final SymbolCoder literalCoder = new SymbolCoder();
  private final SymbolCoder matchCoder = new SymbolCoder();
  private BitWriter output = new BitWriter(new byte[0], 0);
  private int headerPosition;

  /** The distance of the matches until a sequence has announced it, then 0. */
  private int pendingDistance;

  private boolean hasLowByteTables;

  private static char[] createLengthCodes(int directCount, int... extraBitCounts) {
    char[] codes = new char[2 * MAX_BLOCK_BYTES];
    for (int symbol = 0, length = 0; length < codes.length; symbol++) {
      int bitCount = symbol < directCount ? 0 : extraBitCounts[symbol - directCount];
      Arrays.fill(codes, length, length + (1 << bitCount), (char) (symbol | bitCount << 8));
      length += 1 << bitCount;
    }
    return codes;
  }

  void startFrame(int contentBytes, int matchDistance, byte[] target, int targetStart) {
    output = new BitWriter(target, targetStart);
    output.writeBits(FRAME_MAGIC, Integer.SIZE);
    output.writeBits(FRAME_DESCRIPTOR, Byte.SIZE);
    output.writeBits(contentBytes, Integer.SIZE);
    pendingDistance = matchDistance;
    hasLowByteTables = false;
  }

  int getPosition() {
    return output.position;
  }

  /** Marks the latest block as the last, and returns the end of the frame. */
  int finishFrame() {
    output.data[headerPosition] = (byte) (output.data[headerPosition] | 1);
    return output.position;
  }

  /** Writes the sequences of {@link #sequenceEnds} and the literals that follow them. */
  void writeBlock(int sequenceCount, int literalCount) {
    int first = 0;
    if (pendingDistance != 0 && sequenceCount > 0) {
      writeSequences(0, ++first, sequenceEnds[1] & 0xFFFF);
    }
    if (first < sequenceCount || (sequenceEnds[first] & 0xFFFF) < literalCount) {
      writeSequences(first, sequenceCount, literalCount);
    }
  }

  /**
   * Writes sequences of 1 literal and 3 matched bytes, and the literals that follow them. Each
   * field has only one symbol, so the sequences take neither bits nor time.
   */
  void writeLowByteBlock(int sequenceCount, int literalCount) {
    int first = 0;
    if (pendingDistance != 0 && sequenceCount > 0) {
      sequenceEnds[1] = MIN_MATCH_BYTES << 16 | 1;
      writeSequences(0, ++first, 1);
    }
    if (first == literalCount) {
      return;
    }
    startBlock(first, literalCount, sequenceCount - first);
    if (first < sequenceCount) {
      if (hasLowByteTables) {
        output.writeBits(REPEATED_MODES, Byte.SIZE);
      } else {
        int mode = SymbolCoder.RLE_MODE;
        output.writeBits(combineModes(mode, mode) | 1 << Byte.SIZE, Integer.SIZE);
        hasLowByteTables = true;
      }
      output.writeBits(1, Byte.SIZE);
    }
    finishBlock();
  }

  private static int combineModes(int literalMode, int matchMode) {
    return literalMode << 6 | SymbolCoder.RLE_MODE << 4 | matchMode << 2;
  }

  private void startBlock(int literalStart, int literalEnd, int sequenceCount) {
    headerPosition = output.position;
    output.position += HEADER_BYTES;
    int literalCount = literalEnd - literalStart;
    if (literalCount < 32) {
      output.writeBits(literalCount << 3, Byte.SIZE);
    } else {
      output.writeBits(LONG_RAW_LITERALS_TYPE | literalCount << 4, 3 * Byte.SIZE);
    }
    output.writeBytes(literals, literalStart, literalEnd);
    if (sequenceCount >= 0x80) {
      output.writeBits(0x80 + (sequenceCount >>> Byte.SIZE), Byte.SIZE);
    }
    output.writeBits(sequenceCount, Byte.SIZE);
  }

  private void finishBlock() {
    int header = COMPRESSED_TYPE | (output.position - headerPosition - HEADER_BYTES) << 3;
    for (int index = 0; index < HEADER_BYTES; index++) {
      output.data[headerPosition + index] = (byte) (header >>> (Byte.SIZE * index));
    }
  }

  /** Writes the sequences after {@code from} and up to {@code to} as a block. */
  private void writeSequences(int from, int to, int literalEnd) {
    startBlock(sequenceEnds[from] & 0xFFFF, literalEnd, to - from);
    if (from < to) {
      // The value 1 repeats the previous distance.
      int offsetValue = pendingDistance == 0 ? 1 : pendingDistance + OFFSET_BIAS;
      int offsetBitCount = 31 - Integer.numberOfLeadingZeros(offsetValue);
      pendingDistance = 0;
      countSymbols(from, to);
      int modesPosition = output.position++;
      int literalMode = literalCoder.writeTable(to - from, output);
      output.writeBits(offsetBitCount, Byte.SIZE);
      int matchMode = matchCoder.writeTable(to - from, output);
      output.data[modesPosition] = (byte) combineModes(literalMode, matchMode);
      encodeSequences(from, to, offsetValue, offsetBitCount);
    }
    finishBlock();
  }

  /** Returns the literal length in the low half, and the match length minus 3 in the high half. */
  private int getLengths(int index) {
    return sequenceEnds[index] - sequenceEnds[index - 1] - (MIN_MATCH_BYTES << 16);
  }

  private void countSymbols(int from, int to) {
    int[] literalCounts = literalCoder.counts;
    int[] matchCounts = matchCoder.counts;
    for (int index = from + 1; index <= to; index++) {
      int lengths = getLengths(index);
      literalCounts[LITERAL_LENGTH_CODES[lengths & 0xFFFF] & 0x3F]++;
      matchCounts[MATCH_LENGTH_CODES[lengths >>> 16] & 0x3F]++;
    }
  }

  /** Writes the bit stream, which a decoder reads backwards. */
  private void encodeSequences(int from, int to, int offsetValue, int offsetBitCount) {
    int lengths = getLengths(to);
    int literalState = literalCoder.getFinalState(LITERAL_LENGTH_CODES[lengths & 0xFFFF] & 0x3F);
    int matchState = matchCoder.getFinalState(MATCH_LENGTH_CODES[lengths >>> 16] & 0x3F);
    writeExtraBits(lengths);
    output.writeBits(offsetValue, offsetBitCount);
    long bits = 0;
    int bitCount = 0;
    int pairCount = 0;
    for (int index = to - 1; index > from; index--) {
      lengths = getLengths(index);
      int literalCode = LITERAL_LENGTH_CODES[lengths & 0xFFFF];
      int matchCode = MATCH_LENGTH_CODES[lengths >>> 16];
      int literalBitCount = literalCoder.countBits(literalState, literalCode & 0x3F);
      int matchBitCount = matchCoder.countBits(matchState, matchCode & 0x3F);
      int stateBits =
          (literalState & ~(-1 << literalBitCount)) << matchBitCount
              | (matchState & ~(-1 << matchBitCount));
      bits |= (long) stateBits << bitCount;
      bitCount += literalBitCount + matchBitCount;
      literalState =
          literalCoder.getNextState(literalState >>> literalBitCount, literalCode & 0x3F);
      matchState = matchCoder.getNextState(matchState >>> matchBitCount, matchCode & 0x3F);
      boolean hasExtraBits = (literalCode | matchCode) > 0xFF;
      // Three pairs of states fit one write.
      if (hasExtraBits || ++pairCount == 3) {
        output.writeBits(bits, bitCount);
        bits = 0;
        bitCount = 0;
        pairCount = 0;
        if (hasExtraBits) {
          writeExtraBits(lengths);
        }
      }
    }
    output.writeBits(bits, bitCount);
    output.writeBits(matchState, matchCoder.getTableLog());
    output.writeBits(literalState, literalCoder.getTableLog());
    output.writeBits(1, 1);
    output.alignToByte();
  }

  private void writeExtraBits(int lengths) {
    output.writeBits(lengths, LITERAL_LENGTH_CODES[lengths & 0xFFFF] >>> 8);
    output.writeBits(lengths >>> 16, MATCH_LENGTH_CODES[lengths >>> 16] >>> 8);
  }
}
