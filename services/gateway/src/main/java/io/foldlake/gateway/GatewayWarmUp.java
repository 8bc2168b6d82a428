package io.foldlake.gateway;

import com.google.protobuf.ByteString;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.ColumnEncoder;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.RowBatch;
import io.foldlake.gateway.call.CallAdmission;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.gateway.call.NodeDescriber;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.TableService;
import io.foldlake.sql.ProcessMemory;
import io.foldlake.sql.SqlLimits;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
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
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/**
 * Looks up keys through a temporary gateway, so that the JVM has loaded the thousand classes of
 * that path before a client's first request. See journal/lookup-path.md.
 */
public final class GatewayWarmUp {
  private static final long MEMORY_BYTES = 8 << 20;
  private static final int REQUEST_COUNT = 20;
  private static final int TIMEOUT_SECONDS = 60;

  private GatewayWarmUp() {}

  /**
   * Blocks. The gateway listens on a free loopback port, and refuses calls without a random secret
   * that never leaves this process.
   */
  public static void lookUpRows(
      TableService tables, Scheduler scheduler, String tableName, RowBatch keyRows) {
    String secret = UUID.randomUUID().toString();
    Path unusedDirectory = Path.of(UUID.randomUUID().toString());
    InetAddress host = InetAddress.getLoopbackAddress();
    try (var gateway =
        new FlightGateway(
            tables,
            scheduler,
            new InetSocketAddress(host, 0),
            MEMORY_BYTES,
            0,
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
        var keyColumns = tables.openTable(tableName, null).getDefinition().schema().getKeyColumns();
        runExchange(
            channel, secret, encodeCommand(tableName, keyColumns), encodeKeys(keyColumns, keyRows));
      } catch (StatusException | InterruptedException e) {
        throw new IllegalStateException("the lookup of table=" + tableName + " failed: " + e, e);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static void runExchange(
      ManagedChannel channel, String secret, Flight.FlightData command, Flight.FlightData keys)
      throws StatusException, InterruptedException {
    Metadata headers = new Metadata();
    headers.put(CallAdmission.AUTHORIZATION, secret);
    BlockingClientCall<Flight.FlightData, Flight.FlightData> call =
        ClientCalls.blockingBidiStreamingCall(
            ClientInterceptors.intercept(
                channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
            FlightServiceGrpc.getDoExchangeMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    call.write(command);
    for (int request = 0; request < REQUEST_COUNT; request++) {
      call.write(keys);
    }
    call.halfClose();
    while (call.read() != null) {
      // The rows are not needed, and a failure of the call is thrown.
    }
  }

  private static Flight.FlightData encodeCommand(String tableName, List<ColumnDefinition> columns) {
    byte[] command = JsonRequest.encodeJson(Map.of("op", "lookup", "table", tableName));
    return Flight.FlightData.newBuilder()
        .setFlightDescriptor(
            Flight.FlightDescriptor.newBuilder()
                .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                .setCmd(ByteString.copyFrom(command)))
        .setDataHeader(
            ByteString.copyFrom(
                MessageSerializer.serializeMetadata(
                    ArrowTypes.toArrowSchema(columns, false, Map.of()), IpcOption.DEFAULT)))
        .build();
  }

  private static Flight.FlightData encodeKeys(List<ColumnDefinition> columns, RowBatch keyRows) {
    ByteBuffer body = ByteBuffer.allocate(ColumnEncoder.getEncodedBytes(columns, keyRows));
    EncodedBatch batch = ColumnEncoder.encodeBatch(columns, keyRows, body);
    return Flight.FlightData.newBuilder()
        .setDataHeader(ByteString.copyFrom(batch.encodeHeader()))
        .setDataBody(ByteString.copyFrom(body.flip()))
        .build();
  }

  /** A lookup describes no node. */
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
