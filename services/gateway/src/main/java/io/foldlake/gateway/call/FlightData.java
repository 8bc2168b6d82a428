package io.foldlake.gateway.call;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.foldlake.changelog.arrow.ByteRange;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import org.apache.arrow.flight.impl.Flight;

/**
 * The fields of a received {@code FlightData} message, as views of it; an absent field is empty.
 */
public record FlightData(
    ByteRange descriptor, ByteRange header, ByteRange metadata, ByteRange body) {
  /** The limit of a request, an IPC header and application metadata. */
  public static final int MAX_CONTROL_BYTES = 4 << 20;

  /** A tag followed by a varint. */
  private static final int MAX_FIELD_PREFIX_BYTES = 15;

  public static FlightData parseMessage(ByteRange message) {
    ByteRange descriptor = ByteRange.EMPTY;
    ByteRange header = ByteRange.EMPTY;
    ByteRange metadata = ByteRange.EMPTY;
    ByteRange body = ByteRange.EMPTY;
    try {
      for (long offset = 0; offset < message.getLength(); ) {
        CodedInputStream prefix =
            CodedInputStream.newInstance(
                message.readBytes(
                    offset, (int) Math.min(MAX_FIELD_PREFIX_BYTES, message.getLength() - offset)));
        int tag = prefix.readTag();
        if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
          prefix.skipField(tag);
          offset += prefix.getTotalBytesRead();
          continue;
        }
        int length = prefix.readRawVarint32();
        ByteRange value = message.sliceRange(offset + prefix.getTotalBytesRead(), length);
        offset += (long) prefix.getTotalBytesRead() + length;
        switch (WireFormat.getTagFieldNumber(tag)) {
          case Flight.FlightData.FLIGHT_DESCRIPTOR_FIELD_NUMBER -> descriptor = value;
          case Flight.FlightData.DATA_HEADER_FIELD_NUMBER -> header = value;
          case Flight.FlightData.APP_METADATA_FIELD_NUMBER -> metadata = value;
          case Flight.FlightData.DATA_BODY_FIELD_NUMBER -> body = value;
          default -> {}
        }
      }
    } catch (IOException e) {
      throw FoldlakeException.invalidArgument("malformed FlightData message: %s", e.getMessage());
    }
    return new FlightData(descriptor, header, metadata, body);
  }

  /** Copies a field other than the body. Throws LIMIT_EXCEEDED. */
  public static byte[] copyControlBytes(ByteRange bytes) {
    if (bytes.getLength() > MAX_CONTROL_BYTES) {
      throw FoldlakeException.limitExceeded(
          "a request or message header has size_bytes=%d; limit=%d",
          bytes.getLength(), MAX_CONTROL_BYTES);
    }
    return bytes.copyToArray();
  }
}
