package io.foldlake.changelog.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.BodyCompressionMethod;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/** An Arrow record batch whose body is the concatenation of its columns' bytes. */
public record EncodedBatch(int rowCount, List<EncodedColumn> columns, boolean isCompressed) {

  /** Returns a view of a batch that was written from an instance of this class. */
  public static EncodedBatch wrapBatch(
      RecordBatch header, ByteBuffer body, List<ArrowField> fields) {
    List<EncodedColumn> columns = new ArrayList<>(fields.size());
    Buffer buffer = new Buffer();
    int bufferIndex = 0;
    int nodeIndex = 0;
    int offset = 0;
    for (ArrowField field : fields) {
      int start = offset;
      int[] lengths = new int[ArrowArray.countBuffers(field)];
      for (int index = 0; index < lengths.length; index++) {
        if (header.buffers(buffer, bufferIndex++).offset() != offset) {
          throw new IllegalArgumentException(
              "buffer offset=%d, expected=%d".formatted(buffer.offset(), offset));
        }
        lengths[index] = Math.toIntExact(buffer.length());
        offset += EncodedColumn.padLength(lengths[index]);
      }
      int nullCount = Math.toIntExact(header.nodes(nodeIndex++).nullCount());
      int[] childNodes =
          field.children().isEmpty()
              ? EncodedColumn.NO_CHILD_NODES
              : new int[2 * ArrowArray.countNodes(field.children())];
      for (int index = 0; index < childNodes.length; index += 2) {
        FieldNode node = header.nodes(nodeIndex++);
        childNodes[index] = Math.toIntExact(node.length());
        childNodes[index + 1] = Math.toIntExact(node.nullCount());
      }
      columns.add(
          new EncodedColumn(nullCount, body.slice(start, offset - start), lengths, childNodes));
    }
    return new EncodedBatch(
        Math.toIntExact(header.length()), columns, header.compression() != null);
  }

  public int getBodyBytes() {
    int bodyBytes = 0;
    for (EncodedColumn column : columns) {
      bodyBytes = Math.addExact(bodyBytes, column.bytes().remaining());
    }
    return bodyBytes;
  }

  /** Returns whether a reader that accepts {@code encoding} can read the batch. */
  public boolean isReadableAs(BufferEncoding encoding) {
    return !isCompressed
        || encoding == BufferEncoding.PACKED
        || (encoding == BufferEncoding.ZSTD && !hasPackedBuffer());
  }

  private boolean hasPackedBuffer() {
    for (EncodedColumn column : columns) {
      for (int index = 0; index < column.bufferLengths().length; index++) {
        if (column.isPacked(index)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns about the heap that one column takes once it is decoded, without decoding it. */
  public long estimateDecodedBytes(int columnIndex) {
    EncodedColumn column = columns.get(columnIndex);
    long plainBytes = 0;
    for (int index = 0; index < column.bufferLengths().length; index++) {
      plainBytes += isCompressed ? column.getPlainBytes(index) : column.bufferLengths()[index];
    }
    long valueCount = rowCount;
    for (int index = 0; index < column.childNodes().length; index += 2) {
      valueCount += column.childNodes()[index];
    }
    return Math.max(plainBytes, Long.BYTES * valueCount);
  }

  /** Returns the decompressed buffers of one column, which is of the given field. */
  public ArrowArray readArray(int columnIndex, ArrowField field) {
    EncodedColumn column = columns.get(columnIndex);
    List<ByteRange> buffers = new ArrayList<>();
    byte[][] unpacked = isCompressed ? ColumnUnpacker.unpackBuffers(column) : null;
    for (int index = 0; index < column.bufferLengths().length; index++) {
      if (unpacked != null && unpacked[index] != null) {
        buffers.add(ByteRange.wrapBuffer(ByteBuffer.wrap(unpacked[index])));
        continue;
      }
      ByteRange buffer = ByteRange.wrapBuffer(column.getBuffer(index));
      buffers.add(
          isCompressed
              ? BufferCompression.decompressBuffer(CompressionType.ZSTD, buffer, _ -> {})
              : buffer);
    }
    return assembleArray(
        field,
        rowCount,
        column.nullCount(),
        buffers.iterator(),
        IntBuffer.wrap(column.childNodes()));
  }

  private static ArrowArray assembleArray(
      ArrowField field, int length, int nullCount, Iterator<ByteRange> buffers, IntBuffer nodes) {
    List<ByteRange> ownBuffers = new ArrayList<>();
    for (int count = ArrowArray.getFixedBufferCount(field.type()); count > 0; count--) {
      ownBuffers.add(buffers.next());
    }
    List<ArrowArray> children = new ArrayList<>();
    for (ArrowField child : field.children()) {
      children.add(assembleArray(child, nodes.get(), nodes.get(), buffers, nodes));
    }
    return new ArrowArray(field.type(), length, nullCount > 0, ownBuffers, children);
  }

  /** Returns the IPC {@code Message} flatbuffer that describes the body. */
  public ByteBuffer encodeHeader() {
    FlatBufferBuilder builder = new FlatBufferBuilder(192 + 64 * columns.size());
    int bufferCount = 0;
    int nodeCount = 0;
    for (EncodedColumn column : columns) {
      nodeCount += 1 + column.childNodes().length / 2;
    }
    RecordBatch.startNodesVector(builder, nodeCount);
    for (EncodedColumn column : columns.reversed()) {
      int[] childNodes = column.childNodes();
      for (int index = childNodes.length - 2; index >= 0; index -= 2) {
        FieldNode.createFieldNode(builder, childNodes[index], childNodes[index + 1]);
      }
      FieldNode.createFieldNode(builder, rowCount, column.nullCount());
      bufferCount += column.bufferLengths().length;
    }
    int nodes = builder.endVector();
    int bodyBytes = getBodyBytes();
    int offset = bodyBytes;
    RecordBatch.startBuffersVector(builder, bufferCount);
    for (EncodedColumn column : columns.reversed()) {
      for (int index = column.bufferLengths().length - 1; index >= 0; index--) {
        offset -= EncodedColumn.padLength(column.bufferLengths()[index]);
        Buffer.createBuffer(builder, offset, column.bufferLengths()[index]);
      }
    }
    int buffers = builder.endVector();
    int compression =
        isCompressed
            ? BodyCompression.createBodyCompression(
                builder, CompressionType.ZSTD, BodyCompressionMethod.BUFFER)
            : 0;
    int batch = RecordBatch.createRecordBatch(builder, rowCount, nodes, buffers, compression, 0);
    return MessageSerializer.serializeMessage(
        builder, MessageHeader.RecordBatch, batch, bodyBytes, IpcOption.DEFAULT);
  }
}
