package io.foldlake.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.runtime.WorkClass;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the class in frames against docs/formats/transport.md, and the counters by class. */
class WorkClassTransportTest {
  record Payload(ByteBuffer bytes) {}

  private static final RpcMethod<Payload, WorkClass> GET_CLASS =
      new RpcMethod<>("test.getClass", Payload.class, WorkClass.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SystemScheduler scheduler = new SystemScheduler();
  private final NettyTransport server = new NettyTransport("127.0.0.1", 0, scheduler);
  private final NettyTransport client = new NettyTransport("127.0.0.1", 0, scheduler);

  WorkClassTransportTest() {
    server.register(GET_CLASS, _ -> scheduler.getWorkClass());
  }

  @AfterEach
  void closeTransports() {
    client.close();
    server.close();
    scheduler.close();
  }

  private WorkClass callServer(NettyTransport caller, WorkClass workClass, int sizeBytes) {
    return Futures.join(
        caller.call(
            server.getLocalAddress(),
            GET_CLASS.withWorkClass(workClass),
            new Payload(ByteBuffer.allocate(sizeBytes)),
            TIMEOUT));
  }

  @ParameterizedTest
  @CsvSource({
    "CONTROL,10,0x00",
    "COMMIT,10,0x10",
    "INTERACTIVE,600000,0x21",
    "BULK,3000000,0x32",
    "BACKGROUND,10,0x40"
  })
  void writesTheClassIntoEveryFrame(WorkClass workClass, int sizeBytes, int expectedByte)
      throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var _ =
          client.call(
              "127.0.0.1:" + listener.getLocalPort(),
              GET_CLASS.withWorkClass(workClass),
              new Payload(ByteBuffer.allocate(sizeBytes)),
              TIMEOUT);
      try (Socket socket = listener.accept()) {
        var input = new DataInputStream(socket.getInputStream());
        for (int payloadBytes = 0; payloadBytes < sizeBytes; ) {
          ByteBuffer header = ByteBuffer.wrap(input.readNBytes(28));
          boolean isPing = header.get(2) == 3;
          assertThat(header.get(1)).isEqualTo((byte) NodeVersion.PROTOCOL_VERSION);
          assertThat(header.get(3)).isEqualTo((byte) (isPing ? expectedByte & 0xF0 : expectedByte));
          input.skipNBytes(header.getInt(16));
          payloadBytes += header.getInt(16);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0x50, 0x80, 0xF0, 0x13})
  void refusesAnUnknownClassOrLane(int classAndLane) {
    byte[] header = new byte[28];
    ByteBuffer output = ByteBuffer.wrap(header).putInt(0xF1020000 | classAndLane);
    var checksum = new CRC32C();
    checksum.update(header, 0, 24);
    output.putInt(24, (int) checksum.getValue());
    assertThatThrownBy(() -> FrameHeader.decodeHeader(header))
        .hasMessageContaining("class=%d lane=%d", classAndLane >> 4, classAndLane & 15);
  }

  @ParameterizedTest
  @EnumSource
  void countsALargeFirstCallInItsClassAtBothEnds(WorkClass workClass) {
    assertThat(callServer(client, workClass, 3_000_000)).isEqualTo(workClass);
    // The I/O threads count a read after they have handled it.
    client.close();
    server.close();

    Map<String, Long> callerCounters = client.getCounters();
    String prefix = "transport_" + workClass.getLabel();
    assertThat(callerCounters.get(prefix + "_sent_bytes")).isBetween(3_000_000L, 3_002_000L);
    assertThat(server.getCounters().get(prefix + "_received_bytes"))
        .isBetween(3_000_000L, 3_002_000L);
    for (Map<String, Long> counters : List.of(callerCounters, server.getCounters())) {
      for (String suffix : List.of("_sent_bytes", "_received_bytes")) {
        assertThat(counters.get(prefix + suffix))
            .isPositive()
            .isEqualTo(counters.get("transport" + suffix));
      }
    }
  }

  @Test
  void opensOneConnectionForEachClassAndCountsRemoteCallsByMethod() {
    for (WorkClass workClass : WorkClass.values()) {
      callServer(client, workClass, 1000);
      callServer(client, workClass, 1000);
      assertThat(callServer(server, workClass, 1000)).isEqualTo(workClass);
    }
    assertThat(client.getCounters())
        .containsEntry("transport_call_count", 10L)
        .containsEntry("call_test_get_class_count", 10L);
    assertThat(client.getCounters().get("transport_connect_count")).isGreaterThanOrEqualTo(5);
    assertThat(client.getCounters().get("call_test_get_class_bytes")).isBetween(10_000L, 11_000L);
    assertThat(server.getCounters()).containsEntry("transport_call_count", 0L);
  }
}
