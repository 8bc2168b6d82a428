package io.foldlake.changelog.arrow;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.foldlake.common.packing.PackedFormat;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;

/**
 * Encodes batches with Arrow's buffer compression, as zstd frames or packed buffers. A buffer that
 * is small or does not shrink stays plain. Instances hold scratch memory and are pooled.
 */
public final class BatchCompressor {
  static final int MIN_COMPRESSED_BYTES = 256;
  private static final int ZSTD_LEVEL = 1;

  // Short values repeat in neighboring rows, and distant matches cost more than they save; see
  // journal/changelog-compression.md. Other columns keep the level's defaults, selected by 0.
  private static final int MAX_SHORT_VALUE_BYTES = 32;
  private static final int SHORT_VALUE_MIN_MATCH = 7;
  private static final int SHORT_VALUE_HASH_LOG = 10;

  private static final int MAX_RETAINED_COLUMN_BYTES = 1 << 20;

  /** A buffer whose frame would be larger stays plain, so that it is not in memory twice. */
  private static final int MAX_FRAME_BYTES = 8 << 20;

  private static final BlockingDeque<BatchCompressor> IDLE_COMPRESSORS =
      new LinkedBlockingDeque<>(8);

  private final ZstdCompressCtx zstdContext = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
  private ColumnPacker columnPacker = createPacker();
  private byte[] plain = new byte[0];
  private byte[] compressed = new byte[0];

  private BatchCompressor() {}

  /** Returns {@code rows} in {@code encoding}, which is not {@link BufferEncoding#PLAIN}. */
  public static EncodedBatch compressBatch(
      List<ColumnDefinition> definitions, RowBatch rows, BufferEncoding encoding) {
    BatchCompressor compressor = acquireCompressor();
    ColumnPacker packer = encoding == BufferEncoding.PACKED ? compressor.columnPacker : null;
    List<EncodedColumn> columns = new ArrayList<>(definitions.size());
    for (int index = 0; index < definitions.size(); index++) {
      columns.add(
          compressor.compressColumn(
              definitions.get(index).type(), rows.columns().get(index), packer));
    }
    if (compressor.columnPacker.getScratchBytes() > 2 * MAX_RETAINED_COLUMN_BYTES) {
      compressor.columnPacker = compressor.createPacker();
    }
    compressor.releaseCompressor();
    return new EncodedBatch(rows.rowCount(), columns, true);
  }

  private ColumnPacker createPacker() {
    return new ColumnPacker(sample -> compressBuffer(sample, true));
  }

  /** Converts a compressed batch to {@link BufferEncoding#ZSTD}, and keeps its zstd frames. */
  public static EncodedBatch replacePackedBuffers(EncodedBatch batch) {
    BatchCompressor compressor = acquireCompressor();
    List<EncodedColumn> columns = new ArrayList<>(batch.columns().size());
    for (EncodedColumn column : batch.columns()) {
      columns.add(compressor.transcodeColumn(column, batch.rowCount()));
    }
    compressor.releaseCompressor();
    return new EncodedBatch(batch.rowCount(), columns, true);
  }

  private static BatchCompressor acquireCompressor() {
    return Objects.requireNonNullElseGet(IDLE_COMPRESSORS.pollFirst(), BatchCompressor::new);
  }

  private void releaseCompressor() {
    if (plain.length > MAX_RETAINED_COLUMN_BYTES || !IDLE_COMPRESSORS.offerFirst(this)) {
      zstdContext.close();
    }
  }

  private void reserveScratch(int capacity) {
    if (plain.length < capacity) {
      plain = new byte[capacity];
      compressed = new byte[(int) Math.min(Zstd.compressBound(capacity), MAX_FRAME_BYTES)];
    }
  }

  private EncodedColumn compressColumn(
      ColumnType type, Column column, @Nullable ColumnPacker packer) {
    if (packer != null && ColumnPacker.isDirectlyPackable(type, column)) {
      reserveScratch(ColumnPacker.SAMPLE_BYTES);
      ColumnPacker.PackedValues values = packer.packDirectly(type, column);
      if (values != null) {
        return writePackedColumn(column, values);
      }
      if (column instanceof LongColumn) {
        return compressColumn(type, column, null);
      }
    }
    // The result overwrites the plain buffers, which start behind the room for all prefixes.
    int prefixBytes = 3 * Long.BYTES * type.countNodes();
    reserveScratch(prefixBytes + ColumnEncoder.getEncodedBytes(type, column));
    EncodedColumn encoded =
        ColumnEncoder.encodeColumn(type, column, ByteBuffer.wrap(plain).position(prefixBytes));
    ByteBuffer output = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
    int[] lengths = new int[encoded.bufferLengths().length];
    byte[][] packed =
        packer == null
            ? new byte[lengths.length][]
            : packer.packColumn(encoded, ArrowTypes.toArrowField("", type, true));
    for (int index = 0; index < lengths.length; index++) {
      ByteBuffer input = encoded.getBuffer(index);
      int start = output.position();
      if (packed[index] == null) {
        writeBuffer(input, column.rowCount(), output);
      } else {
        output.putLong(PackedFormat.convertPrefix(input.remaining())).put(packed[index]);
      }
      lengths[index] = EncodedColumn.finishBuffer(output, start);
    }
    return new EncodedColumn(
        encoded.nullCount(), takeOutput(output), lengths, encoded.childNodes());
  }

  private EncodedColumn writePackedColumn(Column column, ColumnPacker.PackedValues values) {
    int rowCount = column.rowCount();
    ByteBuffer validity =
        ByteBuffer.allocate(
                column.validity() == null ? 0 : Long.BYTES * Math.ceilDiv(rowCount, Long.SIZE))
            .order(ByteOrder.LITTLE_ENDIAN);
    int nullCount = ColumnEncoder.writeValidity(column.validity(), rowCount, validity);
    // Each of the three buffers has a prefix and padding.
    reserveScratch(6 * Long.BYTES + validity.capacity() + values.content().length);
    ByteBuffer output = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
    int[] lengths = new int[1 + values.plainLengths().length];
    writeBuffer(validity.flip(), rowCount, output);
    lengths[0] = EncodedColumn.finishBuffer(output, 0);
    for (int index = 1; index < lengths.length; index++) {
      int start = output.position();
      output.putLong(PackedFormat.convertPrefix(values.plainLengths()[index - 1]));
      if (index == 1) {
        output.put(values.content());
      }
      lengths[index] = EncodedColumn.finishBuffer(output, start);
    }
    return new EncodedColumn(nullCount, takeOutput(output), lengths);
  }

  private EncodedColumn transcodeColumn(EncodedColumn stored, int rowCount) {
    byte[][] unpacked = ColumnUnpacker.unpackBuffers(stored);
    int[] lengths = stored.bufferLengths().clone();
    int capacity = 0;
    for (int index = 0; index < lengths.length; index++) {
      capacity +=
          EncodedColumn.padLength(
              unpacked[index] == null ? lengths[index] : Long.BYTES + unpacked[index].length);
    }
    reserveScratch(capacity);
    ByteBuffer output = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < lengths.length; index++) {
      int start = output.position();
      if (unpacked[index] == null) {
        output.put(stored.getBuffer(index));
      } else {
        writeBuffer(ByteBuffer.wrap(unpacked[index]), rowCount, output);
      }
      lengths[index] = EncodedColumn.finishBuffer(output, start);
    }
    return new EncodedColumn(stored.nullCount(), takeOutput(output), lengths, stored.childNodes());
  }

  /** Writes {@code input} as a zstd frame or plain, or nothing if it is empty. */
  private void writeBuffer(ByteBuffer input, int rowCount, ByteBuffer output) {
    int length = input.remaining();
    int frameBytes =
        length < MIN_COMPRESSED_BYTES
            ? length
            : compressBuffer(input, length / rowCount <= MAX_SHORT_VALUE_BYTES);
    if (frameBytes < length) {
      output.putLong(length).put(compressed, 0, frameBytes);
    } else if (length > 0) {
      output.putLong(BufferCompression.NOT_COMPRESSED).put(input);
    }
  }

  /** Returns the content of {@code output}, a view of {@link #plain}, for use after this call. */
  private ByteBuffer takeOutput(ByteBuffer output) {
    ByteBuffer bytes;
    if (output.position() > Math.max(MAX_FRAME_BYTES, plain.length / 4)) {
      bytes = output.slice(0, output.position());
      plain = new byte[0];
      compressed = new byte[0];
    } else {
      bytes = ByteBuffer.wrap(Arrays.copyOf(plain, output.position()));
    }
    return bytes;
  }

  /**
   * Compresses the heap buffer {@code input} into {@link #compressed}. Returns the size of the
   * frame, or that of {@code input} if the frame does not fit.
   */
  private int compressBuffer(ByteBuffer input, boolean hasShortValues) {
    int length = input.remaining();
    try {
      return zstdContext
          .setMinMatch(hasShortValues ? SHORT_VALUE_MIN_MATCH : 0)
          .setHashLog(hasShortValues ? SHORT_VALUE_HASH_LOG : 0)
          .compressByteArray(
              compressed, 0, compressed.length, input.array(), input.arrayOffset(), length);
    } catch (ZstdException e) {
      if (e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
        throw e;
      }
      // A context refuses new parameters in an unfinished frame.
      zstdContext.reset();
      zstdContext.setLevel(ZSTD_LEVEL);
      return length;
    }
  }
}
