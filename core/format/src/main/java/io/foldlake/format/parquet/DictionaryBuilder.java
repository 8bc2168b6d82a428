package io.foldlake.format.parquet;

import io.foldlake.common.KeyHash;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Columns;
import org.jspecify.annotations.Nullable;

/**
 * Assigns codes to the values of a byte array column, and gives up once a dictionary would not pay.
 */
final class DictionaryBuilder {
  static final int MAX_ENTRY_COUNT = 1 << 14;
  static final int MAX_ENTRY_BYTES = 1 << 10;
  private static final int MAX_SIZE_BYTES = 256 << 10;

  /**
   * This many values with almost no duplicate imply more than {@link #MAX_ENTRY_COUNT} distinct
   * ones.
   */
  private static final int SAMPLE_COUNT = 512;

  private static final int MIN_SAMPLE_DUPLICATE_COUNT = 2;
  private static final int MAX_PROBE_COUNT = 128;

  /** The longest value that is its own signature. */
  private static final int MAX_INLINE_BYTES = 15;

  private final BytesColumn values;
  private final int[] entryRows;

  /** Two words per entry: a short value and its length, or else a hash and -1. */
  private final long[] signatures;

  /** Codes plus 1 by hash, with linear probing. */
  private final char[] slots;

  private final int slotShift;
  private int entryCount;
  private long sizeBytes;

  private DictionaryBuilder(BytesColumn values) {
    this.values = values;
    int capacity = Math.min(values.rowCount(), MAX_ENTRY_COUNT);
    entryRows = new int[capacity];
    signatures = new long[2 * capacity];
    slots = new char[4 * Integer.highestOneBit(capacity)];
    slotShift = Long.SIZE - Integer.numberOfTrailingZeros(slots.length);
  }

  /**
   * Stores each value's code in {@code codes} and returns the entries, or returns null if the
   * values are better stored without a dictionary.
   */
  static @Nullable BytesColumn buildDictionary(BytesColumn values, long[] codes) {
    int valueCount = values.rowCount();
    if (valueCount < 2) {
      return null;
    }
    DictionaryBuilder builder = new DictionaryBuilder(values);
    for (int from = 0; from < valueCount; from += SAMPLE_COUNT) {
      int to = Math.min(valueCount, from + SAMPLE_COUNT);
      if (!builder.assignCodes(from, to, codes)
          || (from == 0 && builder.entryCount > SAMPLE_COUNT - MIN_SAMPLE_DUPLICATE_COUNT)) {
        return null;
      }
    }
    return isDictionarySmaller(
            builder.entryCount, builder.sizeBytes, valueCount, values.offsets()[valueCount])
        ? (BytesColumn) Columns.selectRows(values, builder.entryRows, 0, builder.entryCount)
        : null;
  }

  /** {@code entryBytes} includes a 32-bit length for each entry, and {@code valueBytes} none. */
  static boolean isDictionarySmaller(
      int entryCount, long entryBytes, int valueCount, long valueBytes) {
    long codeBytes = (long) valueCount * BitPacking.getBitWidth(entryCount - 1L) / Byte.SIZE;
    // Values without a dictionary also need their lengths, about half a byte each.
    return valueCount >= 2 && entryBytes + codeBytes < valueBytes + valueCount / 2;
  }

  private boolean assignCodes(int from, int to, long[] codes) {
    int[] offsets = values.offsets();
    byte[] data = values.data();
    for (int row = from; row < to; row++) {
      int start = offsets[row];
      int end = offsets[row + 1];
      long low;
      long high;
      if (end - start <= MAX_INLINE_BYTES) {
        low = Bytes.getPaddedLong(data, start, end);
        high = Bytes.getPaddedLong(data, start + Long.BYTES, end) | (long) (end - start) << 56;
      } else if (end - start <= MAX_ENTRY_BYTES) {
        low = KeyHash.hashBytes(data, start, end);
        high = -1;
      } else {
        return false;
      }
      long mixed = (low ^ Long.rotateLeft(high, 29)) * 0x9E3779B97F4A7C15L;
      int slot = (int) (((mixed ^ (mixed >>> 32)) * 0xC2B2AE3D27D4EB4FL) >>> slotShift);
      int code = slots[slot] - 1;
      if (code < 0 || !isEntry(code, low, high, row)) {
        code = findOrAddEntry(slot, low, high, row);
        if (code < 0) {
          return false;
        }
      }
      codes[row] = code;
    }
    return true;
  }

  private boolean isEntry(int code, long low, long high, int row) {
    return signatures[2 * code] == low
        && signatures[2 * code + 1] == high
        && (high >= 0 || values.compareValue(row, values, entryRows[code]) == 0);
  }

  /** Returns the code of a value, or -1 if a limit is reached. */
  private int findOrAddEntry(int firstSlot, long low, long high, int row) {
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      int slot = (firstSlot + probe) & (slots.length - 1);
      int code = slots[slot] - 1;
      if (code < 0) {
        sizeBytes += Integer.BYTES + values.offsets()[row + 1] - values.offsets()[row];
        if (entryCount == entryRows.length || sizeBytes > MAX_SIZE_BYTES) {
          return -1;
        }
        signatures[2 * entryCount] = low;
        signatures[2 * entryCount + 1] = high;
        entryRows[entryCount] = row;
        slots[slot] = (char) (entryCount + 1);
        return entryCount++;
      }
      if (isEntry(code, low, high, row)) {
        return code;
      }
    }
    return -1;
  }
}
