package io.foldlake.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A received {@code FlightData} message. It refers to the heap array that holds it, so it needs no
 * release.
 *
 * @param header the Arrow IPC header, or null for a message with only metadata
 * @param bodyOffset the start of the IPC body in {@code bytes}
 * @param rowMask the rows of the body that belong to the stream, or null for all
 */
record FlightMessage(
    @Nullable Message header,
    JsonNode metadata,
    byte[] bytes,
    int bodyOffset,
    @Nullable BitSet rowMask) {
  static FlightMessage parseMessage(byte[] bytes) {
    Message header = null;
    byte[] metadata = {};
    int bodyOffset = 0;
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes);
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case Flight.FlightData.DATA_HEADER_FIELD_NUMBER -> {
            byte[] headerBytes = input.readByteArray();
            header =
                headerBytes.length == 0
                    ? null
                    : Message.getRootAsMessage(ByteBuffer.wrap(headerBytes));
          }
          case Flight.FlightData.APP_METADATA_FIELD_NUMBER -> metadata = input.readByteArray();
          case Flight.FlightData.DATA_BODY_FIELD_NUMBER -> {
            int bodyLength = input.readRawVarint32();
            bodyOffset = input.getTotalBytesRead();
            input.skipRawBytes(bodyLength);
          }
          default -> input.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    JsonNode fields = Json.parseValue(metadata);
    JsonNode mask = fields.get("row_mask");
    return new FlightMessage(
        header,
        fields,
        bytes,
        bodyOffset,
        mask == null ? null : BitSet.valueOf(Base64.getDecoder().decode(mask.asText())));
  }

  /** Returns the schema, or null if this is not a schema message. */
  @Nullable Schema getSchema() {
    return header != null && header.headerType() == MessageHeader.Schema
        ? MessageSerializer.deserializeSchema(header)
        : null;
  }

  /** Returns the layout of the body, or null if this is not a record batch. */
  @Nullable RecordBatch getRecordBatch() {
    return header != null && header.headerType() == MessageHeader.RecordBatch
        ? (RecordBatch) header.header(new RecordBatch())
        : null;
  }

  /** Returns the number of rows that pass the mask. */
  int getRowCount() {
    if (rowMask != null) {
      return rowMask.cardinality();
    }
    RecordBatch batch = getRecordBatch();
    return batch == null ? 0 : Math.toIntExact(batch.length());
  }
}
