package io.foldlake.client;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.foldlake.common.packing.BufferUnpacker;
import io.foldlake.common.packing.PackedFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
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

  private enum Encoding {
    PLAIN,
    COMPRESSED,
    PACKED
  }

  /** A buffer in a message; {@code size} is its length after decompression. */
  private record Source(int offset, int length, int size, Encoding encoding) {}

  BatchDecoder(BufferAllocator allocator) {
    this.allocator = allocator;
  }

  /**
   * Starts to link the zstd library, which would otherwise delay the first compressed batch of all
   * readers in the process (journal/first-seconds.md). That batch reports a failure to link.
   */
  static void loadZstdInBackground() {
    var unused = CompletableFuture.runAsync(() -> new ZstdDecompressCtx().close());
  }

  /** The buffers of a batch, at their offsets in one allocation. Closing it releases that. */
  record DecodedBatch(
      int rowCount, int[] lengths, int[] nullCounts, ArrowBuf memory, int[] offsets, int[] sizes)
      implements AutoCloseable {
    /** Replaces the content of {@code rows}, which keeps the memory until it is cleared. */
    void loadVectors(VectorSchemaRoot rows) {
      int bufferIndex = 0;
      List<FieldVector> vectors = new ArrayList<>(nullCounts.length);
      flattenTrees(rows.getFieldVectors(), FieldVector::getChildrenFromFields, vectors);
      for (int nodeIndex = 0; nodeIndex < nullCounts.length; nodeIndex++) {
        FieldVector vector = vectors.get(nodeIndex);
        List<ArrowBuf> buffers = new ArrayList<>(3);
        for (int count = TypeLayout.getTypeBufferCount(vector.getField().getType());
            count > 0;
            count--, bufferIndex++) {
          buffers.add(memory.slice(offsets[bufferIndex], sizes[bufferIndex]));
        }
        vector.loadFieldBuffers(
            new ArrowFieldNode(lengths[nodeIndex], nullCounts[nodeIndex]), buffers);
      }
      rows.setRowCount(rowCount);
    }

    @Override
    public void close() {
      memory.close();
    }
  }

  /** Replaces the content of {@code rows} with the rows of the message, if it has any. */
  void loadBatch(FlightMessage message, VectorSchemaRoot rows) {
    if (rows.getRowCount() > 0) {
      rows.clear();
    }
    if (message.getRowCount() > 0) {
      try (DecodedBatch decoded = decodeBatch(message, rows.getSchema())) {
        decoded.loadVectors(rows);
      }
    }
  }

  /** Decodes a message that has rows. */
  DecodedBatch decodeBatch(FlightMessage message, Schema schema) {
    RecordBatch batch = requireNonNull(message.getRecordBatch());
    BodyCompression compression = batch.compression();
    boolean isLz4 = compression != null && compression.codec() != CompressionType.ZSTD;
    Source[] sources = new Source[batch.buffersLength()];
    int[] offsets = new int[sources.length];
    int[] sizes = new int[sources.length];
    int totalBytes = 0;
    int bufferIndex = 0;
    List<Field> fields = new ArrayList<>(batch.nodesLength());
    flattenTrees(schema.getFields(), Field::getChildren, fields);
    int[] lengths = new int[fields.size()];
    int[] nullCounts = new int[fields.size()];
    for (int nodeIndex = 0; nodeIndex < fields.size(); nodeIndex++) {
      Field field = fields.get(nodeIndex);
      FieldNode node = batch.nodes(nodeIndex);
      lengths[nodeIndex] = Math.toIntExact(node.length());
      nullCounts[nodeIndex] = Math.toIntExact(node.nullCount());
      for (int index = 0;
          index < TypeLayout.getTypeBufferCount(field.getType());
          index++, bufferIndex++) {
        sources[bufferIndex] =
            locateBuffer(message, batch.buffers(bufferIndex), compression != null);
        // Arrow would allocate the bitmap that a column without nulls omits.
        sizes[bufferIndex] =
            index == 0
                ? Math.max(sources[bufferIndex].size(), (lengths[nodeIndex] + 7) / 8)
                : sources[bufferIndex].size();
        offsets[bufferIndex] = totalBytes;
        totalBytes = Math.addExact(totalBytes, padLength(sizes[bufferIndex]));
      }
    }
    ArrowBuf memory = allocator.buffer(totalBytes);
    BufferUnpacker unpacker = null;
    try {
      ByteBuffer view = memory.nioBuffer(0, totalBytes);
      for (int index = 0; index < sources.length; index++) {
        Source source = sources[index];
        if (source.size() == 0) {
          memory.setOne((long) offsets[index], (long) padLength(sizes[index]));
        } else if (source.encoding() == Encoding.PLAIN) {
          memory.setBytes(offsets[index], message.bytes(), source.offset(), source.size());
        } else if (source.encoding() == Encoding.PACKED) {
          // The data of packed strings has no content of its own, and is filled with the offsets.
          int dataIndex = index + 1;
          if (source.length() > 0) {
            unpacker =
                unpacker == null ? UnpackerPool.acquireUnpacker(message.bytes().length) : unpacker;
            unpacker.unpackBuffer(
                message.bytes(),
                source.offset(),
                source.length(),
                view.slice(offsets[index], source.size()),
                () -> view.slice(offsets[dataIndex], sizes[dataIndex]));
          }
        } else if (isLz4) {
          decompressLz4(message.bytes(), source, memory, offsets[index]);
        } else {
          decompressZstd(message.bytes(), source, view, offsets[index]);
        }
      }
      DecodedBatch decoded =
          new DecodedBatch(message.getRowCount(), lengths, nullCounts, memory, offsets, sizes);
      if (message.rowMask() != null) {
        new RowCompactor(decoded).compactFields(schema.getFields(), message.rowMask());
      }
      return decoded;
    } catch (RuntimeException e) {
      memory.close();
      throw e;
    } finally {
      if (unpacker != null) {
        UnpackerPool.releaseUnpacker(unpacker, message.bytes().length);
      }
    }
  }

  /** Adds the nodes in the depth-first order that a record batch has. */
  private static <T> void flattenTrees(
      List<T> roots, Function<T, List<T>> getChildren, List<T> nodes) {
    for (T root : roots) {
      nodes.add(root);
      List<T> children = getChildren.apply(root);
      if (!children.isEmpty()) {
        flattenTrees(children, getChildren, nodes);
      }
    }
  }

  private static int padLength(int length) {
    return (length + 15) & ~15;
  }

  private static Source locateBuffer(FlightMessage message, Buffer layout, boolean hasSizePrefix) {
    int offset = message.bodyOffset() + (int) layout.offset();
    int length = (int) layout.length();
    if (!hasSizePrefix || length == 0) {
      return new Source(offset, length, length, Encoding.PLAIN);
    }
    long size = ByteBuffer.wrap(message.bytes()).order(ByteOrder.LITTLE_ENDIAN).getLong(offset);
    length -= Long.BYTES;
    offset += Long.BYTES;
    if (size == UNCOMPRESSED_MARKER) {
      return new Source(offset, length, length, Encoding.PLAIN);
    }
    return size >= 0
        ? new Source(offset, length, Math.toIntExact(size), Encoding.COMPRESSED)
        : new Source(
            offset, length, Math.toIntExact(PackedFormat.convertPrefix(size)), Encoding.PACKED);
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
