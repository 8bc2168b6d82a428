package io.foldlake.changelog.arrow;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.packing.BufferPacker;
import io.foldlake.common.packing.PackedFormat;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.Columns;
import io.foldlake.format.DictionaryCodes;
import io.foldlake.format.LongColumn;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.arrow.vector.BufferLayout;
import org.apache.arrow.vector.TypeLayout;
import org.jspecify.annotations.Nullable;

/**
 * Packs the buffers of plain columns, except those that zstd shrinks more. See
 * journal/packed-changelog.md. Not thread-safe.
 */
final class ColumnPacker {
  /** A buffer that packing shrinks by this factor is not compared with zstd. */
  private static final int SUFFICIENT_RATIO = 3;

  static final int SAMPLE_BYTES = 4 << 10;

  private final BufferPacker packer = new BufferPacker();
  private final ToIntFunction<ByteBuffer> sampleCompressor;

  /** {@code sampleCompressor} returns the size of a buffer as a zstd frame. */
  ColumnPacker(ToIntFunction<ByteBuffer> sampleCompressor) {
    this.sampleCompressor = sampleCompressor;
  }

  long getScratchBytes() {
    return packer.getScratchBytes();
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

  /**
   * The packed values of a column.
   *
   * @param plainLengths the sizes of its plain buffers after the validity, of which the first gets
   *     {@code content}
   */
  record PackedValues(byte[] content, int... plainLengths) {}

  /** Returns whether {@link #packDirectly} accepts a column. */
  static boolean isDirectlyPackable(ColumnType type, Column column) {
    int rowCount = column.rowCount();
    return rowCount < PackedFormat.MAX_VALUE_COUNT
        && switch (column) {
          case LongColumn _ ->
              type.kind() != ColumnType.Kind.BOOLEAN
                  && rowCount * ColumnEncoder.getValueBytes(type)
                      >= BatchCompressor.MIN_COMPRESSED_BYTES;
          case BytesColumn bytes ->
              bytes.codes() != null
                  && (rowCount + 1) * Integer.BYTES >= BatchCompressor.MIN_COMPRESSED_BYTES
                  && bytes.sumLengths(0, rowCount) > 0;
        };
  }

  /**
   * Packs numbers or dictionary codes as {@link #packColumn} would, without building their plain
   * buffers. Returns null if that does not pay.
   */
  @Nullable PackedValues packDirectly(ColumnType type, Column column) {
    int rowCount = column.rowCount();
    if (column instanceof LongColumn longs) {
      int valueBytes = ColumnEncoder.getValueBytes(type);
      int plainBytes = rowCount * valueBytes;
      byte[] content = packer.packLongs(longs.values(), rowCount, valueBytes);
      return isSmallest(
              content.length,
              plainBytes,
              plainBytes,
              () -> encodeSample(type, column, plainBytes),
              0)
          ? new PackedValues(content, plainBytes)
          : null;
    }
    DictionaryCodes codes = requireNonNull(column.codes());
    BytesColumn entries = codes.dictionary().getEntries();
    byte[] content =
        packer.packCodes(codes.values(), entries.offsets(), entries.data(), entries.rowCount());
    int offsetBytes = (rowCount + 1) * Integer.BYTES;
    int dataBytes = (int) ((BytesColumn) column).sumLengths(0, rowCount);
    return isSmallest(
            content.length,
            offsetBytes + dataBytes,
            dataBytes,
            () -> encodeSample(type, column, dataBytes),
            rowCount + 1)
        ? new PackedValues(content, offsetBytes, dataBytes)
        : null;
  }

  /** Returns at least a sample of the last plain buffer, whose size is {@code bufferBytes}. */
  private static ByteBuffer encodeSample(ColumnType type, Column column, int bufferBytes) {
    int rowCount = column.rowCount();
    for (long sampledCount = Math.ceilDiv((long) SAMPLE_BYTES * rowCount, bufferBytes);
        ;
        sampledCount *= 2) {
      Column rows = Columns.sliceRows(column, 0, (int) Math.min(rowCount, sampledCount));
      EncodedColumn plain =
          ColumnEncoder.encodeColumn(
              type, rows, ByteBuffer.allocate(ColumnEncoder.getEncodedBytes(type, rows)));
      ByteBuffer sample = plain.getBuffer(plain.bufferLengths().length - 1);
      if (sample.remaining() >= Math.min(SAMPLE_BYTES, bufferBytes)) {
        return sample;
      }
    }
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
              strings.length,
              values.length + data.remaining(),
              data.remaining(),
              () -> data,
              values.length / valueBytes)) {
        packed[index] = strings;
        packed[index + 1] = new byte[0];
        return;
      }
    }
    byte[] numbers = packer.packValues(values, valueBytes);
    if (isSmallest(numbers.length, values.length, values.length, () -> buffer, 0)) {
      packed[index] = numbers;
    }
  }

  /**
   * Returns whether {@code packedBytes} is less than {@code plainBytes}, and than the estimated
   * frame of a buffer of {@code compressibleBytes} plus {@code extraBytes}. {@code compressible}
   * returns at least a sample of that buffer.
   */
  private boolean isSmallest(
      int packedBytes,
      int plainBytes,
      int compressibleBytes,
      Supplier<ByteBuffer> compressible,
      int extraBytes) {
    if (packedBytes <= plainBytes / SUFFICIENT_RATIO) {
      return true;
    }
    if (EncodedColumn.padLength(packedBytes) >= plainBytes) {
      return false;
    }
    int sampleBytes = Math.min(SAMPLE_BYTES, compressibleBytes);
    long frameBytes = sampleCompressor.applyAsInt(compressible.get().slice(0, sampleBytes));
    return packedBytes <= frameBytes * compressibleBytes / sampleBytes + extraBytes;
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(0, bytes);
    return bytes;
  }
}
