package io.foldlake.changelog.zstd;

import io.foldlake.format.Bytes;
import java.util.Arrays;
/**
 * Writes one zstd block from its literals and sequences (RFC 8878, section 3.1.1). Literals are
 * stored raw. A match finder fills the fields.
 */
final class BlockWriter {
  static final int MAX_BLOCK_BYTES = 32 << 10;
  static final int MIN_MATCH_BYTES = 3;

  /** The offset value that repeats the previous offset, in a sequence that has literals. */
  static final int REPEATED_OFFSET = 1;

  /** What is added to the distance of a match to give its offset value. */
  static final int OFFSET_BIAS = 3;

  /** Sequences are at least 4 bytes apart, and take at most 10 bytes. */
  private static final int MAX_SEQUENCE_COUNT = MAX_BLOCK_BYTES / 4 + 2;

  /** The most bytes by which an attempt at a block can exceed its content. */
  static final int MAX_OVERHEAD_BYTES = 10 * MAX_SEQUENCE_COUNT + 512;

  private static final int HEADER_BYTES = 3;
  private static final int COMPRESSED_TYPE = 2 << 1;
  private static final int LONG_RAW_LITERALS_TYPE = 3 << 2;

  /** By length: its symbol, and the number of its low bits that follow, times 256. */
  private static final char[] LITERAL_LENGTH_CODES =
      createLengthCodes(16, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);

  private static final char[] MATCH_LENGTH_CODES =
      createLengthCodes(32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15);

  final byte[] literals = new byte[MAX_BLOCK_BYTES + 2 * Bytes.PADDING_BYTES];
  int literalCount;

  // Sequences are numbered from 1. Each has the literal count and the block's length at its end.
  final int[] literalEnds = new int[MAX_SEQUENCE_COUNT];
  final int[] sequenceEnds = new int[MAX_SEQUENCE_COUNT];
  final int[] offsetValues = new int[MAX_SEQUENCE_COUNT];
  int sequenceCount;

  private final int[] symbols = new int[MAX_SEQUENCE_COUNT];

  /** The extra bits of each sequence, above their count in the low byte. */
  private final long[] extraBits = new long[MAX_SEQUENCE_COUNT];

  private final SymbolCoder literalCoder = new SymbolCoder();
  private final SymbolCoder matchCoder = new SymbolCoder();
  private final SymbolCoder offsetCoder = new SymbolCoder();

  private static char[] createLengthCodes(int directCount, int... extraBitCounts) {
    char[] codes = new char[2 * MAX_BLOCK_BYTES];
    for (int symbol = 0, length = 0; length < codes.length; symbol++) {
      int bitCount = symbol < directCount ? 0 : extraBitCounts[symbol - directCount];
      Arrays.fill(codes, length, length + (1 << bitCount), (char) (symbol | bitCount << 8));
      length += 1 << bitCount;
    }
    return codes;
  }

  /** Appends the block whose content is {@code source[from, to)}; raw, if that is no larger. */
  void writeBlock(byte[] source, int from, int to, boolean isLast, BitWriter output) {
    int start = output.position + HEADER_BYTES;
    output.position = start;
    if (sequenceCount > 0) {
      output.writeBits(LONG_RAW_LITERALS_TYPE | literalCount << 4, 3 * Byte.SIZE);
      output.writeBytes(literals, 0, literalCount);
      writeSequences(output);
    }
    boolean isCompressed = sequenceCount > 0 && output.position - start < to - from;
    if (!isCompressed) {
      output.position = start;
      output.writeBytes(source, from, to);
    }
    int header =
        (isLast ? 1 : 0) | (isCompressed ? COMPRESSED_TYPE : 0) | (output.position - start) << 3;
    for (int index = 0; index < HEADER_BYTES; index++) {
      output.data[start - HEADER_BYTES + index] = (byte) (header >>> (Byte.SIZE * index));
    }
  }

  private void writeSequences(BitWriter output) {
    if (sequenceCount >= 0x80) {
      output.writeBits(0x80 + (sequenceCount >>> Byte.SIZE), Byte.SIZE);
    }
    output.writeBits(sequenceCount, Byte.SIZE);
    computeSymbols();
    int modesPosition = output.position++;
    int modes = literalCoder.writeTable(sequenceCount, output) << 6;
    modes |= offsetCoder.writeTable(sequenceCount, output) << 4;
    modes |= matchCoder.writeTable(sequenceCount, output) << 2;
    output.data[modesPosition] = (byte) modes;
    output.position = encodeSymbols(output.data, output.position);
  }

  private void computeSymbols() {
    int[] literalCounts = literalCoder.counts;
    int[] matchCounts = matchCoder.counts;
    int[] offsetCounts = offsetCoder.counts;
    for (int index = 1; index <= sequenceCount; index++) {
      int literalLength = literalEnds[index] - literalEnds[index - 1];
      int matchLength =
          sequenceEnds[index] - sequenceEnds[index - 1] - literalLength - MIN_MATCH_BYTES;
      int offsetValue = offsetValues[index];
      if (literalLength < 16 && matchLength < 32 && offsetValue == REPEATED_OFFSET) {
        literalCounts[literalLength]++;
        matchCounts[matchLength]++;
        offsetCounts[0]++;
        symbols[index] = literalLength | matchLength << 8;
        extraBits[index] = 0;
        continue;
      }
      int literalCode = LITERAL_LENGTH_CODES[literalLength];
      int matchCode = MATCH_LENGTH_CODES[matchLength];
      int offsetSymbol = 31 - Integer.numberOfLeadingZeros(offsetValue);
      literalCounts[literalCode & 0xFF]++;
      matchCounts[matchCode & 0xFF]++;
      offsetCounts[offsetSymbol]++;
      symbols[index] = (literalCode & 0xFF) | (matchCode & 0xFF) << 8 | offsetSymbol << 16;
      long bits = offsetValue ^ (1 << offsetSymbol);
      bits = bits << (matchCode >>> 8) | (matchLength & ~(-1 << (matchCode >>> 8)));
      bits = bits << (literalCode >>> 8) | (literalLength & ~(-1 << (literalCode >>> 8)));
      extraBits[index] = bits << 8 | (offsetSymbol + (matchCode >>> 8) + (literalCode >>> 8));
    }
  }

  /** Writes the bit stream, which a decoder reads backwards, and returns its end. */
  private int encodeSymbols(byte[] data, int start) {
    // The writer does not escape, so the compiler keeps its fields in registers.
    BitWriter output = new BitWriter(data, start);
    int literalState = literalCoder.getFinalState(symbols[sequenceCount] & 0xFF);
    int matchState = matchCoder.getFinalState((symbols[sequenceCount] >>> 8) & 0xFF);
    int offsetState = offsetCoder.getFinalState(symbols[sequenceCount] >>> 16);
    for (int index = sequenceCount - 1; index > 0; index--) {
      long extra = extraBits[index + 1];
      if (extra != 0) {
        output.writeBits(extra >>> 8, (int) extra & 0xFF);
      }
      int literalSymbol = symbols[index] & 0xFF;
      int matchSymbol = (symbols[index] >>> 8) & 0xFF;
      int offsetSymbol = symbols[index] >>> 16;
      int literalBitCount = (literalState + literalCoder.bitCountBiases[literalSymbol]) >>> 16;
      int matchBitCount = (matchState + matchCoder.bitCountBiases[matchSymbol]) >>> 16;
      int offsetBitCount = (offsetState + offsetCoder.bitCountBiases[offsetSymbol]) >>> 16;
      int bits = literalState << matchBitCount | (matchState & ~(-1 << matchBitCount));
      bits = bits << offsetBitCount | (offsetState & ~(-1 << offsetBitCount));
      output.writeBits(bits, literalBitCount + matchBitCount + offsetBitCount);
      literalState =
          literalCoder
              .nextStates[
              (literalState >>> literalBitCount) + literalCoder.stateBiases[literalSymbol]];
      matchState =
          matchCoder
              .nextStates[(matchState >>> matchBitCount) + matchCoder.stateBiases[matchSymbol]];
      offsetState =
          offsetCoder
              .nextStates[(offsetState >>> offsetBitCount) + offsetCoder.stateBiases[offsetSymbol]];
    }
    output.writeBits(extraBits[1] >>> 8, (int) extraBits[1] & 0xFF);
    output.writeBits(matchState, matchCoder.getTableLog());
    output.writeBits(offsetState, offsetCoder.getTableLog());
    output.writeBits(literalState, literalCoder.getTableLog());
    output.writeBits(1, 1);
    output.alignToByte();
    return output.position;
  }
}
