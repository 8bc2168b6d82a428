package io.foldlake.format;

import io.foldlake.common.KeyHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts values to the codes of one {@link StringDictionary}, which it extends until a value does
 * not fit. Thread-safe; only a new value takes a lock.
 */
public final class DictionaryEncoder {
  public static final int MAX_ENTRY_COUNT = 1 << 14;
  private static final int MAX_SIZE_BYTES = 256 << 10;
  private static final int MAX_PROBE_COUNT = 32;
  private static final int SLOTS_PER_ENTRY = 8;
  private static final int INITIAL_CAPACITY = 16;

  /** The longest value that is its own signature. */
  private static final int MAX_INLINE_BYTES = 15;

  private static final int ABSENT = -1;

  private final StringDictionary dictionary = new StringDictionary();
  private volatile Index index =
      new Index(dictionary.getEntries(), new long[0], new char[0]).growIndex(INITIAL_CAPACITY);
  private volatile boolean isFull;

  /**
   * A hash table of {@code entries}. Later ones share its arrays, so it ignores higher codes.
   *
   * @param signatures two words for each entry: a short value and its length, or a hash and -1
   * @param slots codes plus 1, with linear probing
   */
  private record Index(BytesColumn entries, long[] signatures, char[] slots) {
    int getFirstSlot(long low, long high) {
      long mixed = (low ^ Long.rotateLeft(high, 29)) * 0x9E3779B97F4A7C15L;
      return (int) (((mixed ^ (mixed >>> 32)) * 0xC2B2AE3D27D4EB4FL) >>> 40) & (slots.length - 1);
    }

    /** Probes only the first slot, which has most short values, without a loop or a call. */
    int findInlineCode(long low, long high) {
      int code = slots[getFirstSlot(low, high)] - 1;
      return high >= 0
              && Integer.compareUnsigned(code, entries.rowCount()) < 0
              && ((signatures[2 * code] ^ low) | (signatures[2 * code + 1] ^ high)) == 0
          ? code
          : ABSENT;
    }

    int findCode(long low, long high, BytesColumn values, int row) {
      int firstSlot = getFirstSlot(low, high);
      for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
        int code = slots[(firstSlot + probe) & (slots.length - 1)] - 1;
        if (code < 0 || code >= entries.rowCount()) {
          break;
        }
        if (signatures[2 * code] == low
            && signatures[2 * code + 1] == high
            && (high >= 0 || entries.compareValue(code, values, row) == 0)) {
          return code;
        }
      }
      return ABSENT;
    }

    /** Returns false if {@link #findCode} would not reach the free slot. */
    boolean insertCode(int code) {
      int firstSlot = getFirstSlot(signatures[2 * code], signatures[2 * code + 1]);
      for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
        int slot = (firstSlot + probe) & (slots.length - 1);
        if (slots[slot] == 0) {
          slots[slot] = (char) (code + 1);
          return true;
        }
      }
      return false;
    }

    /** Reinserts in code order, which lengthens no probe sequence when the slots double. */
    Index growIndex(int capacity) {
      var grown =
          new Index(
              entries,
              Arrays.copyOf(signatures, 2 * capacity),
              new char[SLOTS_PER_ENTRY * capacity]);
      for (int code = 0; code < entries.rowCount(); code++) {
        grown.insertCode(code);
      }
      return grown;
    }
  }

  public StringDictionary getDictionary() {
    return dictionary;
  }

  /** Returns whether a value did not fit. */
  boolean isFull() {
    return isFull;
  }

  long getSizeBytes() {
    Index current = index;
    return dictionary.getSizeBytes()
        + (long) Long.BYTES * current.signatures().length
        + (long) Character.BYTES * current.slots().length;
  }

  /** Returns the code of each row, or null if a value does not fit the dictionary. */
  public char @Nullable [] encodeValues(BytesColumn values) {
    int[] offsets = values.offsets();
    byte[] data = values.data();
    char[] codes = new char[values.rowCount()];
    Index current = index;
    for (int row = 0; row < codes.length; row++) {
      int start = offsets[row];
      int end = offsets[row + 1];
      long low;
      long high = -1;
      if (end - start <= MAX_INLINE_BYTES) {
        low = Bytes.getPaddedLong(data, start, end);
        high = Bytes.getPaddedLong(data, start + Long.BYTES, end) | (long) (end - start) << 56;
      } else {
        low = KeyHash.hashBytes(data, start, end);
      }
      int code = current.findInlineCode(low, high);
      if (code == ABSENT) {
        code = current.findCode(low, high, values, row);
      }
      if (code == ABSENT) {
        code = findOrAddEntry(low, high, values, row);
        if (code == ABSENT) {
          isFull = true;
          return null;
        }
        current = index;
      }
      codes[row] = (char) code;
    }
    return codes;
  }

  private synchronized int findOrAddEntry(long low, long high, BytesColumn values, int row) {
    Index current = index;
    int existingCode = current.findCode(low, high, values, row);
    int code = current.entries().rowCount();
    if (existingCode != ABSENT
        || code == MAX_ENTRY_COUNT
        || values.sumLengths(row, row + 1) > StringDictionary.MAX_ENTRY_BYTES
        || current.entries().getSizeBytes() > MAX_SIZE_BYTES) {
      return existingCode;
    }
    if (2 * code == current.signatures().length) {
      current = current.growIndex(2 * code);
    }
    current.signatures()[2 * code] = low;
    current.signatures()[2 * code + 1] = high;
    if (!current.insertCode(code)) {
      return ABSENT;
    }
    dictionary.appendEntry(values.data(), values.offsets()[row], values.offsets()[row + 1]);
    index = new Index(dictionary.getEntries(), current.signatures(), current.slots());
    return code;
  }
}
