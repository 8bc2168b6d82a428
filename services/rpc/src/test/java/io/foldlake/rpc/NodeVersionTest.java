package io.foldlake.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.SystemScheduler;
import io.foldlake.runtime.WorkClass;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeVersionTest {
  record EarlierRequest(String key) {}

  record LaterRequest(String key, @Nullable List<String> addedColumns, long addedLimit) {}

  private static byte[] encodeMessage(String methodName, Object value) {
    List<ByteBuffer> parts = MessageCodec.encodeMessage(methodName, value);
    ByteBuffer message = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(message::put);
    byte[] bytes = new byte[message.capacity()];
    message.get(0, bytes);
    return bytes;
  }

  @Test
  void decodesMessagesWithAddedAndMissingFields() {
    byte[] laterMessage = encodeMessage("", new LaterRequest("a", List.of("b"), 7));
    assertThat(MessageCodec.decodeMessage(laterMessage, EarlierRequest.class))
        .isEqualTo(new EarlierRequest("a"));
    byte[] earlierMessage = encodeMessage("", new EarlierRequest("a"));
    assertThat(MessageCodec.decodeMessage(earlierMessage, LaterRequest.class))
        .isEqualTo(new LaterRequest("a", null, 0));
  }

  @ParameterizedTest
  @CsvSource({
    "2, 1, false",
    "2, 2, true",
    "2, 3, true",
    "3, 2, true",
    "2, 4, false",
    "4, 2, false"
  })
  void runsOnlyWithAdjacentVersions(int localVersion, int peerVersion, boolean isCompatible) {
    assertThat(new NodeVersion("", localVersion).isCompatibleWith(peerVersion))
        .isEqualTo(isCompatible);
  }

  @ParameterizedTest
  @CsvSource({"1, other, RESPONSE", "2, other, FAILURE", "2, coordinator.getVersions, RESPONSE"})
  void answersIncompatibleCallerOnlyWithVersions(
      int versionOffset, String methodName, OutboundMessage.Kind expectedKind) throws IOException {
    int callerVersion = NodeVersion.PROTOCOL_VERSION + versionOffset;
    byte[] request = encodeMessage(methodName, new Empty());
    byte[] header = new byte[FrameHeader.SIZE_BYTES];
    int checksum = FrameHeader.computeChecksum(ByteBuffer.wrap(request));
    new FrameHeader(
            callerVersion,
            OutboundMessage.Kind.REQUEST,
            WorkClass.COMMIT,
            0,
            1,
            request.length,
            request.length,
            checksum)
        .encodeTo(ByteBuffer.wrap(header));
    try (var scheduler = new SystemScheduler();
        var server = new NettyTransport("127.0.0.1", 0, scheduler);
        var socket =
            new Socket(
                InetAddress.ofLiteral("127.0.0.1"),
                URI.create("//" + server.getLocalAddress()).getPort())) {
      server.register(new RpcMethod<>(methodName, Empty.class, Empty.class), empty -> empty);
      socket.getOutputStream().write(header);
      socket.getOutputStream().write(request);

      FrameHeader answer =
          FrameHeader.decodeHeader(socket.getInputStream().readNBytes(header.length));
      assertThat(answer.kind()).isEqualTo(expectedKind);
      if (expectedKind == OutboundMessage.Kind.FAILURE) {
        byte[] body = socket.getInputStream().readNBytes(answer.payloadBytes());
        assertThat(MessageCodec.decodeMessage(body, Failure.class).detail())
            .contains(
                "protocol_version=" + callerVersion,
                "protocol_version=" + NodeVersion.PROTOCOL_VERSION);
      }
    }
  }
}
