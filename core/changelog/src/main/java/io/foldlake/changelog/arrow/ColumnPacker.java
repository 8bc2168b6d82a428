package io.foldlake.changelog.arrow;

import io.foldlake.common.packing.BufferPacker;
import io.foldlake.common.packing.PackedFormat;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.arrow.vector.BufferLayout;
import org.apache.arrow.vector.TypeLayout;

/**
 * Packs the buffers of plain columns, except those that zstd shrinks more. See
 * journal/packed-changelog.md. Not thread-safe.
 */
final class ColumnPacker {
  /** A buffer that packing shrinks by this factor is not compared with zstd. */
  private static final int SUFFICIENT_RATIO = 3;

  private static final int SAMPLE_BYTES = 4 << 10;

  private final BufferPacker packer = new BufferPacker();
  private final ToIntFunction<ByteBuffer> sampleCompressor;

  /** {@code sampleCompressor} returns the size of a buffer as a zstd frame. */
  ColumnPacker(ToIntFunction<ByteBuffer> sampleCompressor) {
    this.sampleCompressor = sampleCompressor;
  }

  /**
   * Returns for each buffer of {@code plain} its packed content without the prefix, or null if it
   * is not packed. The packed buffers of one field are smaller in sum than their plain ones.
   */
  byte[][] packColumn(EncodedColumn plain, ArrowField field) {
    byte[][] packed = new byte[plain.bufferLengths().length][];
    packField(plain, field, 0, packed);
    return packed;
  }

  /** Packs the buffers of a field and its descendants, and returns the index after them. */
  private int packField(EncodedColumn plain, ArrowField field, int firstIndex, byte[][] packed) {
    List<BufferLayout> layouts = TypeLayout.getTypeLayout(field.type()).getBufferLayouts();
    // Buffer 0 is the validity, 1 holds values or offsets, and 2 the data of strings.
    int valueBytes = layouts.size() < 2 ? 0 : layouts.get(1).getTypeBitWidth() / Byte.SIZE;
    if (valueBytes > 0) {
      packValues(plain, firstIndex + 1, valueBytes, layouts.size() > 2, packed);
    }
    int nextIndex = firstIndex + layouts.size();
    for (ArrowField child : field.children()) {
      nextIndex = packField(plain, child, nextIndex, packed);
    }
    return nextIndex;
  }

  private void packValues(
      EncodedColumn plain, int index, int valueBytes, boolean hasData, byte[][] packed) {
    ByteBuffer buffer = plain.getBuffer(index);
    if (buffer.remaining() < BatchCompressor.MIN_COMPRESSED_BYTES
        || buffer.remaining() / valueBytes > PackedFormat.MAX_VALUE_COUNT) {
      return;
    }
    byte[] values = copyBytes(buffer);
    if (hasData && plain.bufferLengths()[index + 1] > 0) {
      ByteBuffer data = plain.getBuffer(index + 1);
      byte[] strings = packer.packStrings(values, () -> copyBytes(data));
      // Beside compressed data, packed offsets take about a byte for each string.
      if (strings != null
          && isSmallest(
              strings.length, values.length + data.remaining(), data, values.length / valueBytes)) {
        packed[index] = strings;
        packed[index + 1] = new byte[0];
        return;
      }
    }
    byte[] numbers = packer.packValues(values, valueBytes);
    if (isSmallest(numbers.length, values.length, buffer, 0)) {
      packed[index] = numbers;
    }
  }

  /**
   * Returns whether {@code packedBytes} is less than {@code plainBytes}, and than the estimated
   * frame of {@code compressible} plus {@code extraBytes}.
   */
  private boolean isSmallest(
      int packedBytes, int plainBytes, ByteBuffer compressible, int extraBytes) {
    if (packedBytes <= plainBytes / SUFFICIENT_RATIO) {
      return true;
    }
    if (EncodedColumn.padLength(packedBytes) >= plainBytes) {
      return false;
    }
    int sampleBytes = Math.min(SAMPLE_BYTES, compressible.remaining());
    long frameBytes = sampleCompressor.applyAsInt(compressible.slice(0, sampleBytes));
    return packedBytes <= frameBytes * compressible.remaining() / sampleBytes + extraBytes;
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(0, bytes);
    return bytes;
  }
}
