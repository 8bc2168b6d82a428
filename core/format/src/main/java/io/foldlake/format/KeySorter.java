package io.foldlake.format;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;

/**
 * A stable most-significant-digit radix sort over one 64-bit word per row. Level 0 is the bucket,
 * level 1 the key prefix, and each further level the next 8 bytes of the key. A range is split by
 * the highest bits in which its words differ, so common bits cost no pass, and a range of equal
 * words moves on to the next level.
 */
final class KeySorter {
  private static final int MAX_INSERTION_SORT_ROWS = 24;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int LENGTH_LEVEL = Integer.MAX_VALUE;

  private final KeyColumn keys;
  private final int[] rows;
  private final long[] words;
  private final int[] movedRows;
  private final long[] movedWords;
  private final int[] digitEnds;

  /** Triples of (from, to, level) that remain to be sorted. */
  private int[] pendingRanges = new int[48];

  private int pendingLength;

  KeySorter(KeyColumn keys, int[] buckets) {
    int rowCount = keys.rowCount();
    this.keys = keys;
    rows = new int[rowCount];
    words = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
      words[row] = buckets[row];
    }
    int movedCount = rowCount > MAX_INSERTION_SORT_ROWS ? rowCount : 0;
    movedRows = new int[movedCount];
    movedWords = new long[movedCount];
    digitEnds = new int[1 << getDigitBits(movedCount)];
  }

  int[] sortRows() {
    pushRange(0, rows.length, 0);
    while (pendingLength > 0) {
      pendingLength -= 3;
      int from = pendingRanges[pendingLength];
      int to = pendingRanges[pendingLength + 1];
      int level = pendingRanges[pendingLength + 2];
      if (to - from <= MAX_INSERTION_SORT_ROWS) {
        sortByInsertion(from, to, level);
      } else {
        splitByDigit(from, to, level);
      }
    }
    return rows;
  }

  private static int getDigitBits(int rowCount) {
    return Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(rowCount));
  }

  private void splitByDigit(int from, int to, int level) {
    long differingBits = 0;
    for (int index = from; index < to; index++) {
      differingBits |= words[index] ^ words[from];
    }
    if (differingBits == 0) {
      pushNextLevel(from, to, level);
      return;
    }
    int differingBitCount = Long.SIZE - Long.numberOfLeadingZeros(differingBits);
    int digitBits = Math.min(differingBitCount, getDigitBits(to - from));
    int shift = differingBitCount - digitBits;
    int mask = (1 << digitBits) - 1;
    Arrays.fill(digitEnds, 0, mask + 1, 0);
    for (int index = from; index < to; index++) {
      digitEnds[(int) (words[index] >>> shift) & mask]++;
    }
    for (int digit = 0, start = from; digit <= mask; digit++) {
      int count = digitEnds[digit];
      digitEnds[digit] = start;
      start += count;
    }
    for (int index = from; index < to; index++) {
      int target = digitEnds[(int) (words[index] >>> shift) & mask]++;
      movedWords[target] = words[index];
      movedRows[target] = rows[index];
    }
    System.arraycopy(movedWords, from, words, from, to - from);
    System.arraycopy(movedRows, from, rows, from, to - from);

    // One insertion sort finishes each series of short ranges, since no row leaves its range.
    int shortRangesStart = from;
    for (int digit = 0, start = from; digit <= mask; start = digitEnds[digit++]) {
      if (digitEnds[digit] - start > MAX_INSERTION_SORT_ROWS) {
        sortByInsertion(shortRangesStart, start, level);
        pushRange(start, digitEnds[digit], level);
        shortRangesStart = digitEnds[digit];
      }
    }
    sortByInsertion(shortRangesStart, to, level);
  }

  private void sortByInsertion(int from, int to, int level) {
    for (int index = from + 1; index < to; index++) {
      long word = words[index];
      int row = rows[index];
      int target = index;
      for (; target > from && Long.compareUnsigned(words[target - 1], word) > 0; target--) {
        words[target] = words[target - 1];
        rows[target] = rows[target - 1];
      }
      words[target] = word;
      rows[target] = row;
    }
    if (isLastLevel(level)) {
      return;
    }
    for (int start = from, end; start < to; start = end) {
      end = start + 1;
      while (end < to && words[end] == words[start]) {
        end++;
      }
      if (end - start > 1) {
        pushNextLevel(start, end, level);
      }
    }
  }

  private boolean isLastLevel(int level) {
    return level == (keys.encodings() == null ? 1 : LENGTH_LEVEL);
  }

  /** Loads the next word of rows that are equal up to {@code level}. */
  private void pushNextLevel(int from, int to, int level) {
    if (isLastLevel(level)) {
      return;
    }
    if (level == 0) {
      long[] prefixes = keys.prefixes();
      for (int index = from; index < to; index++) {
        words[index] = prefixes[rows[index]];
      }
      pushRange(from, to, 1);
      return;
    }
    BytesColumn encodings = requireNonNull(keys.encodings());
    int[] offsets = encodings.offsets();
    int skippedBytes = level * Long.BYTES;
    int maxLength = 0;
    for (int index = from; index < to; index++) {
      int row = rows[index];
      maxLength = Math.max(maxLength, offsets[row + 1] - offsets[row]);
      words[index] =
          Bytes.getPrefix(encodings.data(), offsets[row] + skippedBytes, offsets[row + 1]);
    }
    if (maxLength > skippedBytes) {
      pushRange(from, to, level + 1);
      return;
    }
    // The keys differ at most in their number of trailing zero bytes.
    for (int index = from; index < to; index++) {
      words[index] = (long) offsets[rows[index] + 1] - offsets[rows[index]];
    }
    pushRange(from, to, LENGTH_LEVEL);
  }

  private void pushRange(int from, int to, int level) {
    if (pendingLength == pendingRanges.length) {
      pendingRanges = Arrays.copyOf(pendingRanges, 2 * pendingLength);
    }
    pendingRanges[pendingLength++] = from;
    pendingRanges[pendingLength++] = to;
    pendingRanges[pendingLength++] = level;
  }
}
