package io.foldlake.changelog.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
import org.apache.arrow.vector.types.pojo.ArrowType;

/** An Arrow record batch whose body is the concatenation of its columns' bytes. */
public record EncodedBatch(int rowCount, List<EncodedColumn> columns, boolean isCompressed) {

  /** Returns a view of a batch that was written from an instance of this class. */
  public static EncodedBatch wrapBatch(
      RecordBatch header, ByteBuffer body, List<ArrowField> fields) {
    List<EncodedColumn> columns = new ArrayList<>(fields.size());
    Buffer buffer = new Buffer();
    int bufferIndex = 0;
    int offset = 0;
    for (ArrowField field : fields) {
      int start = offset;
      int[] lengths = new int[ArrowArray.getFixedBufferCount(field.type())];
      for (int index = 0; index < lengths.length; index++) {
        if (header.buffers(buffer, bufferIndex++).offset() != offset) {
          throw new IllegalArgumentException(
              "buffer offset=%d, expected=%d".formatted(buffer.offset(), offset));
        }
        lengths[index] = Math.toIntExact(buffer.length());
        offset += EncodedColumn.padLength(lengths[index]);
      }
      int nullCount = Math.toIntExact(header.nodes(columns.size()).nullCount());
      columns.add(new EncodedColumn(nullCount, body.slice(start, offset - start), lengths));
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

  /** Returns the decompressed buffers of one column, which has the given type. */
  public ArrowArray readArray(int columnIndex, ArrowType type) {
    EncodedColumn column = columns.get(columnIndex);
    List<ByteRange> buffers = new ArrayList<>();
    for (int index = 0; index < column.bufferLengths().length; index++) {
      ByteRange buffer = ByteRange.wrapBuffer(column.getBuffer(index));
      buffers.add(
          isCompressed
              ? BufferCompression.decompressBuffer(CompressionType.ZSTD, buffer, _ -> {})
              : buffer);
    }
    return new ArrowArray(type, rowCount, column.nullCount() > 0, buffers);
  }

  /** Returns the IPC {@code Message} flatbuffer that describes the body. */
  public ByteBuffer encodeHeader() {
    FlatBufferBuilder builder = new FlatBufferBuilder(192 + 64 * columns.size());
    int bufferCount = 0;
    RecordBatch.startNodesVector(builder, columns.size());
    for (EncodedColumn column : columns.reversed()) {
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
