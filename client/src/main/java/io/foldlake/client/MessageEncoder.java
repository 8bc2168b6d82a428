package io.foldlake.client;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Serializes {@code FlightData} messages. A request is kept in this form until it is answered, for
 * retries.
 */
final class MessageEncoder {
  private static final long MAX_BATCH_BYTES = 4 << 20;

  private MessageEncoder() {}

  static Flight.FlightDescriptor encodeDescriptor(byte[] command) {
    return Flight.FlightDescriptor.newBuilder()
        .setType(Flight.FlightDescriptor.DescriptorType.CMD)
        .setCmd(ByteString.copyFrom(command))
        .build();
  }

  /** Returns the first message of a stream. */
  static byte[] encodeSchema(byte[] command, Schema schema) {
    return Flight.FlightData.newBuilder()
        .setFlightDescriptor(encodeDescriptor(command))
        .setDataHeader(
            ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
        .build()
        .toByteArray();
  }

  /** Adds the rows as one or more messages of about 4 MiB at most. */
  static void encodeSplitBatch(VectorSchemaRoot rows, List<byte[]> messages) {
    int rowCount = rows.getRowCount();
    long byteCount = 0;
    for (FieldVector vector : rows.getFieldVectors()) {
      byteCount += vector.getBufferSize();
    }
    long partCount = Math.min(rowCount, byteCount / MAX_BATCH_BYTES + 1);
    if (partCount <= 1) {
      messages.add(encodeBatch(rows));
      return;
    }
    for (long part = 0; part < partCount; part++) {
      int start = (int) (part * rowCount / partCount);
      int end = (int) ((part + 1) * rowCount / partCount);
      try (VectorSchemaRoot slice = rows.slice(start, end - start)) {
        messages.add(encodeBatch(slice));
      }
    }
  }

  /**
   * Returns the message with application metadata. Concatenation merges the fields of Protobuf
   * messages.
   */
  static byte[] addMetadata(byte[] message, byte[] metadata) {
    return Bytes.concat(
        Flight.FlightData.newBuilder()
            .setAppMetadata(ByteString.copyFrom(metadata))
            .build()
            .toByteArray(),
        message);
  }

  static byte[] encodeBatch(VectorSchemaRoot rows) {
    try (ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
      ByteString header =
          ByteString.copyFrom(MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT));
      Flight.FlightData prefix = Flight.FlightData.newBuilder().setDataHeader(header).build();
      int bodyLength = Math.toIntExact(batch.computeBodyLength());
      int bodyOffset =
          prefix.getSerializedSize()
              + CodedOutputStream.computeTagSize(Flight.FlightData.DATA_BODY_FIELD_NUMBER)
              + CodedOutputStream.computeUInt32SizeNoTag(bodyLength);
      byte[] message = new byte[bodyOffset + bodyLength];
      CodedOutputStream output = CodedOutputStream.newInstance(message);
      prefix.writeTo(output);
      output.writeTag(
          Flight.FlightData.DATA_BODY_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(bodyLength);
      for (int index = 0; index < batch.getBuffers().size(); index++) {
        ArrowBuf buffer = batch.getBuffers().get(index);
        int offset = (int) batch.getBuffersLayout().get(index).getOffset();
        buffer.getBytes(
            buffer.readerIndex(), message, bodyOffset + offset, (int) buffer.readableBytes());
      }
      return message;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
