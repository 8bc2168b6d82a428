package io.foldlake.changelog.arrow;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.foldlake.common.FoldlakeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;

/**
 * Arrow IPC buffer compression: a buffer is empty, or its uncompressed length as a little-endian
 * int64 and a frame, or -1 and the plain bytes. Writes zstd; reads zstd and LZ4.
 */
public final class BufferCompression {
  private static final long NOT_COMPRESSED = -1;
  private static final int MIN_COMPRESSED_BYTES = 256;
  private static final int ZSTD_LEVEL = 1;

  // Short values repeat in neighboring rows, and distant matches cost more than they save; see
  // journal/changelog-compression.md. Other columns keep the level's defaults, selected by 0.
  private static final int MAX_SHORT_VALUE_BYTES = 32;
  private static final int SHORT_VALUE_MIN_MATCH = 7;
  private static final int SHORT_VALUE_HASH_LOG = 10;

  private static final int MAX_DECOMPRESSED_BYTES = 1 << 30;
  private static final int MAX_IDLE_CONTEXT_COUNT = 16;
  private static final BlockingQueue<ZstdCompressCtx> IDLE_COMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT);
  private static final BlockingQueue<ZstdDecompressCtx> IDLE_DECOMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT);

  private BufferCompression() {}

  /** Returns the capacity that {@link #compressColumn} needs for a column of {@code sizeBytes}. */
  public static int getMaxCompressedBytes(int sizeBytes) {
    return Math.toIntExact(Zstd.compressBound(sizeBytes) + 512);
  }

  /**
   * Compresses the buffers of a heap column into {@code scratch} and returns an exact copy. A
   * buffer that is small or does not shrink stays plain.
   */
  public static EncodedColumn compressColumn(EncodedColumn column, int rowCount, byte[] scratch) {
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(IDLE_COMPRESSORS.poll(), ZstdCompressCtx::new);
    boolean hasShortValues = column.bytes().remaining() / MAX_SHORT_VALUE_BYTES <= rowCount;
    context
        .setLevel(ZSTD_LEVEL)
        .setMinMatch(hasShortValues ? SHORT_VALUE_MIN_MATCH : 0)
        .setHashLog(hasShortValues ? SHORT_VALUE_HASH_LOG : 0);
    ByteBuffer output = ByteBuffer.wrap(scratch).order(ByteOrder.LITTLE_ENDIAN);
    int[] lengths = new int[column.bufferLengths().length];
    for (int index = 0; index < lengths.length; index++) {
      ByteBuffer input = column.getBuffer(index);
      int length = input.remaining();
      if (length == 0) {
        continue;
      }
      int start = output.position();
      int frameLength =
          length < MIN_COMPRESSED_BYTES
              ? length
              : context.compressByteArray(
                  scratch,
                  start + Long.BYTES,
                  scratch.length - start - Long.BYTES,
                  input.array(),
                  input.arrayOffset(),
                  length);
      if (frameLength < length) {
        output.putLong(length).position(start + Long.BYTES + frameLength);
      } else {
        output.putLong(NOT_COMPRESSED).put(input);
      }
      lengths[index] = EncodedColumn.finishBuffer(output, start);
    }
    if (!IDLE_COMPRESSORS.offer(context)) {
      context.close();
    }
    return new EncodedColumn(
        column.nullCount(), ByteBuffer.wrap(Arrays.copyOf(scratch, output.position())), lengths);
  }

  /** Returns the plain bytes of a buffer, after passing their size to {@code reserveBytes}. */
  static ByteRange decompressBuffer(byte codec, ByteRange buffer, LongConsumer reserveBytes) {
    if (buffer.getLength() == 0) {
      return buffer;
    }
    long length =
        ByteBuffer.wrap(buffer.readBytes(0, Long.BYTES)).order(ByteOrder.LITTLE_ENDIAN).getLong();
    ByteRange frame = buffer.sliceRange(Long.BYTES, buffer.getLength() - Long.BYTES);
    if (length == NOT_COMPRESSED) {
      return frame;
    }
    if (length == 0) {
      return ByteRange.EMPTY;
    }
    if (length < 0 || length > MAX_DECOMPRESSED_BYTES) {
      throw FoldlakeException.limitExceeded(
          "a compressed buffer has uncompressed_bytes=%d; limit=%d",
          length, MAX_DECOMPRESSED_BYTES);
    }
    reserveBytes.accept(length);
    byte[] plain = new byte[(int) length];
    try {
      int actualLength =
          switch (codec) {
            case CompressionType.ZSTD -> decompressZstd(frame.copyToArray(), plain);
            case CompressionType.LZ4_FRAME -> decompressLz4(frame.copyToArray(), plain);
            default ->
                throw FoldlakeException.invalidArgument("unknown compression codec=%d", codec);
          };
      if (actualLength != length) {
        throw FoldlakeException.invalidArgument(
            "malformed compressed buffer: length=%d, expected=%d", actualLength, length);
      }
    } catch (IOException | ZstdException | IllegalArgumentException | IllegalStateException e) {
      throw FoldlakeException.invalidArgument("malformed compressed buffer: %s", e);
    }
    return ByteRange.wrapBuffer(ByteBuffer.wrap(plain));
  }

  private static int decompressZstd(byte[] frame, byte[] plain) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      return context.decompress(plain, frame);
    } finally {
      if (!IDLE_DECOMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }

  private static int decompressLz4(byte[] frame, byte[] plain) throws IOException {
    try (InputStream input = new FramedLZ4CompressorInputStream(new ByteArrayInputStream(frame))) {
      return input.readNBytes(plain, 0, plain.length);
    }
  }
}
