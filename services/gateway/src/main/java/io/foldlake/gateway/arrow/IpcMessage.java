package io.foldlake.gateway.arrow;

import io.foldlake.changelog.arrow.ArrowArray;
import io.foldlake.changelog.arrow.ArrowField;
import io.foldlake.common.FoldlakeException;
import io.foldlake.gateway.call.FlightData;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** The Arrow content of a received message, whose buffers are valid as long as that message is. */
public sealed interface IpcMessage {
  /** A message with only a descriptor or metadata. */
  record Absent() implements IpcMessage {}

  /** The schema of the stream. */
  record Fields(List<ArrowField> fields) implements IpcMessage {}

  /** A dictionary, or with {@code isDelta} more entries for it. */
  record Dictionary(long id, boolean isDelta, ArrowArray values) implements IpcMessage {}

  /** A record batch, with one array for each field. */
  record Rows(int rowCount, List<ArrowArray> arrays) implements IpcMessage {}

  /** Returns the row count of an uncompressed record batch, and -1 for any other message. */
  static int findUncompressedRowCount(FlightData data) {
    Message message =
        Message.getRootAsMessage(ByteBuffer.wrap(FlightData.copyControlBytes(data.header())));
    if (message.headerType() != MessageHeader.RecordBatch) {
      return -1;
    }
    RecordBatch header = (RecordBatch) message.header(new RecordBatch());
    return header.compression() == null ? Math.clamp(header.length(), -1, Integer.MAX_VALUE) : -1;
  }

  /**
   * Parses an untrusted message. Throws INVALID_ARGUMENT.
   *
   * @param fields the schema of the stream; null before it is received
   * @param reserveBytes see {@link ArrowArray#readArrays}
   */
  static IpcMessage parseMessage(
      FlightData data, @Nullable List<ArrowField> fields, LongConsumer reserveBytes) {
    if (data.header().getLength() == 0) {
      return new Absent();
    }
    try {
      Message message =
          Message.getRootAsMessage(ByteBuffer.wrap(FlightData.copyControlBytes(data.header())));
      if (message.version() < MetadataVersion.V4) {
        throw FoldlakeException.invalidArgument(
            "Arrow metadata version=%d is older than V4", message.version());
      }
      if (fields == null && message.headerType() == MessageHeader.Schema) {
        return new Fields(ArrowField.readFields((Schema) message.header(new Schema())));
      }
      if (fields != null && message.headerType() == MessageHeader.RecordBatch) {
        RecordBatch header = (RecordBatch) message.header(new RecordBatch());
        return new Rows(
            (int) header.length(),
            ArrowArray.readArrays(header, data.body(), fields, reserveBytes));
      }
      if (fields != null && message.headerType() == MessageHeader.DictionaryBatch) {
        DictionaryBatch header = (DictionaryBatch) message.header(new DictionaryBatch());
        ArrowField field =
            fields.stream()
                .filter(candidate -> candidate.usesDictionary(header.id()))
                .findFirst()
                .orElseThrow(() ->
                    FoldlakeException.invalidArgument(
                        "no column uses dictionary_id=%d", header.id()));
        ArrowArray values =
            ArrowArray.readArrays(
                    header.data(),
                    data.body(),
                    List.of(new ArrowField(field.name(), field.type(), true, null, 0)),
                    reserveBytes)
                .getFirst();
        return new Dictionary(header.id(), header.isDelta(), values);
      }
      throw FoldlakeException.invalidArgument(
          "unexpected Arrow message of header_type=%d; expected %s",
          message.headerType(), fields == null ? "a schema" : "a record or dictionary batch");
    } catch (FoldlakeException e) {
      throw e;
    } catch (RuntimeException e) {
      // Flatbuffers verifies nothing, so a malformed header surfaces as an arbitrary exception.
      throw FoldlakeException.invalidArgument("malformed Arrow message header: %s", e);
    }
  }
}
