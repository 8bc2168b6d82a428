package io.foldlake.client;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4FrameInputStream;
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
        addBuffer(
            message.bytes(),
            message.bodyOffset() + (int) layout.offset(),
            (int) layout.length(),
            compression,
            buffers);
      }
      try (ArrowRecordBatch decoded = new ArrowRecordBatch(message.getRowCount(), nodes, buffers)) {
        new VectorLoader(rows).load(decoded);
      }
    } finally {
      buffers.forEach(ArrowBuf::close);
    }
  }

  private void addBuffer(
      byte[] bytes,
      int offset,
      int length,
      @Nullable BodyCompression compression,
      List<ArrowBuf> buffers) {
    long decodedLength = UNCOMPRESSED_MARKER;
    if (compression != null && length > 0) {
      decodedLength = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(offset);
      offset += Long.BYTES;
      length -= Long.BYTES;
    }
    int size = decodedLength == UNCOMPRESSED_MARKER ? length : Math.toIntExact(decodedLength);
    ArrowBuf buffer = allocator.buffer(size);
    buffers.add(buffer);
    buffer.writerIndex(size);
    if (size == 0) {
      return;
    }
    int actualSize = size;
    if (compression == null || decodedLength == UNCOMPRESSED_MARKER) {
      buffer.setBytes(0, bytes, offset, length);
    } else if (compression.codec() == CompressionType.ZSTD) {
      if (zstdContext == null) {
        zstdContext = new ZstdDecompressCtx();
      }
      actualSize =
          zstdContext.decompressByteArrayToDirectByteBuffer(
              buffer.nioBuffer(0, size), 0, size, bytes, offset, length);
    } else {
      try (InputStream input =
          new LZ4FrameInputStream(new ByteArrayInputStream(bytes, offset, length))) {
        byte[] decoded = new byte[size];
        actualSize = input.readNBytes(decoded, 0, size);
        buffer.setBytes(0, decoded);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (actualSize != size) {
      throw new IllegalStateException(
          "Decompressed buffer has size=" + actualSize + ", expected size=" + size);
    }
  }

  @Override
  public void close() {
    if (zstdContext != null) {
      zstdContext.close();
    }
  }
}
