package io.foldlake.client;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.compression.Lz4CompressionCodec;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TypeLayout;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses record batches from a received message straight into Arrow buffers. The buffers of a
 * batch share one allocation, since allocating each costs more than decoding a small batch. Not
 * thread-safe.
 */
final class BatchDecoder implements AutoCloseable {
  private static final long UNCOMPRESSED_MARKER = -1;

  private final BufferAllocator allocator;
  private @Nullable ZstdDecompressCtx zstdContext;

  /** A buffer in a message; {@code size} is its length after decompression. */
  private record Source(int offset, int length, int size, boolean isCompressed) {}

  BatchDecoder(BufferAllocator allocator) {
    this.allocator = allocator;
  }

  /** Replaces the content of {@code rows} with the rows of the message, if it has any. */
  void loadBatch(FlightMessage message, VectorSchemaRoot rows) {
    if (rows.getRowCount() > 0) {
      rows.clear();
    }
    RecordBatch batch = message.getRecordBatch();
    int rowCount = message.getRowCount();
    if (batch == null || rowCount == 0) {
      return;
    }
    BodyCompression compression = batch.compression();
    boolean isLz4 = compression != null && compression.codec() != CompressionType.ZSTD;
    int bitmapBytes = (rowCount + 7) / 8;
    List<Source> sources = new ArrayList<>(batch.buffersLength());
    long totalBytes = (long) padLength(bitmapBytes) * batch.nodesLength();
    for (int index = 0; index < batch.buffersLength(); index++) {
      Source source = locateBuffer(message, batch.buffers(index), compression != null);
      sources.add(source);
      totalBytes += padLength(source.size());
    }
    try (ArrowBuf memory = allocator.buffer(totalBytes)) {
      ByteBuffer view = memory.nioBuffer(0, Math.toIntExact(totalBytes));
      Iterator<Source> remaining = sources.iterator();
      int offset = 0;
      for (int column = 0; column < batch.nodesLength(); column++) {
        FieldVector vector = rows.getVector(column);
        FieldNode node = batch.nodes(column);
        List<ArrowBuf> buffers = new ArrayList<>(3);
        int bufferCount = TypeLayout.getTypeBufferCount(vector.getField().getType());
        for (int index = 0; index < bufferCount; index++) {
          Source source = remaining.next();
          int size = source.size();
          if (index == 0 && size == 0) {
            // Arrow would allocate the bitmap that a column without nulls omits.
            size = bitmapBytes;
            for (int word = 0; word < size; word += Long.BYTES) {
              view.putLong(offset + word, -1L);
            }
          } else if (!source.isCompressed()) {
            memory.setBytes(offset, message.bytes(), source.offset(), size);
          } else if (isLz4) {
            decompressLz4(message.bytes(), source, memory, offset);
          } else {
            decompressZstd(message.bytes(), source, view, offset);
          }
          buffers.add(memory.slice(offset, size));
          offset += padLength(size);
        }
        vector.loadFieldBuffers(new ArrowFieldNode(node.length(), node.nullCount()), buffers);
      }
    }
    rows.setRowCount(rowCount);
  }

  private static int padLength(int length) {
    return (length + 15) & ~15;
  }

  private static Source locateBuffer(FlightMessage message, Buffer layout, boolean hasSizePrefix) {
    int offset = message.bodyOffset() + (int) layout.offset();
    int length = (int) layout.length();
    if (!hasSizePrefix || length == 0) {
      return new Source(offset, length, length, false);
    }
    long size = ByteBuffer.wrap(message.bytes()).order(ByteOrder.LITTLE_ENDIAN).getLong(offset);
    length -= Long.BYTES;
    return new Source(
        offset + Long.BYTES,
        length,
        size == UNCOMPRESSED_MARKER ? length : Math.toIntExact(size),
        size > 0);
  }

  private void decompressZstd(byte[] bytes, Source source, ByteBuffer target, int targetOffset) {
    // Arrow's zstd codec creates a context for every buffer, which dominates for small batches.
    if (zstdContext == null) {
      zstdContext = new ZstdDecompressCtx();
    }
    int actualSize =
        zstdContext.decompressByteArrayToDirectByteBuffer(
            target, targetOffset, source.size(), bytes, source.offset(), source.length());
    if (actualSize != source.size()) {
      throw new IllegalStateException(
          "Decompressed buffer has size=" + actualSize + ", expected size=" + source.size());
    }
  }

  private void decompressLz4(byte[] bytes, Source source, ArrowBuf target, int targetOffset) {
    ArrowBuf compressed = allocator.buffer((long) Long.BYTES + source.length());
    compressed.writeBytes(bytes, source.offset() - Long.BYTES, Long.BYTES + source.length());
    try (ArrowBuf plain = new Lz4CompressionCodec().decompress(allocator, compressed)) {
      target.setBytes(targetOffset, plain, 0, source.size());
    }
  }

  @Override
  public void close() {
    if (zstdContext != null) {
      zstdContext.close();
    }
  }
}
