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
public record ArrowArray(
    ArrowType type,
    int rowCount,
    boolean hasNulls,
    List<ByteRange> buffers,
    List<ArrowArray> children) {

  /** Creates an array that is not nested. */
  public ArrowArray(ArrowType type, int rowCount, boolean hasNulls, List<ByteRange> buffers) {
    this(type, rowCount, hasNulls, buffers, List.of());
  }

  /**
   * Splits the body of a record batch into one array for each of {@code fields}.
   *
   * @param reserveBytes receives the size of each buffer before it is decompressed, and throws to
   *     refuse it
   */
  public static List<ArrowArray> readArrays(
      RecordBatch header, ByteRange body, List<ArrowField> fields, LongConsumer reserveBytes) {
    if (header.length() < 0
        || header.length() > Integer.MAX_VALUE
        || header.nodesLength() != countNodes(fields)) {
      throw FoldlakeException.invalidArgument(
          "malformed record batch: row_count=%d, node_count=%d, field_count=%d",
          header.length(), header.nodesLength(), countNodes(fields));
    }
    return new NodeReader(header, readBuffers(header, body, reserveBytes))
        .readArrays(fields, header.length());
  }

  /** Returns the number of {@code fields} and their descendants. */
  public static int countNodes(List<ArrowField> fields) {
    int count = fields.size();
    for (ArrowField field : fields) {
      count += field.children().isEmpty() ? 0 : countNodes(field.children());
    }
    return count;
  }

  /** Returns the number of buffers of a field and its descendants, none of which is a view. */
  public static int countBuffers(ArrowField field) {
    int count = getFixedBufferCount(field.type());
    for (ArrowField child : field.children()) {
      count += countBuffers(child);
    }
    return count;
  }

  /** Takes the nodes and buffers of a batch in their depth-first order. */
  private static final class NodeReader {
    private static final long ANY_LENGTH = -1;

    private final RecordBatch header;
    private final List<ByteRange> buffers;
    private final FieldNode node = new FieldNode();
    private int nodeIndex;
    private int bufferIndex;
    private int viewIndex;

    NodeReader(RecordBatch header, List<ByteRange> buffers) {
      this.header = header;
      this.buffers = buffers;
    }

    List<ArrowArray> readArrays(List<ArrowField> fields, long expectedLength) {
      List<ArrowArray> arrays = new ArrayList<>(fields.size());
      for (ArrowField field : fields) {
        arrays.add(readArray(field, expectedLength));
      }
      return arrays;
    }

    private ArrowArray readArray(ArrowField field, long expectedLength) {
      ArrowType type = field.getStorageType();
      long length = header.nodes(node, nodeIndex).length();
      long bufferCount = getFixedBufferCount(type);
      if ((type instanceof ArrowType.Utf8View || type instanceof ArrowType.BinaryView)
          && viewIndex < header.variadicBufferCountsLength()) {
        bufferCount += Math.clamp(header.variadicBufferCounts(viewIndex++), 0, Integer.MAX_VALUE);
      }
      boolean hasValidLength =
          expectedLength == ANY_LENGTH
              ? length >= 0 && length <= Integer.MAX_VALUE
              : length == expectedLength;
      if (!hasValidLength || bufferCount > buffers.size() - bufferIndex) {
        throw FoldlakeException.invalidArgument(
            "malformed record batch: field_index=%d has length=%d and needs buffer_count=%d; row_count=%d, remaining buffer_count=%d",
            nodeIndex, length, bufferCount, header.length(), buffers.size() - bufferIndex);
      }
      List<ByteRange> fieldBuffers = buffers.subList(bufferIndex, bufferIndex + (int) bufferCount);
      boolean hasNulls =
          bufferCount > 0
              && (node.nullCount() > 0
                  || (node.nullCount() < 0 && fieldBuffers.getFirst().getLength() > 0));
      nodeIndex++;
      bufferIndex += (int) bufferCount;
      List<ArrowArray> children =
          field.children().isEmpty() ? List.of() : readArrays(field.children(), ANY_LENGTH);
      return new ArrowArray(type, (int) length, hasNulls, fieldBuffers, children);
    }
  }

  /** Returns the number of buffers of {@code type}, without the data buffers of a view type. */
  public static int getFixedBufferCount(ArrowType type) {
    return switch (type.getTypeID()) {
      case Null -> 0;
      case Struct, FixedSizeList -> 1;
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
