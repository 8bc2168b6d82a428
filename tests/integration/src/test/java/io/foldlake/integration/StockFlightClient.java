package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.SyncPutListener;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Speaks the protocol with the Arrow library and no project code. Requests are JSON with single
 * quotes. A row is a list of raw values: null, a Boolean, a String, a ByteBuffer for binary, and
 * for every other type the BigInteger of its two's complement bits.
 */
final class StockFlightClient implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The content of a stream, with the metadata of its batches in order. */
  record Reply(Schema schema, List<List<Object>> rows, List<String> metadata) {}

  private final RootAllocator allocator = new RootAllocator();
  private final FlightClient client;

  StockFlightClient(String endpoint) {
    this(allocator -> FlightClient.builder(allocator, new Location(URI.create(endpoint))).build());
  }

  StockFlightClient(Function<BufferAllocator, FlightClient> connector) {
    client = connector.apply(allocator);
  }

  /** Sends {@code batches}, then {@code metadata} unless it is null, and returns the last reply. */
  JsonNode putRows(String command, Schema schema, List<List<List<Object>>> batches, String metadata)
      throws Exception {
    try (VectorSchemaRoot root = VectorSchemaRoot.create(schema, allocator);
        SyncPutListener replies = new SyncPutListener()) {
      FlightClient.ClientStreamListener stream =
          client.startPut(FlightDescriptor.command(encodeJson(command)), root, replies);
      for (List<List<Object>> rows : batches) {
        fillRows(root, rows);
        stream.putNext();
      }
      if (metadata != null) {
        ArrowBuf buffer = allocator.buffer(metadata.length());
        buffer.writeBytes(encodeJson(metadata));
        stream.putMetadata(buffer);
      }
      stream.completed();
      stream.getResult();
      try (PutResult reply = replies.read()) {
        return MAPPER.readTree(reply == null ? "{}" : decodeText(reply.getApplicationMetadata()));
      }
    }
  }

  Reply readStream(String ticket) throws Exception {
    try (FlightStream stream = client.getStream(new Ticket(encodeJson(ticket)))) {
      return readReply(stream);
    }
  }

  Reply exchangeRows(String command, Schema schema, List<List<List<Object>>> batches)
      throws Exception {
    try (VectorSchemaRoot root = VectorSchemaRoot.create(schema, allocator);
        FlightClient.ExchangeReaderWriter exchange =
            client.doExchange(FlightDescriptor.command(encodeJson(command)))) {
      exchange.getWriter().start(root);
      for (List<List<Object>> rows : batches) {
        fillRows(root, rows);
        exchange.getWriter().putNext();
      }
      exchange.getWriter().completed();
      return readReply(exchange.getReader());
    }
  }

  JsonNode runAction(String name, String body) throws IOException {
    List<Result> results = new ArrayList<>();
    client.doAction(new Action(name, encodeJson(body))).forEachRemaining(results::add);
    return MAPPER.readTree(results.getFirst().getBody());
  }

  Schema getSchema(String command) {
    return client.getSchema(FlightDescriptor.command(encodeJson(command))).getSchema();
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static Reply readReply(FlightStream stream) {
    Reply reply = new Reply(stream.getSchema(), new ArrayList<>(), new ArrayList<>());
    while (stream.next()) {
      VectorSchemaRoot root = stream.getRoot();
      for (int row = 0; row < root.getRowCount(); row++) {
        int index = row;
        reply
            .rows()
            .add(root.getFieldVectors().stream().map(vector -> getValue(vector, index)).toList());
      }
      if (stream.getLatestMetadata() != null) {
        reply.metadata().add(decodeText(stream.getLatestMetadata()).replace('"', '\''));
      }
    }
    return reply;
  }

  private static void fillRows(VectorSchemaRoot root, List<List<Object>> rows) {
    for (int column = 0; column < root.getFieldVectors().size(); column++) {
      FieldVector vector = root.getVector(column);
      vector.setInitialCapacity(rows.size());
      vector.allocateNew();
      for (int row = 0; row < rows.size(); row++) {
        setValue(vector, row, rows.get(row).get(column));
      }
    }
    root.setRowCount(rows.size());
  }

  private static void setValue(FieldVector vector, int row, Object value) {
    switch (value) {
      case null -> vector.setNull(row);
      case Boolean flag -> ((BitVector) vector).set(row, flag ? 1 : 0);
      case String text -> ((VariableWidthFieldVector) vector).setSafe(row, text.getBytes(UTF_8));
      case ByteBuffer bytes ->
          ((VariableWidthFieldVector) vector).setSafe(row, bytes.duplicate(), 0, bytes.remaining());
      default -> {
        BaseFixedWidthVector fixed = (BaseFixedWidthVector) vector;
        fixed.setIndexDefined(row);
        for (int index = 0; index < fixed.getTypeWidth(); index++) {
          fixed
              .getDataBuffer()
              .setByte(
                  (long) row * fixed.getTypeWidth() + index,
                  ((BigInteger) value).shiftRight(8 * index).byteValue());
        }
      }
    }
  }

  private static Object getValue(FieldVector source, int row) {
    if (source.isNull(row)) {
      return null;
    }
    return switch (source) {
      case BitVector vector -> vector.getObject(row);
      case VarCharVector vector -> new String(vector.get(row), UTF_8);
      case VariableWidthFieldVector vector -> ByteBuffer.wrap(vector.get(row));
      default -> {
        byte[] bigEndian = new byte[((BaseFixedWidthVector) source).getTypeWidth()];
        for (int index = 0; index < bigEndian.length; index++) {
          bigEndian[index] =
              source.getDataBuffer().getByte((row + 1L) * bigEndian.length - 1 - index);
        }
        yield new BigInteger(bigEndian);
      }
    };
  }

  private static String decodeText(ArrowBuf buffer) {
    return UTF_8.decode(buffer.nioBuffer()).toString();
  }

  private static byte[] encodeJson(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }
}
