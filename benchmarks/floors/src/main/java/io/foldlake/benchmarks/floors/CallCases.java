package io.foldlake.benchmarks.floors;

import io.foldlake.rpc.Empty;
import io.foldlake.rpc.NettyTransport;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.TransportTls;
import io.foldlake.runtime.SystemScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A request and its small answer over loopback. The CPU time is that of both ends. */
final class CallCases {
  /** The calls that follow each other without a return to the measuring thread. */
  static final int CHAIN_LENGTH = 200;

  private record Request(String name, long snapshotId, ByteBuffer content) {}

  private record Load(int requestBytes, int inFlightCount) {}

  private static final RpcMethod<Request, Empty> METHOD =
      new RpcMethod<>("floors.call", Request.class, Empty.class);

  private CallCases() {}

  static void measureCases(Meter meter) throws Exception {
    for (Load load : List.of(new Load(256, 32), new Load(256, 1), new Load(256 << 10, 1))) {
      String prefix =
          "call of %d bytes, %d in flight: ".formatted(load.requestBytes, load.inFlightCount);
      if (load.inFlightCount == 1) {
        meter.measureCase(
            prefix + "PLAIN, blocking socket", resources -> openSocketCalls(resources, load));
      }
      for (Encryption encryption : Encryption.values()) {
        for (boolean usesEpoll : List.of(false, true)) {
          meter.measureCase(
              prefix + encryption + (usesEpoll ? ", epoll" : ", NIO"),
              resources ->
                  new NettyCalls(
                      resources, usesEpoll, encryption, load.requestBytes, load.inFlightCount));
        }
        meter.measureCase(
            prefix + encryption + ", Foldlake's Transport, asynchronous",
            resources -> {
              var call = openTransport(resources, encryption, load, false);
              return () -> {
                Stream.generate(() -> chainCalls(call))
                    .limit(load.inFlightCount)
                    .toList()
                    .forEach(CompletableFuture::join);
                return CHAIN_LENGTH * load.inFlightCount;
              };
            });
        if (load.inFlightCount == 1) {
          meter.measureCase(
              prefix + encryption + ", Foldlake's Transport, blocking",
              resources -> {
                var call = openTransport(resources, encryption, load, true);
                return () -> {
                  call.get().join();
                  return 1;
                };
              });
        }
      }
    }
  }

  private static Meter.Operations openSocketCalls(Resources resources, Load load)
      throws IOException {
    SocketPeer peer = new SocketPeer(resources, load.requestBytes, _ -> {});
    ByteBuffer request = SocketPeer.allocateAligned(load.requestBytes);
    return () -> {
      peer.sendRequest(request);
      peer.awaitAnswer();
      return 1;
    };
  }

  private static CompletableFuture<Empty> chainCalls(Supplier<CompletableFuture<Empty>> call) {
    CompletableFuture<Empty> last = call.get();
    for (int index = 1; index < CHAIN_LENGTH; index++) {
      last = last.thenCompose(_ -> call.get());
    }
    return last;
  }

  private static Supplier<CompletableFuture<Empty>> openTransport(
      Resources resources, Encryption encryption, Load load, boolean hasBlockingHandler)
      throws Exception {
    var scheduler = resources.addResource(new SystemScheduler());
    TransportTls tls = encryption.createContexts(builder -> builder);
    var server = resources.addResource(new NettyTransport(Encryption.HOST, 0, scheduler, tls));
    var client = resources.addResource(new NettyTransport(Encryption.HOST, 0, scheduler, tls));
    if (hasBlockingHandler) {
      server.register(METHOD, _ -> new Empty());
    } else {
      server.registerAsync(METHOD, _ -> CompletableFuture.completedFuture(new Empty()));
    }
    var request = new Request("shipments", 1, ByteBuffer.allocate(load.requestBytes));
    return () -> client.call(server.getLocalAddress(), METHOD, request, Duration.ofSeconds(10));
  }
}
