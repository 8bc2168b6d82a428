package io.foldlake.client;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.compression.Lz4CompressionCodec;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses record batches from a received message straight into Arrow buffers. Not thread-safe.
 */
final class BatchDecoder implements AutoCloseable {
  private static final long UNCOMPRESSED_MARKER = -1;

  private final BufferAllocator allocator;
  private @Nullable ZstdDecompressCtx zstdContext;

  BatchDecoder(BufferAllocator allocator) {
    this.allocator = allocator;
  }

  /** Replaces the content of {@code rows} with the rows of the message, if it has any. */
  void loadBatch(FlightMessage message, VectorSchemaRoot rows) {
    rows.clear();
    RecordBatch batch = message.getRecordBatch();
    if (batch == null) {
      return;
    }
    List<ArrowFieldNode> nodes = new ArrayList<>();
    for (int index = 0; index < batch.nodesLength(); index++) {
      FieldNode node = batch.nodes(index);
      nodes.add(new ArrowFieldNode(node.length(), node.nullCount()));
    }
    List<ArrowBuf> buffers = new ArrayList<>();
    try {
      BodyCompression compression = batch.compression();
      for (int index = 0; index < batch.buffersLength(); index++) {
        Buffer layout = batch.buffers(index);
        buffers.add(
            decodeBuffer(
                message.bytes(),
                message.bodyOffset() + (int) layout.offset(),
                (int) layout.length(),
                compression));
      }
      try (ArrowRecordBatch decoded = new ArrowRecordBatch(message.getRowCount(), nodes, buffers)) {
        new VectorLoader(rows).load(decoded);
      }
    } finally {
      buffers.forEach(ArrowBuf::close);
    }
  }

  private ArrowBuf decodeBuffer(
      byte[] bytes, int offset, int length, @Nullable BodyCompression compression) {
    if (compression == null || length == 0) {
      return copyBytes(bytes, offset, length);
    }
    if (compression.codec() != CompressionType.ZSTD) {
      return new Lz4CompressionCodec().decompress(allocator, copyBytes(bytes, offset, length));
    }
    int size =
        Math.toIntExact(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(offset));
    if (size == UNCOMPRESSED_MARKER || size == 0) {
      return copyBytes(bytes, offset + Long.BYTES, size == 0 ? 0 : length - Long.BYTES);
    }
    // Arrow's zstd codec creates a context for every buffer, which dominates for small batches.
    if (zstdContext == null) {
      zstdContext = new ZstdDecompressCtx();
    }
    ArrowBuf buffer = allocator.buffer(size);
    try {
      int actualSize =
          zstdContext.decompressByteArrayToDirectByteBuffer(
              buffer.nioBuffer(0, size), 0, size, bytes, offset + Long.BYTES, length - Long.BYTES);
      if (actualSize != size) {
        throw new IllegalStateException(
            "Decompressed buffer has size=" + actualSize + ", expected size=" + size);
      }
      return buffer.writerIndex(size);
    } catch (RuntimeException e) {
      buffer.close();
      throw e;
    }
  }

  private ArrowBuf copyBytes(byte[] bytes, int offset, int length) {
    ArrowBuf buffer = allocator.buffer(length);
    buffer.writeBytes(bytes, offset, length);
    return buffer;
  }

  @Override
  public void close() {
    if (zstdContext != null) {
      zstdContext.close();
    }
  }
}
