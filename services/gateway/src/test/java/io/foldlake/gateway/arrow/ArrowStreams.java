package io.foldlake.gateway.arrow;

import io.foldlake.changelog.arrow.ByteRange;
import io.foldlake.gateway.call.FlightData;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.impl.UnionMapWriter;
import org.apache.arrow.vector.complex.writer.BaseWriter;
import org.apache.arrow.vector.compression.CompressionCodec;
import org.apache.arrow.vector.compression.CompressionUtil.CodecType;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryEncoder;
import org.apache.arrow.vector.dictionary.DictionaryProvider.MapDictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;

/** Encodes test input with the Arrow library. */
final class ArrowStreams {
  private static final RootAllocator ALLOCATOR = new RootAllocator();

  /** The header and body of one IPC message. */
  record Encoded(byte[] header, byte[] body) {
    /**
     * Returns the message with its body spread over small buffers, as the transport can deliver it.
     */
    FlightData toFlightData() {
      List<ByteBuffer> chunks = new ArrayList<>();
      for (int offset = 0; offset < body.length; offset += 4099) {
        chunks.add(ByteBuffer.wrap(body, offset, Math.min(4099, body.length - offset)));
      }
      return new FlightData(
          ByteRange.EMPTY,
          ByteRange.wrapBuffer(ByteBuffer.wrap(header)),
          ByteRange.EMPTY,
          ByteRange.wrapBuffers(chunks));
    }
  }

  private final MapDictionaryProvider dictionaries = new MapDictionaryProvider();
  private final List<FieldVector> vectors = new ArrayList<>();

  ArrowStreams addColumn(String name, ArrowType type, Object... values) {
    vectors.add(createVector(name, type, values));
    return this;
  }

  ArrowStreams addDictionaryColumn(String name, ArrowType type, Object... values) {
    FieldVector entries =
        createVector(
            name, type, Arrays.stream(values).filter(Objects::nonNull).distinct().toArray());
    Dictionary dictionary =
        new Dictionary(
            entries, new DictionaryEncoding(vectors.size(), false, new ArrowType.Int(16, false)));
    dictionaries.put(dictionary);
    vectors.add(
        (FieldVector) DictionaryEncoder.encode(createVector(name, type, values), dictionary));
    return this;
  }

  List<Encoded> encodeMessages(CodecType codec) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (VectorSchemaRoot root = new VectorSchemaRoot(vectors);
        ArrowStreamWriter writer =
            new ArrowStreamWriter(
                root,
                dictionaries,
                Channels.newChannel(output),
                IpcOption.DEFAULT,
                CompressionCodec.Factory.INSTANCE,
                codec)) {
      writer.writeBatch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Encoded> messages = new ArrayList<>();
    ByteBuffer stream = ByteBuffer.wrap(output.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    for (int length; (length = (int) (stream.getLong() >>> 32)) > 0; ) {
      byte[] header = new byte[length];
      stream.get(header);
      byte[] body = new byte[(int) Message.getRootAsMessage(ByteBuffer.wrap(header)).bodyLength()];
      stream.get(body);
      messages.add(new Encoded(header, body));
    }
    return messages;
  }

  private static FieldVector createVector(String name, ArrowType type, Object[] values) {
    FieldVector vector = Field.nullable(name, type).createVector(ALLOCATOR);
    vector.allocateNew();
    for (int row = 0; row < values.length; row++) {
      if (values[row] != null) {
        setValue(vector, row, values[row]);
      }
    }
    vector.setValueCount(values.length);
    return vector;
  }

  private static void setValue(FieldVector target, int row, Object value) {
    switch (target) {
      case BaseIntVector vector ->
          vector.setWithPossibleTruncate(row, ((Number) value).longValue());
      case FloatingPointVector vector ->
          vector.setSafeWithPossibleTruncate(row, ((Number) value).doubleValue());
      case DecimalVector vector ->
          vector.setSafe(row, new BigDecimal(new BigInteger(value.toString()), vector.getScale()));
      case TimeStampVector vector -> vector.setSafe(row, ((Number) value).longValue());
      case DateDayVector vector -> vector.setSafe(row, (Integer) value);
      case BitVector vector -> vector.setSafe(row, (Boolean) value ? 1 : 0);
      case VariableWidthFieldVector vector ->
          vector.setSafe(
              row,
              value instanceof String text
                  ? text.getBytes(StandardCharsets.UTF_8)
                  : (byte[]) value);
      default -> throw new IllegalArgumentException("unsupported vector=" + target.getField());
    }
  }

  /** Adds five rows of maps from strings to lists of integers. */
  ArrowStreams addNestedColumn(String name) {
    MapVector maps = MapVector.empty(name, ALLOCATOR, false);
    UnionMapWriter writer = maps.getWriter();
    for (int row = 0; row < 5; row += row == 1 ? 2 : 1) {
      writer.setPosition(row);
      writer.startMap();
      for (int entry = 0; entry < row; entry++) {
        writer.startEntry();
        writer.key().varChar().writeVarChar("key " + entry);
        BaseWriter.ListWriter list = writer.value().list();
        list.startList();
        list.integer().writeInt(entry);
        list.endList();
        writer.endEntry();
      }
      writer.endMap();
    }
    maps.setValueCount(5);
    vectors.add(maps);
    return this;
  }
}
