package io.foldlake.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.runtime.WorkClass;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyTransportTest {
  record Wrapper(@JsonValue ByteBuffer bytes) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Wrapper {}
  }

  record Payload(boolean isMarked, List<ByteBuffer> buffers, Wrapper wrapper) {}

  private static final RpcMethod<Payload, Payload> ECHO =
      new RpcMethod<>("echo", Payload.class, Payload.class);
  private static final RpcMethod<Payload, Long> COUNT_BYTES =
      new RpcMethod<>("countBytes", Payload.class, Long.class);
  private static final RpcMethod<Empty, Empty> OTHER =
      new RpcMethod<>("other", Empty.class, Empty.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SystemScheduler scheduler = new SystemScheduler();
  private final NettyTransport server = new NettyTransport("127.0.0.1", 0, scheduler);
  private final NettyTransport client = new NettyTransport("127.0.0.1", 0, scheduler);
  private final String address = server.getLocalAddress();

  @BeforeEach
  void registerHandlers() {
    server.register(ECHO, payload -> payload);
    server.registerAsync(
        COUNT_BYTES,
        payload ->
            CompletableFuture.completedFuture(
                payload.buffers().stream().mapToLong(ByteBuffer::remaining).sum()));
  }

  @AfterEach
  void closeTransports() {
    client.close();
    server.close();
    scheduler.close();
  }

  private static Payload createPayload(int mebibyteCount) {
    return new Payload(
        true,
        Collections.nCopies(mebibyteCount, ByteBuffer.allocate(1 << 20)),
        new Wrapper(ByteBuffer.allocate(3)));
  }

  private static ByteBuffer generateBuffer(Random random) {
    byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(22))];
    random.nextBytes(bytes);
    ByteBuffer buffer =
        random.nextBoolean()
            ? ByteBuffer.wrap(bytes)
            : ByteBuffer.allocateDirect(bytes.length).put(bytes);
    return random.nextBoolean() ? buffer.position(1) : buffer.position(0).asReadOnlyBuffer();
  }

  @Test
  void deliversConcurrentMessagesOfAllSizesUnchanged() {
    var random = new Random(1);
    List<Payload> payloads =
        Stream.generate(() ->
                new Payload(
                    random.nextBoolean(),
                    Stream.generate(() -> generateBuffer(random)).limit(random.nextInt(8)).toList(),
                    new Wrapper(generateBuffer(random))))
            .limit(300)
            .toList();
    var answers =
        payloads.stream().map(payload -> client.call(address, ECHO, payload, TIMEOUT)).toList();
    assertThat(answers.stream().map(Futures::join).toList()).isEqualTo(payloads);
    assertThat(answers.getFirst().join().wrapper().bytes().hasArray()).isTrue();
  }

  @Test
  void carriesTheLargestObjectAndRefusesMessagesPastTheLimit() {
    assertThat(Futures.join(client.call(address, COUNT_BYTES, createPayload(513), TIMEOUT)))
        .isEqualTo(513L << 20);
    assertThatThrownBy(
            () -> Futures.join(client.call(address, COUNT_BYTES, createPayload(5000), TIMEOUT)))
        .hasMessageStartingWith("LIMIT_EXCEEDED");
  }

  @Test
  void passesLocalRequestsByReference() {
    Payload payload = createPayload(1);
    assertThat(Futures.join(server.call(address, ECHO, payload, TIMEOUT))).isSameAs(payload);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsFailuresByType(boolean isLocal) {
    Transport caller = isLocal ? server : client;
    assertThatThrownBy(() -> Futures.join(caller.call(address, OTHER, new Empty(), TIMEOUT)))
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("no handler");
    server.register(
        OTHER,
        _ -> {
          throw new FoldlakeException(ErrorCode.BACKPRESSURE, "bucket=3");
        });
    assertThatThrownBy(() -> Futures.join(caller.call(address, OTHER, new Empty(), TIMEOUT)))
        .isInstanceOf(FoldlakeException.class)
        .hasMessage("BACKPRESSURE: bucket=3");
    server.registerAsync(
        OTHER,
        _ -> {
          throw new IllegalStateException("defect");
        });
    assertThatThrownBy(() -> Futures.join(caller.call(address, OTHER, new Empty(), TIMEOUT)))
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("defect");
    server.registerAsync(OTHER, _ -> new CompletableFuture<>());
    assertThatThrownBy(
            () -> Futures.join(caller.call(address, OTHER, new Empty(), Duration.ofMillis(50))))
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("timeout_ms=50");
  }

  @Test
  void failsWithoutTimeoutWhileThePeerIsDownAndReconnects() {
    var hasArrived = new CompletableFuture<Boolean>();
    server.registerAsync(
        OTHER,
        _ -> {
          hasArrived.complete(true);
          return new CompletableFuture<>();
        });
    var pendingCall = client.call(address, OTHER, new Empty(), TIMEOUT);
    hasArrived.join();
    server.close();
    assertThatThrownBy(() -> Futures.join(pendingCall))
        .isInstanceOf(RpcException.class)
        .hasMessageNotContaining("timeout_ms");
    assertThatThrownBy(() -> Futures.join(client.call(address, OTHER, new Empty(), TIMEOUT)))
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("refused");
    try (var restarted =
        new NettyTransport("127.0.0.1", Integer.parseInt(address.split(":")[1]), scheduler)) {
      restarted.register(OTHER, request -> request);
      assertThat(Futures.join(client.call(address, OTHER, new Empty(), TIMEOUT)))
          .isEqualTo(new Empty());
    }
  }

  @Test
  void smallCallPassesLargeCall() throws IOException {
    try (var proxy = new FaultInjectingProxy(address)) {
      proxy.setDelayPerRead(5);
      var largeCall = client.call(proxy.getAddress(), COUNT_BYTES, createPayload(200), TIMEOUT);
      for (int callIndex = 0; callIndex < 3; callIndex++) {
        assertThat(
                Futures.join(
                    client.call(proxy.getAddress(), COUNT_BYTES, createPayload(0), TIMEOUT)))
            .isZero();
      }
      assertThat(largeCall).isNotDone();
    }
  }

  @Test
  void keepsConnectionWhoseTlsHandshakeIsQueued() throws IOException {
    SslContext context = SslContextBuilder.forClient().build();
    try (var peer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var caller =
            new NettyTransport("127.0.0.1", 0, scheduler, new TransportTls(context, context))) {
      String peerAddress = "127.0.0.1:" + peer.getLocalPort();
      var _ = caller.call(peerAddress, ECHO, createPayload(0), Duration.ofMillis(1));
      try (var _ = peer.accept()) {
        for (int attempt = 0; attempt < 3; attempt++) {
          assertThatThrownBy(() ->
                  Futures.join(
                      caller.call(peerAddress, ECHO, createPayload(0), Duration.ofMillis(1200))))
              .isInstanceOf(RpcException.class);
        }
        // On a saturated machine, the first connection can be replaced before it is established.
        assertThat(caller.getCounters().get("transport_connect_count")).isBetween(1L, 2L);
      }
    }
  }

  @Test
  void replacesSilentConnection() throws IOException {
    try (var proxy = new FaultInjectingProxy(address)) {
      Futures.join(client.call(proxy.getAddress(), ECHO, createPayload(0), TIMEOUT));
      proxy.stallOpenConnections();
      int timeoutCount = 0;
      while (timeoutCount < 30
          && client
                  .call(proxy.getAddress(), ECHO, createPayload(0), Duration.ofMillis(300))
                  .exceptionally(_ -> null)
                  .join()
              == null) {
        timeoutCount++;
      }
      assertThat(timeoutCount).isBetween(1, 29);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsConnectionToSlowPeer() throws IOException {
    try (var proxy = new FaultInjectingProxy(address)) {
      Futures.join(client.call(proxy.getAddress(), ECHO, createPayload(0), TIMEOUT));
      Long connectCount = client.getCounters().get("transport_connect_count");
      proxy.stallOpenConnections();
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() ->
                Futures.join(
                    client.call(
                        proxy.getAddress(), ECHO, createPayload(0), Duration.ofMillis(1500))))
            .isInstanceOf(RpcException.class);
      }
      assertThat(client.getCounters()).containsEntry("transport_connect_count", connectCount);
    }
  }

  @Test
  void releasesTheQuotaOfTruncatedMessages() {
    var quota = new ReceiveQuota(100_000);
    ByteBuffer header = ByteBuffer.allocate(FrameHeader.SIZE_BYTES);
    new FrameHeader(
            NodeVersion.PROTOCOL_VERSION,
            OutboundMessage.Kind.REQUEST,
            WorkClass.COMMIT,
            1,
            1,
            60_000,
            60_000,
            0)
        .encodeTo(header);
    var first = new FrameReader(quota, (_, _) -> {});
    first.readFrames(Unpooled.wrappedBuffer(header.array()));
    assertThatThrownBy(() ->
            new FrameReader(quota, (_, _) -> {}).readFrames(Unpooled.wrappedBuffer(header.array())))
        .hasMessageContaining("limit_bytes=100000");
    first.discardPartialMessages();
    new FrameReader(quota, (_, _) -> {}).readFrames(Unpooled.wrappedBuffer(header.array()));
  }

  @Test
  void keepsCallWhoseHandlerIsSlow() {
    server.register(
        OTHER,
        request -> {
          scheduler.sleep(Duration.ofSeconds(2));
          return request;
        });
    assertThat(Futures.join(client.call(address, OTHER, new Empty(), TIMEOUT)))
        .isEqualTo(new Empty());
  }

  @Test
  void boundsBytesQueuedForStalledPeer() throws IOException {
    try (var proxy = new FaultInjectingProxy(address);
        var caller = new NettyTransport("127.0.0.1", "127.0.0.1", 0, scheduler, null, 100 << 20)) {
      Futures.join(caller.call(proxy.getAddress(), ECHO, createPayload(0), TIMEOUT));
      proxy.stallOpenConnections();
      var _ = caller.call(proxy.getAddress(), ECHO, createPayload(120), TIMEOUT);
      assertThatThrownBy(
              () -> Futures.join(caller.call(proxy.getAddress(), ECHO, createPayload(10), TIMEOUT)))
          .hasMessageContaining("send queue is full");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 13, 100, 500_000})
  void neverDeliversCorruptedBytes(int corruptedOffset) throws IOException {
    try (var proxy = new FaultInjectingProxy(address)) {
      proxy.corruptByteAfter(corruptedOffset);
      assertThatThrownBy(
              () -> Futures.join(client.call(proxy.getAddress(), ECHO, createPayload(1), TIMEOUT)))
          .isInstanceOf(RpcException.class)
          .hasMessageNotContaining("timeout_ms");
      assertThat(Futures.join(client.call(proxy.getAddress(), ECHO, createPayload(1), TIMEOUT)))
          .isEqualTo(createPayload(1));
    }
  }
}
