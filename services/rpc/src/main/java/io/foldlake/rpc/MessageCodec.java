package io.foldlake.rpc;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Encodes a message as a method name, a CBOR body and the body's {@code ByteBuffer}s, which are
 * neither copied nor modified. The layout is specified in docs/formats/transport.md.
 */
public final class MessageCodec {
  /** Admits the largest object of the file service and its metadata. */
  public static final int MAX_MESSAGE_BYTES = 576 << 20;

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final ObjectMapper MAPPER =
      RecordCodec.createMapperBuilder()
          .addModule(new PositionalRecords())
          .addModule(
              new SimpleModule()
                  .addSerializer(ByteBuffer.class, new BufferSerializer())
                  .addDeserializer(ByteBuffer.class, new BufferDeserializer()))
          .build();

  /** A reader holds its type's deserializer, which the mapper would look up for each message. */
  private static final Map<Class<?>, ObjectReader> READERS = new ConcurrentHashMap<>();

  private static final Map<Class<?>, ObjectWriter> WRITERS = new ConcurrentHashMap<>();

  private MessageCodec() {}

  /** Returns buffers whose concatenation is the message. Throws LIMIT_EXCEEDED. */
  public static List<ByteBuffer> encodeMessage(String methodName, Object value) {
    var attachments = new Attachments();
    byte[] body;
    try {
      body =
          WRITERS
              .computeIfAbsent(value.getClass(), MAPPER::writerFor)
              .withAttribute(Attachments.class, attachments)
              .writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] name = methodName.getBytes(StandardCharsets.UTF_8);
    long messageBytes = attachments.sizeBytes + PREFIX_BYTES + name.length + body.length;
    if (messageBytes > MAX_MESSAGE_BYTES) {
      throw new FoldlakeException(
          ErrorCode.LIMIT_EXCEEDED,
          "message of method=%s has size_bytes=%d; limit=%d"
              .formatted(methodName, messageBytes, MAX_MESSAGE_BYTES));
    }
    List<ByteBuffer> parts = new ArrayList<>(attachments.buffers.size() + 2);
    parts.add(
        ByteBuffer.allocate(PREFIX_BYTES + name.length)
            .putInt(name.length)
            .putInt(body.length)
            .put(name)
            .flip());
    parts.add(ByteBuffer.wrap(body));
    parts.addAll(attachments.buffers);
    return parts;
  }

  public static String decodeMethodName(byte[] message) {
    return new String(
        message, PREFIX_BYTES, ByteBuffer.wrap(message).getInt(), StandardCharsets.UTF_8);
  }

  /** Decodes the body. Its {@code ByteBuffer}s are slices of {@code message}. */
  public static <T> T decodeMessage(byte[] message, Class<T> type) {
    ByteBuffer input = ByteBuffer.wrap(message);
    int bodyOffset = PREFIX_BYTES + input.getInt();
    int bodyLength = input.getInt();
    ByteBuffer attachments = input.position(bodyOffset + bodyLength).slice();
    try {
      return READERS
          .computeIfAbsent(type, MAPPER::readerFor)
          .withAttribute(Attachments.class, attachments)
          .readValue(message, bodyOffset, bodyLength);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class Attachments {
    final List<ByteBuffer> buffers = new ArrayList<>();
    long sizeBytes;
  }

  private static final class BufferSerializer extends JsonSerializer<ByteBuffer> {
    @Override
    public void serialize(ByteBuffer buffer, JsonGenerator output, SerializerProvider context)
        throws IOException {
      var attachments = (Attachments) context.getAttribute(Attachments.class);
      output.writeNumber((attachments.sizeBytes << Integer.SIZE) | buffer.remaining());
      attachments.buffers.add(buffer.duplicate());
      attachments.sizeBytes += buffer.remaining();
    }
  }

  private static final class BufferDeserializer extends JsonDeserializer<ByteBuffer> {
    @Override
    public ByteBuffer deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      long range = input.getLongValue();
      return ((ByteBuffer) context.getAttribute(Attachments.class))
          .slice((int) (range >>> Integer.SIZE), (int) range);
    }
  }
}
