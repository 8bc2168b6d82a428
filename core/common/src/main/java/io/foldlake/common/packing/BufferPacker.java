package io.foldlake.common.packing;

import static io.foldlake.common.packing.PackedFormat.getWord;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs plain Arrow buffers of at most {@link PackedFormat#MAX_VALUE_COUNT} values. See
 * journal/packed-delivery.md. Not thread-safe.
 */
public final class BufferPacker {
  /** With fewer rows for each distinct string, its codes cost more than a dictionary saves. */
  private static final int MIN_ROWS_PER_ENTRY = 8;

  /** Bounds the time that colliding strings take; they then get several entries. */
  private static final int MAX_PROBE_COUNT = 8;

  private final IntegerPacker integers = new IntegerPacker();
  private long[] values = new long[0];
  private int[] entryCodes = new int[0];

  /** Returns the size of the arrays that this packer keeps between calls. */
  public long getScratchBytes() {
    return (long) Long.BYTES * values.length
        + (long) Integer.BYTES * entryCodes.length
        + integers.getScratchBytes();
  }

  /** Packs little-endian values of {@code valueBytes} each, which is 1, 2, 4, 8 or 16. */
  public byte[] packValues(byte[] plain, int valueBytes) {
    int count = plain.length / valueBytes;
    values = PackedFormat.reserveLongs(values, count);
    long[] lane = values;
    ByteBuffer input = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
    integers.writeByte(valueBytes);
    for (int laneOffset = 0; laneOffset < valueBytes; laneOffset += Long.BYTES) {
      for (int index = 0; index < count; index++) {
        int offset = index * valueBytes + laneOffset;
        lane[index] =
            valueBytes >= Long.BYTES
                ? getWord(plain, offset)
                : valueBytes == Integer.BYTES
                    ? input.getInt(offset)
                    : valueBytes == Short.BYTES ? input.getShort(offset) : plain[offset];
      }
      integers.writeSequence(lane, count);
    }
    return integers.takeOutput();
  }

  /**
   * As {@link #packValues} of {@code source[0, count)}, each sign-extended to {@code valueBytes}.
   */
  public byte[] packLongs(long[] source, int count, int valueBytes) {
    values = PackedFormat.reserveLongs(values, count);
    long[] lane = values;
    System.arraycopy(source, 0, lane, 0, count);
    integers.writeByte(valueBytes);
    integers.writeSequence(lane, count);
    if (valueBytes > Long.BYTES) {
      for (int index = 0; index < count; index++) {
        lane[index] = source[index] >> 63;
      }
      integers.writeSequence(lane, count);
    }
    return integers.takeOutput();
  }

  /**
   * As {@link #packStrings}, for rows that are the entries {@code codes} of a dictionary. No entry
   * exceeds {@link PackedFormat#MAX_STRING_BYTES}.
   */
  public byte[] packCodes(char[] codes, int[] entryOffsets, byte[] entryData, int dictionarySize) {
    values = PackedFormat.reserveLongs(values, codes.length);
    if (entryCodes.length < codes.length) {
      entryCodes = new int[values.length];
    }
    int[] entryRows = entryCodes;
    int entryCount = renumberCodes(codes, dictionarySize, entryRows);
    if (entryCount < 0) {
      entryCount = 0;
      for (int row = 0, previous = 1 << Character.SIZE;
          row < codes.length;
          previous = codes[row++]) {
        entryRows[entryCount] = codes[row];
        entryCount += -(codes[row] ^ previous) >>> 31;
        values[row] = entryCount - 1L;
      }
    }
    return writeStrings(entryOffsets, entryData, entryRows, entryCount, codes.length);
  }

  /** As {@link #assignDictionaryCodes}, and stores the old code of each new one. */
  private int renumberCodes(char[] codes, int dictionarySize, int[] oldCodes) {
    int maxEntryCount = codes.length / MIN_ROWS_PER_ENTRY;
    // By old code, the new one plus 1.
    char[] newCodes = new char[dictionarySize];
    int entryCount = 0;
    for (int row = 0; row < codes.length; row++) {
      if (newCodes[codes[row]] == 0) {
        if (entryCount == maxEntryCount) {
          return -1;
        }
        oldCodes[entryCount++] = codes[row];
        newCodes[codes[row]] = (char) entryCount;
      }
      values[row] = newCodes[codes[row]] - 1L;
    }
    return entryCount;
  }

  /**
   * Packs the offsets and the data of strings together. Returns null, without calling {@code
   * dataSupplier}, unless the offsets begin at 0 and no string exceeds {@link
   * PackedFormat#MAX_STRING_BYTES}.
   */
  public byte @Nullable [] packStrings(byte[] plainOffsets, Supplier<byte[]> dataSupplier) {
    int[] offsets = new int[plainOffsets.length / Integer.BYTES];
    ByteBuffer.wrap(plainOffsets).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(offsets);
    int rowCount = offsets.length - 1;
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      maxLength = Math.max(maxLength, offsets[row + 1] - offsets[row]);
    }
    if (offsets[0] != 0 || maxLength > PackedFormat.MAX_STRING_BYTES) {
      return null;
    }
    byte[] data = Arrays.copyOf(dataSupplier.get(), offsets[rowCount] + PackedFormat.PADDING_BYTES);
    values = PackedFormat.reserveLongs(values, rowCount);
    int[] entryRows = new int[rowCount];
    int entryCount = assignDictionaryCodes(offsets, data, entryRows);
    if (entryCount < 0) {
      entryCount = assignRunCodes(offsets, data, entryRows);
    }
    return writeStrings(offsets, data, entryRows, entryCount, rowCount);
  }

  private byte[] writeStrings(
      int[] offsets, byte[] data, int[] entryRows, int entryCount, int rowCount) {
    integers.writeByte(PackedFormat.STRINGS);
    integers.writeLong(entryCount);
    integers.writeSequence(values, rowCount);
    writeEntries(offsets, data, entryRows, entryCount);
    return integers.takeOutput();
  }

  /**
   * Gives equal strings one code in {@link #values}, and stores the first row of each code. Returns
   * the number of codes, or -1 if there are too many.
   */
  private int assignDictionaryCodes(int[] offsets, byte[] data, int[] entryRows) {
    int maxEntryCount = entryRows.length / MIN_ROWS_PER_ENTRY;
    // Each slot holds a code plus one.
    int[] slots = new int[4 * Integer.highestOneBit(maxEntryCount + 1)];
    int hashShift = Long.numberOfLeadingZeros(slots.length - 1L);
    int entryCount = 0;
    for (int row = 0; row < entryRows.length; row++) {
      int slot = (int) (hashString(data, offsets[row], offsets[row + 1]) >>> hashShift);
      for (int probeCount = 1;
          slots[slot] != 0 && !isEqual(offsets, data, row, entryRows[slots[slot] - 1]);
          probeCount++) {
        slot = (slot + 1) & (slots.length - 1);
        if (probeCount == MAX_PROBE_COUNT) {
          slots[slot] = 0;
        }
      }
      if (slots[slot] == 0) {
        if (entryCount == maxEntryCount) {
          return -1;
        }
        entryRows[entryCount++] = row;
        slots[slot] = entryCount;
      }
      values[row] = slots[slot] - 1L;
    }
    return entryCount;
  }

  /** As {@link #assignDictionaryCodes}, but only adjacent strings share a code. */
  private int assignRunCodes(int[] offsets, byte[] data, int[] entryRows) {
    int entryCount = 0;
    for (int row = 0; row < entryRows.length; row++) {
      if (row == 0 || !isEqual(offsets, data, row, row - 1)) {
        entryRows[entryCount++] = row;
      }
      values[row] = entryCount - 1L;
    }
    return entryCount;
  }

  /** Writes the lengths, and then for each byte index that byte of the entries that have one. */
  private void writeEntries(int[] offsets, byte[] data, int[] entryRows, int entryCount) {
    long[] plane = values;
    BytePlanes planes = new BytePlanes(entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      int row = entryRows[entry];
      plane[entry] = (long) offsets[row + 1] - offsets[row];
      planes.addString(offsets[row], offsets[row + 1]);
    }
    integers.writeSequence(plane, entryCount);
    int[] starts = planes.getStarts();
    for (int byteIndex = 0, count; (count = planes.selectPlane(byteIndex)) > 0; byteIndex++) {
      for (int index = 0; index < count; index++) {
        plane[index] = Byte.toUnsignedInt(data[starts[index] + byteIndex]);
      }
      integers.writeBits(plane, count);
    }
  }

  private static long hashString(byte[] data, int from, int to) {
    long hash = (long) to - from;
    for (int offset = from; offset < to; offset += Long.BYTES) {
      hash = (Long.rotateLeft(hash, 32) ^ readPrefix(data, offset, to)) * 0x9E3779B97F4A7C15L;
    }
    return hash;
  }

  private static boolean isEqual(int[] offsets, byte[] data, int row, int otherRow) {
    int end = offsets[row + 1];
    int otherEnd = offsets[otherRow + 1];
    long difference = (long) (end - offsets[row]) - (otherEnd - offsets[otherRow]);
    for (int offset = offsets[row]; difference == 0 && offset < end; offset += Long.BYTES) {
      difference =
          readPrefix(data, offset, end) ^ readPrefix(data, offset - end + otherEnd, otherEnd);
    }
    return difference == 0;
  }

  /** Returns up to 8 bytes from {@code offset}, which is less than {@code end}. */
  private static long readPrefix(byte[] data, int offset, int end) {
    return getWord(data, offset) & (-1L >>> (-Byte.SIZE * Math.min(Long.BYTES, end - offset)));
  }
}
