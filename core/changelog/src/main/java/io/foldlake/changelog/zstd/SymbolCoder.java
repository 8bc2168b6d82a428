package io.foldlake.changelog.zstd;

import java.util.Arrays;

/**
 * The finite state entropy code of one field of a block's sequences (RFC 8878, section 4.1).
 * Symbols are counted, the table is built and written, and then they are encoded from last to
 * first.
 */
final class SymbolCoder {
  static final int RLE_MODE = 1;
  private static final int SYMBOL_COUNT = 64;
  private static final int MAX_TABLE_LOG = 8;
  private static final int MIN_TABLE_LOG = 6;
  private static final int MIN_LARGE_TABLE_SEQUENCE_COUNT = 1024;

  private static final int TABLE_MODE = 2;

  final int[] counts = new int[SYMBOL_COUNT];

  /**
   * For each symbol, the value whose sum with a state has the output bit count in its high half.
   */
  private final int[] bitCountBiases = new int[SYMBOL_COUNT];

  /** For each symbol, what is added to a shifted state to index {@link #nextStates}. */
  private final int[] stateBiases = new int[SYMBOL_COUNT];

  private final int[] nextStates = new int[1 << MAX_TABLE_LOG];
  private final int[] nextStateIndexes = new int[SYMBOL_COUNT];
  private final byte[] stateSymbols = new byte[1 << MAX_TABLE_LOG];
  private int tableLog;

  int getTableLog() {
    return tableLog;
  }

  /** Returns a state from which a decoder reads {@code symbol}. */
  int getFinalState(int symbol) {
    int state = 1 << tableLog;
    return getNextState(state >>> countBits(state, symbol), symbol);
  }

  /** Returns how many low bits of {@code state} are written before {@code symbol}. */
  int countBits(int state, int symbol) {
    return (state + bitCountBiases[symbol]) >>> 16;
  }

  /** Returns the state after {@code symbol}, given the bits of the state that were not written. */
  int getNextState(int remainingBits, int symbol) {
    return nextStates[remainingBits + stateBiases[symbol]];
  }

  /** Builds the code of the counted symbols, writes its description, and returns its mode. */
  int writeTable(int sequenceCount, BitWriter output) {
    int usedCount = 0;
    int commonSymbol = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      usedCount += Integer.signum(counts[symbol]);
      commonSymbol = counts[symbol] > counts[commonSymbol] ? symbol : commonSymbol;
    }
    int largeLog = sequenceCount < MIN_LARGE_TABLE_SEQUENCE_COUNT ? MIN_TABLE_LOG : MAX_TABLE_LOG;
    tableLog = usedCount == 1 ? 0 : largeLog;
    normalizeCounts(sequenceCount, usedCount, commonSymbol);
    buildTable();
    if (usedCount == 1) {
      output.writeBits(commonSymbol, Byte.SIZE);
    } else {
      writeCounts(output);
    }
    Arrays.fill(counts, 0);
    return usedCount == 1 ? RLE_MODE : TABLE_MODE;
  }

  /**
   * Scales the counts to a sum of the table size, leaving at least 1 to each symbol that occurs.
   */
  private void normalizeCounts(int sequenceCount, int usedCount, int commonSymbol) {
    int sharedCount = (1 << tableLog) - usedCount;
    int remainingCount = 1 << tableLog;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      if (counts[symbol] > 0) {
        counts[symbol] = 1 + counts[symbol] * sharedCount / sequenceCount;
        remainingCount -= counts[symbol];
      }
    }
    counts[commonSymbol] += remainingCount;
  }

  private void buildTable() {
    int size = 1 << tableLog;
    int step = (size >>> 1) + (size >>> 3) + 3;
    for (int symbol = 0, position = 0, firstIndex = 0; firstIndex < size; symbol++) {
      int count = counts[symbol];
      int maxBitCount = tableLog - Math.max(0, 31 - Integer.numberOfLeadingZeros(count - 1));
      bitCountBiases[symbol] = (maxBitCount << 16) - (count << maxBitCount);
      stateBiases[symbol] = firstIndex - count;
      nextStateIndexes[symbol] = firstIndex;
      firstIndex += count;
      for (; count > 0; count--, position = (position + step) & (size - 1)) {
        stateSymbols[position] = (byte) symbol;
      }
    }
    for (int state = 0; state < size; state++) {
      nextStates[nextStateIndexes[stateSymbols[state]]++] = size + state;
    }
  }

  private void writeCounts(BitWriter output) {
    output.writeBits(tableLog - 5, 4);
    int remainingCount = (1 << tableLog) + 1;
    for (int symbol = 0; remainingCount > 1; ) {
      int threshold = Integer.highestOneBit(remainingCount);
      int shortCodeCount = 2 * threshold - 1 - remainingCount;
      int count = counts[symbol++];
      int code = count + 1 + (count + 1 >= threshold ? shortCodeCount : 0);
      output.writeBits(
          code, Integer.numberOfTrailingZeros(threshold) + (code < shortCodeCount ? 0 : 1));
      remainingCount -= count;
      for (int zeroCount = count == 0 ? 3 : 0; zeroCount == 3; ) {
        for (zeroCount = 0; zeroCount < 3 && counts[symbol] == 0; symbol++) {
          zeroCount++;
        }
        output.writeBits(zeroCount, 2);
      }
    }
    output.alignToByte();
  }
}
