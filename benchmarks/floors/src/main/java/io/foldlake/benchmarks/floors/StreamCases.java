package io.foldlake.benchmarks.floors;

import com.google.common.util.concurrent.MoreExecutors;
import io.foldlake.rpc.TransportTls;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.FlightGrpcUtils;
import org.apache.arrow.flight.NoOpFlightProducer;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.auth.ServerAuthHandler;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * One message to each of 16 streams on separate connections, as a snapshot reaches subtasks. The
 * next messages follow when all have arrived, so each has a write of its own.
 */
final class StreamCases {
  private static final int STREAM_COUNT = 16;

  private static final MethodDescriptor<byte[], byte[]> METHOD =
      MethodDescriptor.newBuilder(new BytesMarshaller(), new BytesMarshaller())
          .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
          .setFullMethodName("floors/stream")
          .build();

  private StreamCases() {}

  static void measureCases(Meter meter) throws Exception {
    for (int sizeBytes : List.of(1 << 10, 16 << 10, 256 << 10)) {
      for (Encryption encryption : List.of(Encryption.PLAIN, Encryption.BORINGSSL)) {
        String prefix = "delivery of %d bytes: %s, ".formatted(sizeBytes, encryption);
        meter.measureCase(
            prefix + "gRPC",
            resources -> new Streams(resources, encryption).openGrpcStreams(sizeBytes));
        meter.measureCase(
            prefix + "Flight",
            resources -> new Streams(resources, encryption).openFlightStreams(sizeBytes));
      }
    }
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] bytes) {
      return new ByteArrayInputStream(bytes);
    }

    @Override
    public byte[] parse(InputStream input) {
      try {
        byte[] bytes = new byte[input.available()];
        new DataInputStream(input).readFully(bytes);
        return bytes;
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /** A server on one event loop, and clients that copy each message and do not decode it. */
  private static final class Streams {
    private final Resources resources;
    private final @Nullable TransportTls tls;
    private final List<Runnable> senders = new CopyOnWriteArrayList<>();
    private final Semaphore openedStreams = new Semaphore(0);
    private final Phaser arrivals = new Phaser(STREAM_COUNT + 1);

    Streams(Resources resources, Encryption encryption) throws Exception {
      this.resources = resources;
      tls = encryption.createContexts(GrpcSslContexts::configure);
    }

    Meter.Operations openGrpcStreams(int sizeBytes) throws Exception {
      byte[] message = new byte[sizeBytes];
      var service =
          ServerServiceDefinition.builder("floors")
              .addMethod(
                  METHOD,
                  ServerCalls.asyncServerStreamingCall(
                      (_, observer) -> addSender(() -> observer.onNext(message))))
              .build();
      return openStreams(service, METHOD, sizeBytes);
    }

    @SuppressWarnings("deprecation") // createFlightService requires the earlier ServerAuthHandler.
    Meter.Operations openFlightStreams(int sizeBytes) throws Exception {
      var allocator = resources.addResource(new RootAllocator());
      var batch = resources.addResource(VectorSchemaRoot.of(new BigIntVector("value", allocator)));
      batch.setRowCount(sizeBytes / Long.BYTES);
      var producer =
          new NoOpFlightProducer() {
            @Override
            public void getStream(
                CallContext context, Ticket ticket, ServerStreamListener listener) {
              listener.setUseZeroCopy(true);
              listener.start(batch);
              addSender(listener::putNext);
            }
          };
      var service =
          FlightGrpcUtils.createFlightService(
              allocator,
              producer,
              ServerAuthHandler.NO_OP,
              MoreExecutors.newDirectExecutorService());
      return openStreams(
          service.bindService(),
          METHOD.toBuilder().setFullMethodName("arrow.flight.protocol.FlightService/DoGet").build(),
          sizeBytes);
    }

    private void addSender(Runnable sender) {
      senders.add(sender);
      openedStreams.release();
    }

    private Meter.Operations openStreams(
        ServerServiceDefinition service, MethodDescriptor<byte[], byte[]> method, int sizeBytes)
        throws Exception {
      var serverLoop =
          resources.startEventLoop(Meter.SERVER_THREAD_NAME, EpollIoHandler.newFactory());
      var clientLoop = resources.startEventLoop("client", EpollIoHandler.newFactory());
      Server server =
          NettyServerBuilder.forAddress(Resources.createListenAddress())
              .bossEventLoopGroup(serverLoop)
              .workerEventLoopGroup(serverLoop)
              .channelType(EpollServerSocketChannel.class)
              .sslContext(tls == null ? null : tls.serverContext())
              .directExecutor()
              .addService(service)
              .build()
              .start();
      resources.addResource(() -> server.shutdownNow().awaitTermination());
      for (int index = 0; index < STREAM_COUNT; index++) {
        var builder =
            NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
                .overrideAuthority(Encryption.HOST)
                .eventLoopGroup(clientLoop)
                .channelType(EpollSocketChannel.class)
                .directExecutor();
        ManagedChannel channel =
            (tls == null ? builder.usePlaintext() : builder.sslContext(tls.clientContext()))
                .build();
        resources.addResource(() -> channel.shutdownNow().awaitTermination(1, TimeUnit.MINUTES));
        startCall(channel.newCall(method, CallOptions.DEFAULT), sizeBytes);
      }
      if (!openedStreams.tryAcquire(STREAM_COUNT, 1, TimeUnit.MINUTES)) {
        throw new IOException(
            "Only %d of %d streams opened".formatted(senders.size(), STREAM_COUNT));
      }
      return () -> {
        serverLoop.execute(() -> senders.forEach(Runnable::run));
        arrivals.awaitAdvanceInterruptibly(arrivals.arrive(), 1, TimeUnit.MINUTES);
        return STREAM_COUNT;
      };
    }

    private void startCall(ClientCall<byte[], byte[]> call, int sizeBytes) {
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onMessage(byte[] message) {
              // Flight's schema message is shorter than any batch.
              if (message.length >= sizeBytes) {
                arrivals.arrive();
              }
            }
          },
          new Metadata());
      call.sendMessage(new byte[0]);
      call.halfClose();
      call.request(Integer.MAX_VALUE);
    }
  }
}
