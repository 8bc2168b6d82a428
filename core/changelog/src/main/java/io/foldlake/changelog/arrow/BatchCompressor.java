package io.foldlake.changelog.arrow;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.foldlake.changelog.zstd.NumberCompressor;
import io.foldlake.format.BytesColumn;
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

/**
 * Encodes batches with Arrow's buffer compression, as zstd frames. A buffer that is small or does
 * not shrink stays plain. Instances hold scratch memory and are pooled.
 */
public final class BatchCompressor {
  private static final int MIN_COMPRESSED_BYTES = 256;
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

  private final ZstdCompressCtx generalCompressor = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
  private final NumberCompressor numberCompressor = new NumberCompressor();
  private byte[] plain = new byte[0];
  private byte[] compressed = new byte[0];

  private BatchCompressor() {}

  /** Returns {@code rows} with each buffer compressed. */
  public static EncodedBatch compressBatch(List<ColumnDefinition> definitions, RowBatch rows) {
    BatchCompressor compressor =
        Objects.requireNonNullElseGet(IDLE_COMPRESSORS.pollFirst(), BatchCompressor::new);
    List<EncodedColumn> columns = new ArrayList<>(definitions.size());
    for (int index = 0; index < definitions.size(); index++) {
      columns.add(
          compressor.compressColumn(definitions.get(index).type(), rows.columns().get(index)));
    }
    if (compressor.plain.length > MAX_RETAINED_COLUMN_BYTES
        || !IDLE_COMPRESSORS.offerFirst(compressor)) {
      compressor.generalCompressor.close();
    }
    return new EncodedBatch(rows.rowCount(), columns, true);
  }

  private EncodedColumn compressColumn(ColumnType type, Column column) {
    // The result overwrites the plain buffers, which start behind the room for all prefixes.
    int prefixBytes = 3 * Long.BYTES * type.countNodes();
    int capacity = prefixBytes + ColumnEncoder.getEncodedBytes(type, column);
    if (plain.length < capacity) {
      plain = new byte[capacity];
      compressed = new byte[(int) Math.min(computeFrameBound(capacity), MAX_FRAME_BYTES)];
    }
    EncodedColumn encoded =
        ColumnEncoder.encodeColumn(type, column, ByteBuffer.wrap(plain).position(prefixBytes));
    ByteBuffer output = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
    int[] lengths = new int[encoded.bufferLengths().length];
    for (int index = 0; index < lengths.length; index++) {
      ByteBuffer input = encoded.getBuffer(index);
      int length = input.remaining();
      if (length == 0) {
        continue;
      }
      int start = output.position();
      int frameBytes =
          length < MIN_COMPRESSED_BYTES
              ? length
              : compressBuffer(type, column, index, input.arrayOffset(), length);
      if (frameBytes < length) {
        output.putLong(length).put(compressed, 0, frameBytes);
      } else {
        output.putLong(BufferCompression.NOT_COMPRESSED).put(plain, input.arrayOffset(), length);
      }
      lengths[index] = EncodedColumn.finishBuffer(output, start);
    }
    ByteBuffer bytes;
    if (output.position() > Math.max(MAX_FRAME_BYTES, plain.length / 4)) {
      bytes = output.slice(0, output.position());
      plain = new byte[0];
      compressed = new byte[0];
    } else {
      bytes = ByteBuffer.wrap(Arrays.copyOf(plain, output.position()));
    }
    return new EncodedColumn(encoded.nullCount(), bytes, lengths, encoded.childNodes());
  }

  private static long computeFrameBound(int length) {
    return Zstd.compressBound(length) + NumberCompressor.MAX_OVERHEAD_BYTES;
  }

  /**
   * Buffer 0 is the validity, 1 holds numbers or offsets, and 2 strings. Returns the size of the
   * frame in {@link #compressed}, or at least {@code length} if the buffer stays plain.
   */
  private int compressBuffer(
      ColumnType type, Column column, int bufferIndex, int from, int length) {
    int rowCount = column.rowCount();
    int valueBytes = length / rowCount;
    int frameBytes = NumberCompressor.UNSUITABLE;
    if (bufferIndex == 1
        && valueBytes >= Integer.BYTES
        && computeFrameBound(length) <= compressed.length) {
      if (column instanceof LongColumn longs) {
        frameBytes =
            numberCompressor.compressValues(longs.values(), rowCount, valueBytes, compressed, 0);
      } else if (!type.hasFixedLength() && !type.isNested()) {
        frameBytes =
            numberCompressor.compressOffsets(
                ((BytesColumn) column).offsets(), rowCount + 1, compressed, 0);
      }
    }
    if (frameBytes != NumberCompressor.UNSUITABLE) {
      return frameBytes == NumberCompressor.INCOMPRESSIBLE ? length : frameBytes;
    }
    boolean hasShortValues = valueBytes <= MAX_SHORT_VALUE_BYTES;
    try {
      return generalCompressor
          .setMinMatch(hasShortValues ? SHORT_VALUE_MIN_MATCH : 0)
          .setHashLog(hasShortValues ? SHORT_VALUE_HASH_LOG : 0)
          .compressByteArray(compressed, 0, compressed.length, plain, from, length);
    } catch (ZstdException e) {
      if (e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
        throw e;
      }
      // A context refuses new parameters in an unfinished frame.
      generalCompressor.reset();
      generalCompressor.setLevel(ZSTD_LEVEL);
      return length;
    }
  }
}
