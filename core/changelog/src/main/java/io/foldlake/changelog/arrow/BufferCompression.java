package io.foldlake.changelog.arrow;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.foldlake.common.FoldlakeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;

/**
 * Arrow IPC buffer compression: a buffer is empty, or its uncompressed length as a little-endian
 * int64 and a frame, or -1 and the plain bytes. Reads zstd and LZ4; {@link BatchCompressor} writes
 * it.
 */
public final class BufferCompression {
  static final long NOT_COMPRESSED = -1;
  private static final int MAX_DECOMPRESSED_BYTES = 1 << 30;
  private static final int MAX_IDLE_CONTEXT_COUNT = 16;
  private static final BlockingQueue<ZstdDecompressCtx> IDLE_DECOMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXT_COUNT);

  private BufferCompression() {}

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
