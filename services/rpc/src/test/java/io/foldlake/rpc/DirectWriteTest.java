package io.foldlake.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.runtime.WorkClass;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

@ParameterizedClass
@NullSource
@EnumSource(
    value = SslProvider.class,
    names = {"JDK", "OPENSSL"})
@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
@Timeout(120)
class DirectWriteTest {
  record Payload(int index, ByteBuffer bytes) {}

  private static final RpcMethod<Payload, Payload> ECHO =
      new RpcMethod<>("echo", Payload.class, Payload.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String HOST = "localhost";

  private final SystemScheduler scheduler = new SystemScheduler();
  private final NettyTransport server;
  private final NettyTransport client;

  DirectWriteTest(@Nullable SslProvider provider) throws Exception {
    TransportTls tls = provider == null ? null : createTls(provider);
    server = new NettyTransport(HOST, 0, scheduler, tls);
    client = new NettyTransport(HOST, 0, scheduler, tls);
    server.register(ECHO, payload -> payload);
  }

  @SuppressWarnings("deprecation") // Its replacement is in another Netty module.
  private static TransportTls createTls(SslProvider provider) throws Exception {
    var identity = new io.netty.handler.ssl.util.SelfSignedCertificate(HOST);
    identity.delete();
    return new TransportTls(
        SslContextBuilder.forServer(identity.key(), identity.cert()).sslProvider(provider).build(),
        SslContextBuilder.forClient().trustManager(identity.cert()).sslProvider(provider).build());
  }

  @AfterEach
  void closeTransports() {
    client.close();
    server.close();
    scheduler.close();
  }

  private static Payload createPayload(int index, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new Random(index).nextBytes(bytes);
    return new Payload(index, ByteBuffer.wrap(bytes));
  }

  private CompletableFuture<Payload> callEcho(WorkClass workClass, Payload payload) {
    return client.call(server.getLocalAddress(), ECHO.withWorkClass(workClass), payload, TIMEOUT);
  }

  private static long countDirectWrites(NettyTransport transport) {
    return transport.getCounters().getOrDefault("transport_direct_write_count", 0L);
  }

  private void callUntilBothEndsWriteDirectly() {
    while (countDirectWrites(client) == 0 || countDirectWrites(server) == 0) {
      callEcho(WorkClass.COMMIT, createPayload(0, 1)).join();
      scheduler.sleep(Duration.ofMillis(5));
    }
  }

  @Test
  void interleavesDirectAndQueuedMessagesWithoutCorruption() {
    callUntilBothEndsWriteDirectly();
    IntStream.range(0, 4)
        .mapToObj(seed ->
            scheduler.submit(() -> {
              var random = new Random(seed);
              for (int index = 0; index < 500; index++) {
                Payload payload = createPayload(index, random.nextInt(1 << random.nextInt(21)));
                assertThat(callEcho(WorkClass.COMMIT, payload).join()).isEqualTo(payload);
              }
              return seed;
            }))
        .toList()
        .forEach(Futures::join);
    assertThat(client.getCounters()).containsEntry("transport_connect_count", 1L);
  }

  @Test
  void completesAPartialWriteAndKeepsTheOrderOfCalls() {
    callUntilBothEndsWriteDirectly();
    var resumption = new CompletableFuture<Boolean>();
    List<Integer> receivedIndexes = new CopyOnWriteArrayList<>();
    server.registerAsync(
        ECHO,
        payload -> {
          resumption.join(); // Blocks the I/O thread, so that the socket buffers fill.
          receivedIndexes.add(payload.index());
          return CompletableFuture.completedFuture(payload);
        });
    List<Payload> payloads =
        IntStream.range(0, 100).mapToObj(index -> createPayload(index, 200_000)).toList();
    List<CompletableFuture<Payload>> answers = new ArrayList<>();
    for (Payload payload : payloads) {
      answers.add(callEcho(WorkClass.COMMIT, payload));
      LockSupport.parkNanos(1_000_000);
    }
    resumption.complete(true);
    assertThat(answers.stream().map(Futures::join).toList()).isEqualTo(payloads);
    assertThat(receivedIndexes).isSorted().hasSameSizeAs(payloads);
  }

  @Test
  void failsADirectCallWhenThePeerClosesItsSocket() {
    callUntilBothEndsWriteDirectly();
    var arrival = new CompletableFuture<Boolean>();
    server.registerAsync(
        ECHO,
        _ -> {
          arrival.complete(true);
          return new CompletableFuture<>();
        });
    var call = callEcho(WorkClass.COMMIT, createPayload(0, 1));
    arrival.join();
    server.close();
    // If the duplicate descriptor stayed open, the caller would only detect silence.
    assertThatThrownBy(() -> Futures.join(call)).hasMessageContaining("refused or closed");
  }

  @Test
  void keepsTasksOfALowerPriorityFromTheSocket() {
    for (int index = 0; index < 20; index++) {
      Payload payload = createPayload(index, 1);
      callEcho(WorkClass.CONTROL, payload).join();
      for (WorkClass callClass : List.of(WorkClass.COMMIT, WorkClass.INTERACTIVE)) {
        scheduler.submit(WorkClass.INTERACTIVE, () -> callEcho(callClass, payload).join()).join();
      }
    }
    assertThat(countDirectWrites(client)).isZero();
  }
}
