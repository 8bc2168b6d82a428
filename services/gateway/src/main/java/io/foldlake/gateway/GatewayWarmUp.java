package io.foldlake.gateway;

import com.google.protobuf.ByteString;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.ColumnEncoder;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.gateway.call.CallAdmission;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.gateway.call.NodeDescriber;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableService;
import io.foldlake.sql.ProcessMemory;
import io.foldlake.sql.SqlLimits;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/**
 * Commits, streams, scans and looks up rows through a temporary gateway, so that the JVM has loaded
 * the classes of those paths before a client's first request. See journal/first-seconds.md.
 */
public final class GatewayWarmUp {
  private static final long MEMORY_BYTES = 16 << 20;
  private static final long CACHE_BYTES = 2 << 20;
  private static final int COMMIT_COUNT = 4;
  private static final int LOOKUP_COUNT = 20;
  private static final int TIMEOUT_SECONDS = 60;

  private final Channel channel;
  private final String tableName;

  private GatewayWarmUp(Channel channel, String tableName) {
    this.channel = channel;
    this.tableName = tableName;
  }

  /**
   * Commits {@code rows}, reads the table and its changes, and looks up {@code keyRows}. Blocks.
   * The gateway listens on a free loopback port, and refuses calls without a random secret that
   * never leaves this process.
   */
  public static void sendRequests(
      TableService tables, Scheduler scheduler, String tableName, RowBatch rows, RowBatch keyRows) {
    String secret = UUID.randomUUID().toString();
    Path unusedDirectory = Path.of(UUID.randomUUID().toString());
    InetAddress host = InetAddress.getLoopbackAddress();
    try (var gateway =
        new FlightGateway(
            tables,
            scheduler,
            new InetSocketAddress(host, 0),
            MEMORY_BYTES,
            CACHE_BYTES,
            SqlLimits.deriveLimits(
                MEMORY_BYTES, 1, unusedDirectory, new ProcessMemory(() -> 0, MEMORY_BYTES)),
            new NoNodes(),
            null,
            List.of(new SecretCheck(secret)))) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(new InetSocketAddress(host, gateway.getPort()))
              .withOption(ChannelOption.ALLOCATOR, UnpooledByteBufAllocator.DEFAULT)
              .usePlaintext()
              .build();
      try {
        Metadata headers = new Metadata();
        headers.put(CallAdmission.AUTHORIZATION, secret);
        var warmUp =
            new GatewayWarmUp(
                ClientInterceptors.intercept(
                    channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
                tableName);
        TableHandle table = tables.openTable(tableName, null);
        TableSchema schema = table.getDefinition().schema();
        warmUp.commitRows(schema.columns(), rows);
        warmUp.readStreams(schema, table.readHead().state().headSnapshotId());
        warmUp.lookUpRows(schema.getKeyColumns(), keyRows);
      } catch (StatusException | InterruptedException e) {
        throw new IllegalStateException("a request for table=" + tableName + " failed: " + e, e);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private void commitRows(List<ColumnDefinition> columns, RowBatch rows)
      throws StatusException, InterruptedException {
    runExchange(
        FlightServiceGrpc.getDoPutMethod(),
        encodeCommand(
            encodeRequest("commit_stream", Map.of("writer_id", "gateway", "sequence", 1)), columns),
        encodeRows(columns, rows)
            .setAppMetadata(ByteString.copyFromUtf8("{\"commit\":true}"))
            .build(),
        COMMIT_COUNT);
  }

  private void readStreams(TableSchema schema, long endSnapshotId) {
    List<String> names = schema.columns().stream().map(ColumnDefinition::name).toList();
    for (List<String> columns : List.of(names, names.subList(0, names.size() / 2))) {
      readStream(encodeRequest("scan", Map.of("columns", columns)));
      for (boolean isPacked : List.of(false, true)) {
        readStream(
            encodeRequest(
                "changes",
                Map.of(
                    "columns",
                    columns,
                    "packed",
                    isPacked,
                    "after_snapshot_id",
                    0,
                    "end_snapshot_id",
                    endSnapshotId)));
      }
    }
  }

  private void lookUpRows(List<ColumnDefinition> keyColumns, RowBatch keyRows)
      throws StatusException, InterruptedException {
    runExchange(
        FlightServiceGrpc.getDoExchangeMethod(),
        encodeCommand(encodeRequest("lookup", Map.of()), keyColumns),
        encodeRows(keyColumns, keyRows).build(),
        LOOKUP_COUNT);
  }

  private void readStream(ByteString ticket) {
    FlightServiceGrpc.newBlockingStub(channel)
        .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .doGet(Flight.Ticket.newBuilder().setTicket(ticket).build())
        .forEachRemaining(_ -> {});
  }

  private void runExchange(
      MethodDescriptor<Flight.FlightData, ?> method,
      Flight.FlightData command,
      Flight.FlightData message,
      int messageCount)
      throws StatusException, InterruptedException {
    BlockingClientCall<Flight.FlightData, ?> call =
        ClientCalls.blockingBidiStreamingCall(
            channel,
            method,
            CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    call.write(command);
    for (int index = 0; index < messageCount; index++) {
      call.write(message);
    }
    call.halfClose();
    while (call.read() != null) {
      // The replies are not needed, and a failure of the call is thrown.
    }
  }

  private ByteString encodeRequest(String operation, Map<String, Object> fields) {
    Map<String, Object> request = new HashMap<>(fields);
    request.put("op", operation);
    request.put("table", tableName);
    return ByteString.copyFrom(JsonRequest.encodeJson(request));
  }

  private static Flight.FlightData encodeCommand(
      ByteString command, List<ColumnDefinition> columns) {
    return Flight.FlightData.newBuilder()
        .setFlightDescriptor(
            Flight.FlightDescriptor.newBuilder()
                .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                .setCmd(command))
        .setDataHeader(
            ByteString.copyFrom(
                MessageSerializer.serializeMetadata(
                    ArrowTypes.toArrowSchema(columns, false, Map.of()), IpcOption.DEFAULT)))
        .build();
  }

  private static Flight.FlightData.Builder encodeRows(
      List<ColumnDefinition> columns, RowBatch rows) {
    ByteBuffer body = ByteBuffer.allocate(ColumnEncoder.getEncodedBytes(columns, rows));
    EncodedBatch batch = ColumnEncoder.encodeBatch(columns, rows, body);
    return Flight.FlightData.newBuilder()
        .setDataHeader(ByteString.copyFrom(batch.encodeHeader()))
        .setDataBody(ByteString.copyFrom(body.flip()));
  }

  /** No request describes a node. */
  private record NoNodes() implements NodeDescriber {
    @Override
    public Map<String, Object> describeLocalNode() {
      return Map.of();
    }

    @Override
    public List<Map<String, Object>> describeAllNodes() {
      return List.of();
    }

    @Override
    public Object diagnoseCluster() {
      return Map.of();
    }
  }

  /** Refuses the calls of other processes. */
  record SecretCheck(String secret) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (secret.equals(headers.get(CallAdmission.AUTHORIZATION))) {
        return next.startCall(call, headers);
      }
      call.close(Status.UNAUTHENTICATED, new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }
}
