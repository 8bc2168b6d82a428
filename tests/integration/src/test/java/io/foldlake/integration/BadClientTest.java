package io.foldlake.integration;

import static io.foldlake.integration.ProcessCluster.waitUntil;
import static io.foldlake.integration.SecuredCluster.HOST;
import static io.foldlake.integration.SecuredCluster.SCHEMA;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.compression.CompressionUtil;
import org.apache.arrow.vector.ipc.message.ArrowDictionaryBatch;
import org.apache.arrow.vector.ipc.message.ArrowMessage;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * One node with the least memory, against clients that together ask for several times as much. Each
 * test ends by using the node from another client while the bad ones are still connected.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BadClientTest {
  private static final int WIDE_ROW_COUNT = 16_000;
  private static final String COMMIT = "{'op':'commit','table':'target'}";

  private final List<AutoCloseable> badClients = new ArrayList<>();
  private SecuredCluster cluster;
  private String token;
  private Table wideTable;
  private int round;

  @BeforeAll
  void startNode(@TempDir Path directory) throws IOException {
    cluster = new SecuredCluster(directory, 1, "768m");
    token = cluster.createToken("*", "write");
    cluster.createTable("target", List.of(List.of(0, "")));
    wideTable = cluster.createTable("wide", generateRows(WIDE_ROW_COUNT, 1000));
  }

  @AfterAll
  void stopNode() throws IOException {
    cluster.close();
  }

  @AfterEach
  void checkOtherClientAndDisconnect() throws Exception {
    try (FoldlakeClient client =
        FoldlakeClient.connectTo(
            cluster.createOptions(0, cluster.adminToken).withRetryTimeout(Duration.ofMinutes(2)))) {
      Table table = client.createTable("other_" + round++, SCHEMA, List.of("id"));
      cluster.commitRows(table, generateRows(3000, 1000));
      assertThat(countRows(table)).isEqualTo(3000);
      assertThat(countRows(client.openTable("wide"))).isEqualTo(WIDE_ROW_COUNT);
      assertThat(countRows(client.openTable("target"))).isEqualTo(1);
      table.dropTable();
      assertThat(cluster.readLog(0)).doesNotContain("OutOf");
    } finally {
      for (AutoCloseable badClient : badClients) {
        badClient.close();
      }
      badClients.clear();
    }
    waitUntil(() -> getCounter("gateway_open_calls") == 1);
  }

  private static long countRows(Table table) {
    long rowCount = 0;
    try (TableScanner scanner = table.openScanner(ScanRequest.ALL_ROWS)) {
      for (VectorSchemaRoot batch = scanner.readBatch();
          batch != null;
          batch = scanner.readBatch()) {
        rowCount += batch.getRowCount();
      }
    }
    return rowCount;
  }

  private long getCounter(String name) {
    return cluster.admin.describeNodes().getFirst().counters().get(name);
  }

  /** Returns rows whose values do not compress. */
  private static List<List<?>> generateRows(int rowCount, int valueLength) {
    var random = new Random(rowCount);
    byte[] bytes = new byte[valueLength * 3 / 4];
    return IntStream.range(0, rowCount)
        .<List<?>>mapToObj(id -> {
          random.nextBytes(bytes);
          return List.of(id, Base64.getEncoder().encodeToString(bytes));
        })
        .toList();
  }

  private static ByteString encodeJson(String singleQuoted) {
    return ByteString.copyFromUtf8(singleQuoted.replace('\'', '"'));
  }

  private static byte[] encodeStart(String command, Schema schema) {
    return Flight.FlightData.newBuilder()
        .setFlightDescriptor(
            Flight.FlightDescriptor.newBuilder()
                .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                .setCmd(encodeJson(command)))
        .setDataHeader(
            ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
        .build()
        .toByteArray();
  }

  /** Returns a message with zstd buffers, which is a dictionary if {@code isDictionary}. */
  private byte[] encodeCompressed(Schema schema, List<List<?>> rows, boolean isDictionary) {
    var codec = CommonsCompressionFactory.INSTANCE.createCodec(CompressionUtil.CodecType.ZSTD);
    try (VectorSchemaRoot root =
            ArrowValues.createBatch(schema, rows, cluster.admin.getAllocator());
        ArrowRecordBatch batch = new VectorUnloader(root, true, codec, true).getRecordBatch()) {
      ByteString body = ByteString.EMPTY;
      for (ArrowBuf buffer : batch.getBuffers()) {
        byte[] padded = new byte[Math.ceilDiv((int) buffer.readableBytes(), 8) * 8];
        buffer.getBytes(0, padded, 0, (int) buffer.readableBytes());
        body = body.concat(ByteString.copyFrom(padded));
      }
      ArrowMessage message = isDictionary ? new ArrowDictionaryBatch(0, batch, false) : batch;
      return Flight.FlightData.newBuilder()
          .setDataHeader(
              ByteString.copyFrom(MessageSerializer.serializeMetadata(message, IpcOption.DEFAULT)))
          .setDataBody(body)
          .build()
          .toByteArray();
    }
  }

  /** Stalled calls are ended only while the gateway has to refuse others. */
  private void repeatUntilCallIsEnded(long stalledCount, Executable badCall) throws Throwable {
    for (int index = 0; getCounter("gateway_ended_stalled_calls") == stalledCount; index++) {
      assertThat(index).isLessThan(600);
      badCall.execute();
      Thread.sleep(100);
    }
  }

  private RawFlightConnection startCall(String method, byte[]... messages) throws IOException {
    var connection = new RawFlightConnection(cluster, token);
    badClients.add(connection);
    connection.startCall(method);
    for (byte[] message : messages) {
      connection.sendMessage(message, message.length);
    }
    return connection;
  }

  private static List<List<?>> repeatValue(int rowCount, int valueLength) {
    String value = "a".repeat(valueLength);
    return IntStream.range(0, rowCount).<List<?>>mapToObj(id -> List.of(id, value)).toList();
  }

  @Test
  void refusesOversizedAndMalformedMessages() throws Exception {
    try (StockFlightClient client = cluster.openStockClient(0, token)) {
      List<Object> row = List.of(BigInteger.ONE, "a".repeat(1 << 20));
      assertThatThrownBy(() ->
              client.putRows(
                  COMMIT, SCHEMA, List.of(Collections.nCopies(120, row)), "{'commit':true}"))
          .hasMessageStartingWith("LIMIT_EXCEEDED");
    }
    byte[] start = encodeStart(COMMIT, SCHEMA);
    assertThat(
            startCall("DoPut", start, encodeCompressed(SCHEMA, repeatValue(120, 1 << 20), false))
                .readTrailers())
        .contains("LIMIT_EXCEEDED");
    byte[] batch = encodeCompressed(SCHEMA, repeatValue(10, 10), false);
    assertThat(startCall("DoPut", start, Arrays.copyOf(batch, batch.length / 2)).readTrailers())
        .contains("INVALID_ARGUMENT");
    RawFlightConnection truncated = startCall("DoPut", start);
    truncated.sendMessage(batch, Integer.MAX_VALUE);
    truncated.finishSending();
    assertThat(truncated.readTrailers()).contains("mid-frame");
  }

  @Test
  void boundsCompressedDictionariesKeysAndRequests() throws Exception {
    Field text = SCHEMA.findField("value");
    var encoded =
        new Field(
            "value",
            new FieldType(
                true,
                text.getType(),
                new DictionaryEncoding(0, false, new ArrowType.Int(32, true))),
            null);
    byte[] commitStart = encodeStart(COMMIT, new Schema(List.of(SCHEMA.findField("id"), encoded)));
    byte[] dictionary =
        encodeCompressed(new Schema(List.of(text)), List.of(List.of("a".repeat(20 << 20))), true);
    var keySchema = new Schema(List.of(SCHEMA.findField("id")));
    byte[] lookupStart = encodeStart("{'op':'lookup','table':'wide'}", keySchema);
    byte[] keys = encodeCompressed(keySchema, Collections.nCopies(2 << 20, List.of(1)), false);
    byte[] request =
        Flight.Ticket.newBuilder()
            .setTicket(
                encodeJson(
                    "{'op':'scan','table':'wide','columns':[" + "{},".repeat(330_000) + "{}]}"))
            .build()
            .toByteArray();
    long refusalCount = getCounter("gateway_capacity_refusals");
    for (int index = 0; index < 30; index++) {
      startCall("DoPut", commitStart, dictionary);
      startCall("DoExchange", lookupStart, keys);
      startCall("DoGet", request).finishSending();
    }
    waitUntil(() -> getCounter("gateway_capacity_refusals") > refusalCount);
  }

  @Test
  void endsTruncatedMessagesThatHoldTheMemory() throws Throwable {
    long stalledCount = getCounter("gateway_ended_stalled_calls");
    for (int index = 0; index < 300; index++) {
      startCall("DoPut").sendMessage(new byte[900 << 10], 1 << 20);
    }
    repeatUntilCallIsEnded(
        stalledCount, () -> startCall("DoPut").sendMessage(new byte[900 << 10], 1 << 20));
  }

  @Test
  void disconnectsReadersThatNeverRead() throws Throwable {
    long stalledCount = getCounter("gateway_ended_stalled_calls");
    byte[] scan =
        Flight.Ticket.newBuilder()
            .setTicket(encodeJson("{'op':'scan','table':'wide'}"))
            .build()
            .toByteArray();
    byte[] changes =
        Flight.Ticket.newBuilder()
            .setTicket(
                encodeJson(
                    "{'op':'changes','table':'wide','after_snapshot_id':0,'uncompressed':true}"))
            .build()
            .toByteArray();
    for (int index = 0; index < 100; index++) {
      startCall("DoGet", scan).finishSending();
      startCall("DoGet", changes).finishSending();
    }
    repeatUntilCallIsEnded(stalledCount, () -> startCall("DoGet", scan).finishSending());
  }

  @Test
  void spillsAbandonedCommits() throws Exception {
    byte[] batch = encodeCompressed(SCHEMA, repeatValue(3000, 1000), false);
    for (int index = 0; index < 40; index++) {
      startCall("DoPut", encodeStart(COMMIT, SCHEMA), batch);
    }
    Path spillDirectory = Path.of(cluster.processes.getDataDirectory(), "n0", "spill");
    waitUntil(() -> spillDirectory.toFile().list().length > 0);
    cluster.commitRows(wideTable, generateRows(3000, 1000));
    for (AutoCloseable badClient : badClients) {
      badClient.close();
    }
    waitUntil(() -> spillDirectory.toFile().list().length == 0);
  }

  @Test
  void boundsCompressedCommitsThatArriveTogether() throws Exception {
    byte[] batch = encodeCompressed(SCHEMA, repeatValue(3000, 1000), false);
    List<RawFlightConnection> connections = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      connections.add(startCall("DoPut", encodeStart(COMMIT, SCHEMA)));
    }
    waitUntil(() -> getCounter("gateway_open_calls") > connections.size());
    for (RawFlightConnection connection : connections) {
      connection.sendMessage(batch, batch.length);
      connection.finishSending();
    }
    for (RawFlightConnection connection : connections) {
      assertThat(connection.readTrailers()).containsAnyOf("BACKPRESSURE", "INVALID_ARGUMENT");
    }
  }

  @Test
  void refusesFloodOfCalls() throws IOException {
    RawFlightConnection connection = startCall("DoGet");
    for (int index = 0; index < 1100; index++) {
      connection.startCall("DoGet");
    }
    assertThat(connection.readTrailers()).contains("BACKPRESSURE");
  }

  @Test
  void disconnectsFloodOfCallsWhoseRefusalsAreNeverRead() throws IOException {
    var connection = new RawFlightConnection(cluster, "wrong");
    badClients.add(connection);
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 2_000_000; index++) {
                connection.startCall("DoPut");
              }
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void boundsLookupRepliesThatAreNeverRead() throws Exception {
    Table table = cluster.createTable("large_row", generateRows(1, 10_000));
    var keySchema = new Schema(List.of(SCHEMA.findField("id")));
    byte[] start = encodeStart("{'op':'lookup','table':'large_row'}", keySchema);
    byte[] keys = encodeCompressed(keySchema, Collections.nCopies(3000, List.of(0)), false);
    // Each request is valid, and asks for 30 MB.
    for (int index = 0; index < 10; index++) {
      startCall("DoExchange", start, keys, keys, keys, keys, keys);
    }
    try (LookupSession session = table.openLookupSession()) {
      assertThat(session.lookUpRow(0)).isPresent();
    }
  }

  @Test
  void displacesFloodOfConnectionsOnEveryPort() throws Exception {
    for (int portOffset : List.of(0, 1, 3)) {
      for (int index = 0; index < 600; index++) {
        var socket = new Socket(InetAddress.ofLiteral(HOST), cluster.getFlightPort(0) + portOffset);
        badClients.add(socket);
        // The start of a TLS handshake record.
        socket.getOutputStream().write(new byte[] {0x16, 3, 1, 0x20, 0, 1});
      }
    }
    waitUntil(() -> getCounter("gateway_open_connections") <= 257);
    waitUntil(() -> canFetchPath("/iceberg/v1/config"));
  }

  @Test
  void disconnectsHttpReadersThatNeverRead() throws Exception {
    String path = findDataFilePath();
    // Pipelined requests, whose responses together exceed the socket buffers.
    byte[] requests =
        "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(path, token)
            .repeat(20)
            .getBytes(UTF_8);
    for (int index = 0; index < 70; index++) {
      Socket socket = cluster.openTlsSocket(cluster.getFlightPort(0) + 3);
      badClients.add(socket);
      socket.getOutputStream().write(requests);
      // The gateway serves 64 requests at once, so the last ones wait for a disconnection.
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    }
  }

  /** Returns the S3 path of a data file in the first snapshot of the wide table. */
  private String findDataFilePath() {
    String tableId = wideTable.getTableId();
    for (StoredCopy copy : StoredCopy.listDataFiles(cluster.processes, 0, tableId)) {
      String name = copy.name().substring(tableId.length());
      String path = "/foldlake/" + tableId + "/1/" + name.substring(name.indexOf('-') + 1);
      if (canFetchPath(path)) {
        return path;
      }
    }
    throw new AssertionError("no data file of table_id=" + tableId + " is readable");
  }

  private boolean canFetchPath(String path) {
    try {
      return cluster.fetchPath(path, "Authorization", "Bearer " + token).statusCode() == 200;
    } catch (IOException | InterruptedException _) {
      return false;
    }
  }
}
