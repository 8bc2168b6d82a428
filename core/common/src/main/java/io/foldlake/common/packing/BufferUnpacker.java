package io.foldlake.common.packing;

import static io.foldlake.common.packing.PackedFormat.PADDING_BYTES;
import static io.foldlake.common.packing.PackedFormat.getWord;
import static io.foldlake.common.packing.PackedFormat.setWord;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;

/** Restores the buffers that {@link BufferPacker} packs. Not thread-safe. */
public final class BufferUnpacker {
  private final IntegerUnpacker integers = new IntegerUnpacker();
  private long[] values = new long[0];
  private long[] plane = new long[0];

  /** Values pass through an array, since one bulk copy costs less than a put for each. */
  private byte[] staged = new byte[0];

  /**
   * Unpacks {@code length} bytes at {@code offset} into {@code target}, whose capacity is the plain
   * size. If they are strings, {@code target} receives the offsets, and the buffer of {@code
   * dataSupplier} the data.
   */
  public void unpackBuffer(
      byte[] bytes, int offset, int length, ByteBuffer target, Supplier<ByteBuffer> dataSupplier) {
    integers.setInput(bytes, offset, length);
    int valueBytes = integers.readByte();
    if (valueBytes == PackedFormat.STRINGS) {
      unpackStrings(target.order(ByteOrder.LITTLE_ENDIAN), dataSupplier.get());
    } else {
      unpackValues(valueBytes, target);
    }
    if (integers.getPosition() != length) {
      throw new IllegalArgumentException(
          "Packed buffer has length=" + length + ", expected length=" + integers.getPosition());
    }
  }

  private void unpackValues(int valueBytes, ByteBuffer target) {
    int count = target.capacity() / valueBytes;
    values = PackedFormat.reserveLongs(values, count);
    long[] lane = values;
    if (valueBytes == Long.BYTES) {
      integers.readSequence(lane, count);
      target.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(lane, 0, count);
      return;
    }
    byte[] output = reserveStagedBytes(target.capacity());
    for (int laneOffset = 0; laneOffset < valueBytes; laneOffset += Long.BYTES) {
      integers.readSequence(lane, count);
      // The next value overwrites the excess bytes of a narrow one.
      for (int index = 0; index < count; index++) {
        setWord(output, index * valueBytes + laneOffset, lane[index]);
      }
    }
    target.put(0, output, 0, target.capacity());
  }

  private void unpackStrings(ByteBuffer offsetsTarget, ByteBuffer dataTarget) {
    int rowCount = offsetsTarget.capacity() / Integer.BYTES - 1;
    int[] entryOffsets = new int[Math.toIntExact(integers.readLong()) + 1];
    values = PackedFormat.reserveLongs(values, rowCount);
    long[] codes = values;
    integers.readSequence(codes, rowCount);
    byte[] entries = readEntries(entryOffsets);
    byte[] output = reserveStagedBytes(dataTarget.capacity());
    int end = 0;
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      int start = entryOffsets[(int) codes[row]];
      int length = entryOffsets[(int) codes[row] + 1] - start;
      // Copying two words unconditionally avoids a mispredicted branch for short strings.
      setWord(output, end, getWord(entries, start));
      setWord(output, end + Long.BYTES, getWord(entries, start + Long.BYTES));
      for (int copied = 2 * Long.BYTES; copied < length; copied += Long.BYTES) {
        setWord(output, end + copied, getWord(entries, start + copied));
      }
      end += length;
      offsets[row + 1] = end;
    }
    offsetsTarget.asIntBuffer().put(offsets);
    dataTarget.put(0, output, 0, end);
  }

  /** Returns the concatenated entries, and fills {@code entryOffsets}. */
  private byte[] readEntries(int[] entryOffsets) {
    int entryCount = entryOffsets.length - 1;
    plane = PackedFormat.reserveLongs(plane, entryCount);
    long[] numbers = plane;
    integers.readSequence(numbers, entryCount);
    BytePlanes planes = new BytePlanes(entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      entryOffsets[entry + 1] = entryOffsets[entry] + (int) numbers[entry];
      planes.addString(entryOffsets[entry], entryOffsets[entry + 1]);
    }
    byte[] entries = new byte[entryOffsets[entryCount] + PADDING_BYTES];
    int[] starts = planes.getStarts();
    for (int byteIndex = 0, count; (count = planes.selectPlane(byteIndex)) > 0; byteIndex++) {
      integers.readSequence(numbers, count);
      for (int index = 0; index < count; index++) {
        entries[starts[index] + byteIndex] = (byte) numbers[index];
      }
    }
    return entries;
  }

  private byte[] reserveStagedBytes(int sizeBytes) {
    if (staged.length < sizeBytes + PADDING_BYTES) {
      staged = new byte[sizeBytes + sizeBytes / 4 + PADDING_BYTES];
    }
    return staged;
  }
}
