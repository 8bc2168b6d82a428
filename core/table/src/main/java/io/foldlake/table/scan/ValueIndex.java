package io.foldlake.table.scan;

import io.foldlake.common.KeyHash;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.LongColumn;
import io.foldlake.format.StringNumbering;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct values from 0, in the order of their first appearance. An instance takes either
 * numbers or byte strings.
 */
final class ValueIndex implements StringNumbering {
  /** Numbers of at most this many bits, such as those of strings, are found without hashing. */
  static final int SMALL_VALUE_BITS = 14;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int INITIAL_CAPACITY = 512;
  private static final int INLINE_BYTES = 2 * Long.BYTES;

  /** An open-addressing table of ids plus 1. It is at most half full. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  /** By number, its id plus 1. */
  private final int[] smallValueIds = new int[1 << SMALL_VALUE_BITS];

  private int valueCount;

  /** A null has an id but no slot. */
  private int nullId = -1;

  /** By id, the number, or a hash of the byte string. */
  private long[] keys = new long[INITIAL_CAPACITY];

  /** The byte strings, each padded with zeros to at least one word. */
  private byte[] data = new byte[0];

  private int dataBytes;
  private int maxLength;

  /** By id, the offset of a byte string in the high half, and its length in the low half. */
  private long[] ranges = new long[0];

  int getValueCount() {
    return valueCount;
  }

  /** Returns the length of the longest byte string. */
  int getMaxLength() {
    return maxLength;
  }

  long getSizeBytes() {
    return ((long) slots.length + smallValueIds.length) * Integer.BYTES
        + ((long) keys.length + ranges.length) * Long.BYTES
        + data.length;
  }

  void assignIds(long[] values, long @Nullable [] validity, int rowCount, int[] ids) {
    for (int row = 0; row < rowCount; row++) {
      if (Bitmaps.getBit(validity, row) == 0) {
        ids[row] = getNullId();
        continue;
      }
      long value = values[row];
      if (value >>> SMALL_VALUE_BITS != 0) {
        ids[row] = assignId(value);
        continue;
      }
      if (smallValueIds[(int) value] == 0) {
        smallValueIds[(int) value] = assignId(value) + 1;
      }
      ids[row] = smallValueIds[(int) value] - 1;
    }
  }

  private int assignId(long value) {
    int slot = findFirstSlot(value);
    int id = slots[slot] - 1;
    while (id >= 0 && keys[id] != value) {
      slot = (slot + 1) & (slots.length - 1);
      id = slots[slot] - 1;
    }
    return id >= 0 ? id : addKey(slot, value);
  }

  @Override
  public LongColumn numberValues(BytesColumn values) {
    long[] ids = new long[values.rowCount()];
    byte[] source = values.data();
    int[] offsets = values.offsets();
    for (int row = 0; row < values.rowCount(); row++) {
      if (values.isNull(row)) {
        continue;
      }
      int from = offsets[row];
      int to = offsets[row + 1];
      long firstWord = Bytes.getPaddedLong(source, from, to);
      long secondWord = Bytes.getPaddedLong(source, from + Long.BYTES, to);
      int length = to - from;
      long hash =
          length > INLINE_BYTES
              ? KeyHash.hashBytes(source, from, to)
              : Long.rotateLeft(firstWord * MULTIPLIER, 29) + secondWord + length;
      int slot = findFirstSlot(hash);
      int id;
      for (; (id = slots[slot] - 1) >= 0; slot = (slot + 1) & (slots.length - 1)) {
        if (keys[id] == hash && (int) ranges[id] == length) {
          int offset = (int) (ranges[id] >>> Integer.SIZE);
          // The hash, the length and the first word of a short string determine its second word.
          if (length <= INLINE_BYTES
              ? Bytes.getLong(data, offset) == firstWord
              : Arrays.equals(data, offset, offset + length, source, from, to)) {
            break;
          }
        }
      }
      ids[row] = id >= 0 ? id : addBytes(slot, hash, source, from, length);
    }
    return new LongColumn(ids.length, ids, values.validity());
  }

  /** Reverses {@link #numberValues}. */
  BytesColumn getStrings(LongColumn ids) {
    int[] offsets = new int[ids.rowCount() + 1];
    for (int row = 0; row < ids.rowCount(); row++) {
      int length = ids.isNull(row) ? 0 : (int) ranges[(int) ids.values()[row]];
      offsets[row + 1] = Math.addExact(offsets[row], length);
    }
    byte[] strings = Bytes.allocatePadded(offsets[ids.rowCount()]);
    for (int row = 0; row < ids.rowCount(); row++) {
      if (!ids.isNull(row)) {
        int offset = (int) (ranges[(int) ids.values()[row]] >>> Integer.SIZE);
        System.arraycopy(data, offset, strings, offsets[row], offsets[row + 1] - offsets[row]);
      }
    }
    return new BytesColumn(ids.rowCount(), offsets, strings, ids.validity());
  }

  private int getNullId() {
    if (nullId < 0) {
      nullId = valueCount;
      addId();
    }
    return nullId;
  }

  private int findFirstSlot(long key) {
    long mixed = key * MULTIPLIER;
    return (int) (((mixed ^ (mixed >>> 32)) * MULTIPLIER) >>> 32) & (slots.length - 1);
  }

  private int addBytes(int slot, long hash, byte[] source, int from, int length) {
    int id = addKey(slot, hash);
    if (ranges.length < keys.length) {
      ranges = Arrays.copyOf(ranges, keys.length);
    }
    int endOffset = dataBytes + Math.max(length, Long.BYTES);
    if (endOffset > data.length) {
      data = Arrays.copyOf(data, Math.max(endOffset, data.length + data.length / 2));
    }
    System.arraycopy(source, from, data, dataBytes, length);
    ranges[id] = (long) dataBytes << Integer.SIZE | length;
    dataBytes = endOffset;
    maxLength = Math.max(maxLength, length);
    return id;
  }

  private int addKey(int slot, long key) {
    keys[valueCount] = key;
    slots[slot] = valueCount + 1;
    addId();
    return valueCount - 1;
  }

  private void addId() {
    if (++valueCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * valueCount);
      slots = new int[2 * keys.length];
      for (int id = 0; id < valueCount; id++) {
        int newSlot = findFirstSlot(keys[id]);
        while (slots[newSlot] != 0) {
          newSlot = (newSlot + 1) & (slots.length - 1);
        }
        slots[newSlot] = id == nullId ? 0 : id + 1;
      }
    }
  }
}
