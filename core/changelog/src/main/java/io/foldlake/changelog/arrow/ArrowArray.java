package io.foldlake.changelog.arrow;

import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** The uncompressed, not yet validated buffers of one field of a record batch. */
public record ArrowArray(ArrowType type, int rowCount, boolean hasNulls, List<ByteRange> buffers) {

  /**
   * Splits the body of a record batch into one array for each of {@code types}.
   *
   * @param reserveBytes receives the size of each buffer before it is decompressed, and throws to
   *     refuse it
   */
  public static List<ArrowArray> readArrays(
      RecordBatch header, ByteRange body, List<ArrowType> types, LongConsumer reserveBytes) {
    if (header.length() < 0
        || header.length() > Integer.MAX_VALUE
        || header.nodesLength() != types.size()) {
      throw FoldlakeException.invalidArgument(
          "malformed record batch: row_count=%d, node_count=%d, field_count=%d",
          header.length(), header.nodesLength(), types.size());
    }
    List<ByteRange> buffers = readBuffers(header, body, reserveBytes);
    List<ArrowArray> arrays = new ArrayList<>(types.size());
    FieldNode node = new FieldNode();
    int bufferIndex = 0;
    int viewIndex = 0;
    for (ArrowType type : types) {
      header.nodes(node, arrays.size());
      long bufferCount = getFixedBufferCount(type);
      if ((type instanceof ArrowType.Utf8View || type instanceof ArrowType.BinaryView)
          && viewIndex < header.variadicBufferCountsLength()) {
        bufferCount += Math.clamp(header.variadicBufferCounts(viewIndex++), 0, Integer.MAX_VALUE);
      }
      if (node.length() != header.length() || bufferCount > buffers.size() - bufferIndex) {
        throw FoldlakeException.invalidArgument(
            "malformed record batch: field_index=%d has length=%d and needs buffer_count=%d; row_count=%d, remaining buffer_count=%d",
            arrays.size(),
            node.length(),
            bufferCount,
            header.length(),
            buffers.size() - bufferIndex);
      }
      List<ByteRange> fieldBuffers = buffers.subList(bufferIndex, bufferIndex + (int) bufferCount);
      boolean hasNulls =
          bufferCount > 0
              && (node.nullCount() > 0
                  || (node.nullCount() < 0 && fieldBuffers.getFirst().getLength() > 0));
      arrays.add(new ArrowArray(type, (int) header.length(), hasNulls, fieldBuffers));
      bufferIndex += (int) bufferCount;
    }
    return arrays;
  }

  /** Returns the number of buffers of {@code type}, without the data buffers of a view type. */
  public static int getFixedBufferCount(ArrowType type) {
    return switch (type.getTypeID()) {
      case Null -> 0;
      case Utf8, LargeUtf8, Binary, LargeBinary -> 3;
      default -> 2;
    };
  }

  private static List<ByteRange> readBuffers(
      RecordBatch header, ByteRange body, LongConsumer reserveBytes) {
    BodyCompression compression = header.compression();
    List<ByteRange> buffers = new ArrayList<>();
    Buffer buffer = new Buffer();
    for (int index = 0; index < header.buffersLength(); index++) {
      header.buffers(buffer, index);
      ByteRange bytes =
          buffer.length() == 0
              ? ByteRange.EMPTY
              : body.sliceRange(buffer.offset(), buffer.length());
      if (compression != null) {
        bytes = BufferCompression.decompressBuffer(compression.codec(), bytes, reserveBytes);
      }
      buffers.add(bytes);
    }
    return buffers;
  }
}
