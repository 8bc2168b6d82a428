package io.foldlake.format.parquet;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A validated data page, readable by position. A value index counts only the rows that are not
 * null.
 */
final class DataPage extends Block {
  static final ValueLayout.OfLong PLAIN_LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final int ALL_VALID = -1;
  static final int ALL_NULL = -2;
  private static final int ANCHOR_SHIFT = 5;
  private static final int ANCHOR_INTERVAL = 1 << ANCHOR_SHIFT;

  final byte[] data;

  /** The offset of the bitmap of non-null rows, or {@link #ALL_VALID} or {@link #ALL_NULL}. */
  final int validityStart;

  final int valuesStart;
  final int valueCount;

  /** The width of a packed value or delta. */
  final int bitWidth;

  /** What is added to each packed value or delta, or the common length of byte arrays. */
  final long base;

  /** The first value of a delta-encoded page. */
  final long firstValue;

  /**
   * The start of each byte array in {@link #data} and the end of the last, unless all have the
   * length {@link #base}.
   */
  final int @Nullable [] offsets;

  private final int extraSizeBytes;

  /**
   * Every 32nd value and the last value of a delta-encoded page, computed at the first access by
   * position.
   */
  private volatile long @Nullable [] anchors;

  DataPage(
      byte[] data,
      int validityStart,
      int valuesStart,
      int valueCount,
      int bitWidth,
      long base,
      long firstValue,
      int @Nullable [] offsets,
      ColumnLayout layout) {
    this.data = data;
    this.validityStart = validityStart;
    this.valuesStart = valuesStart;
    this.valueCount = valueCount;
    this.bitWidth = bitWidth;
    this.base = base;
    this.firstValue = firstValue;
    this.offsets = offsets;
    extraSizeBytes =
        OBJECT_OVERHEAD_BYTES
            + (layout.isCompressed() ? data.length : 0)
            + (offsets == null ? 0 : offsets.length * Integer.BYTES)
            + (layout.encoding() == Encoding.DELTA
                ? ((valueCount >>> ANCHOR_SHIFT) + 4) * Long.BYTES
                : 0);
  }

  /**
   * Loads the first cache lines that reading {@code row} needs, and returns a meaningless value.
   */
  long prefetchRow(int row) {
    if (validityStart != ALL_VALID) {
      return getValidityBit(row);
    }
    if (offsets != null) {
      return offsets[row];
    }
    long[] computed = anchors;
    return data[valuesStart + ((row * bitWidth) >>> 3)]
        + (computed == null ? 0 : computed[(row + ANCHOR_INTERVAL / 2) >>> ANCHOR_SHIFT]);
  }

  /** Returns the number of values before {@code row}. */
  int countValues(int row) {
    if (validityStart < 0) {
      return validityStart == ALL_VALID ? row : 0;
    }
    return countBits(data, validityStart, row);
  }

  static int countBits(byte[] data, int start, int bitCount) {
    int count = 0;
    int end = start + (bitCount >>> 6) * Long.BYTES;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      count += Long.bitCount(Bytes.getLong(data, offset));
    }
    return count + Long.bitCount(Bytes.getLong(data, end) & ((1L << bitCount) - 1));
  }

  /** Returns 1 if {@code row} has a value, else 0. */
  int getValidityBit(int row) {
    if (validityStart < 0) {
      return validityStart == ALL_VALID ? 1 : 0;
    }
    return (data[validityStart + (row >>> 3)] >>> (row & 7)) & 1;
  }

  /** Copies the validity of {@code rowCount} rows into a cleared range of {@code target}. */
  void copyValidity(int firstRow, long[] target, int targetIndex, int rowCount) {
    if (validityStart == ALL_NULL) {
      return;
    }
    long[] bits = null;
    if (validityStart >= 0) {
      bits = Bitmaps.allocateBits(firstRow + rowCount);
      for (int word = firstRow >>> 6; word < bits.length; word++) {
        bits[word] = Bytes.getLong(data, validityStart + word * Long.BYTES);
      }
    }
    Bitmaps.copyBits(bits, firstRow, target, targetIndex, rowCount);
  }

  /** Returns a plain number or a dictionary code. */
  long getPackedValue(int index) {
    if (bitWidth == Long.SIZE) {
      return Bytes.getLong(data, valuesStart + index * Long.BYTES);
    }
    if (bitWidth == Integer.SIZE) {
      return Bytes.getInt(data, valuesStart + index * Integer.BYTES);
    }
    return base
        + (BitPacking.getBits(data, valuesStart, index * bitWidth) & ((1L << bitWidth) - 1));
  }

  /**
   * Stores the plain numbers or dictionary codes from {@code firstIndex} in {@code values[from,
   * to)}.
   */
  void readPackedValues(int firstIndex, long[] values, int from, int to) {
    if (bitWidth == Long.SIZE) {
      MemorySegment.copy(
          MemorySegment.ofArray(data),
          PLAIN_LONG,
          valuesStart + (long) firstIndex * Long.BYTES,
          values,
          from,
          to - from);
    } else if (bitWidth == Integer.SIZE) {
      for (int index = 0; index < to - from; index++) {
        values[from + index] =
            Bytes.getInt(data, valuesStart + (firstIndex + index) * Integer.BYTES);
      }
    } else {
      BitPacking.unpackValues(data, valuesStart, bitWidth, firstIndex, base, values, from, to);
    }
  }

  /** Returns a delta-encoded value, by adding at most 16 deltas to the nearest anchor. */
  long getDeltaValue(int index) {
    int anchor = (index + ANCHOR_INTERVAL / 2) >>> ANCHOR_SHIFT;
    int anchorIndex = Math.min(anchor << ANCHOR_SHIFT, valueCount - 1);
    long sum =
        BitPacking.sumValues(
            data,
            valuesStart,
            bitWidth,
            Math.min(index, anchorIndex),
            Math.max(index, anchorIndex));
    long sign = ((long) index - anchorIndex) >> 63;
    return getAnchors()[anchor] + (index - anchorIndex) * base + ((sum ^ sign) - sign);
  }

  /**
   * Loads the cache lines that {@link #getDeltaValue} needs, and returns a meaningless value that
   * depends on them.
   */
  long prefetchDeltaValue(int index) {
    int anchor = (index + ANCHOR_INTERVAL / 2) >>> ANCHOR_SHIFT;
    int anchorIndex = Math.min(anchor << ANCHOR_SHIFT, valueCount - 1);
    return getAnchors()[anchor]
        + data[valuesStart + ((index * bitWidth) >>> 3)]
        + data[valuesStart + ((anchorIndex * bitWidth) >>> 3)];
  }

  /**
   * Stores the delta-encoded values from {@code firstIndex} in the non-empty {@code values[from,
   * to)}.
   */
  void readDeltaValues(int firstIndex, long[] values, int from, int to) {
    values[from] = firstIndex == 0 ? firstValue : getDeltaValue(firstIndex);
    BitPacking.unpackDeltas(
        data, valuesStart, bitWidth, firstIndex, base, values[from], values, from + 1, to);
  }

  private long[] getAnchors() {
    long[] computed = anchors;
    return computed != null ? computed : computeAnchors();
  }

  private long[] computeAnchors() {
    long[] computed = new long[(valueCount >>> ANCHOR_SHIFT) + 2];
    computed[0] = firstValue;
    for (int anchor = 1, from = 0; anchor < computed.length; anchor++) {
      int to = Math.min(anchor << ANCHOR_SHIFT, valueCount - 1);
      computed[anchor] =
          computed[anchor - 1]
              + (to - from) * base
              + BitPacking.sumValues(data, valuesStart, bitWidth, from, to);
      from = to;
    }
    anchors = computed;
    return computed;
  }

  /**
   * Returns the offset in {@link #data} of byte array {@code index}, which is also the end of the
   * one before.
   */
  int getValueOffset(int index) {
    return offsets == null ? valuesStart + index * (int) base : offsets[index];
  }

  @Override
  long getExtraSizeBytes() {
    return extraSizeBytes;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  boolean retainsArray(byte[] array) {
    return data == array;
  }
}
