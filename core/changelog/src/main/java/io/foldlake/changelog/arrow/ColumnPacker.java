package io.foldlake.changelog.arrow;

import io.foldlake.common.packing.BufferPacker;
import io.foldlake.common.packing.PackedFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.vector.BufferLayout;
import org.apache.arrow.vector.TypeLayout;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the buffers of compressed columns by packed ones, where those are smaller. Not
 * thread-safe.
 */
public final class ColumnPacker {
  /** The time to choose an encoding exceeds that of sending a smaller buffer. */
  public static final int MIN_STORED_BYTES = 512;

  private final BufferPacker packer = new BufferPacker();

  /**
   * Returns {@code stored}, a compressed column of {@code field}, packed; or null if no smaller.
   */
  public @Nullable EncodedColumn packColumn(EncodedColumn stored, ArrowField field) {
    ByteBuffer[] buffers = new ByteBuffer[stored.bufferLengths().length];
    Arrays.setAll(buffers, stored::getBuffer);
    packBuffers(field, buffers, 0);
    int[] lengths = Arrays.stream(buffers).mapToInt(ByteBuffer::remaining).toArray();
    int sizeBytes = Arrays.stream(lengths).map(EncodedColumn::padLength).sum();
    // A column that is mostly unchanged is not worth a second copy in memory.
    if (sizeBytes > stored.bytes().remaining() - stored.bytes().remaining() / 16) {
      return null;
    }
    ByteBuffer output = ByteBuffer.allocate(sizeBytes);
    for (ByteBuffer buffer : buffers) {
      int start = output.position();
      EncodedColumn.finishBuffer(output.put(buffer), start);
    }
    return new EncodedColumn(stored.nullCount(), output.flip(), lengths, stored.childNodes());
  }

  /** Packs the buffers of a field and its descendants, and returns the index after them. */
  private int packBuffers(ArrowField field, ByteBuffer[] buffers, int firstIndex) {
    List<BufferLayout> layouts = TypeLayout.getTypeLayout(field.type()).getBufferLayouts();
    // Buffer 0 is the validity, 1 holds values or offsets, and 2 the data of strings.
    int valueBytes = layouts.size() < 2 ? 0 : layouts.get(1).getTypeBitWidth() / Byte.SIZE;
    if (valueBytes > 0) {
      packValues(buffers, firstIndex + 1, valueBytes, layouts.size() > 2);
    }
    int nextIndex = firstIndex + layouts.size();
    for (ArrowField child : field.children()) {
      nextIndex = packBuffers(child, buffers, nextIndex);
    }
    return nextIndex;
  }

  private void packValues(ByteBuffer[] buffers, int index, int valueBytes, boolean hasData) {
    int valuesBytes = buffers[index].remaining();
    int dataBytes = hasData ? buffers[index + 1].remaining() : 0;
    if (valuesBytes + dataBytes < MIN_STORED_BYTES) {
      return;
    }
    byte[] plain = decompressBuffer(buffers[index]);
    if (plain.length / valueBytes > PackedFormat.MAX_VALUE_COUNT) {
      return;
    }
    byte[] strings =
        hasData ? packer.packStrings(plain, () -> decompressBuffer(buffers[index + 1])) : null;
    // Below half of the stored data, the alternative of packing only the offsets is not tried.
    if (strings == null || 2 * strings.length > dataBytes) {
      ByteBuffer values = addPrefix(plain.length, packer.packValues(plain, valueBytes));
      buffers[index] = values.remaining() < valuesBytes ? values : buffers[index];
    }
    if (strings != null
        && 2 * Long.BYTES + strings.length < buffers[index].remaining() + dataBytes) {
      int plainDataBytes =
          ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN).getInt(plain.length - valueBytes);
      buffers[index] = addPrefix(plain.length, strings);
      buffers[index + 1] = addPrefix(plainDataBytes, new byte[0]);
    }
  }

  private static byte[] decompressBuffer(ByteBuffer buffer) {
    return BufferCompression.decompressBuffer(
            CompressionType.ZSTD, ByteRange.wrapBuffer(buffer), _ -> {})
        .copyToArray();
  }

  private static ByteBuffer addPrefix(int plainBytes, byte[] packed) {
    return ByteBuffer.allocate(Long.BYTES + packed.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(PackedFormat.convertPrefix(plainBytes))
        .put(packed)
        .flip();
  }
}
