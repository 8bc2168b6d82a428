package io.foldlake.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.SystemScheduler;
import io.foldlake.runtime.WorkClass;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeVersionTest {
  record EarlierRequest(String key) {}

  record LaterRequest(String key, long addedLimit) {}

  static byte[] encodeMessage(String methodName, Object value) {
    List<ByteBuffer> parts = MessageCodec.encodeMessage(methodName, value);
    ByteBuffer message = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(message::put);
    byte[] bytes = new byte[message.capacity()];
    message.get(0, bytes);
    return bytes;
  }

  @Test
  void refusesAnUnknownField() {
    byte[] message = encodeMessage("", new LaterRequest("a", 7));
    assertThatThrownBy(() -> MessageCodec.decodeMessage(message, EarlierRequest.class))
        .hasMessageContainingAll("EarlierRequest", "component_count=1");
  }

  @ParameterizedTest
  @CsvSource({
    "0, other, RESPONSE",
    "-1, other, FAILURE",
    "1, other, FAILURE",
    "-1, coordinator.getVersions, RESPONSE",
    "2, coordinator.getVersions, RESPONSE"
  })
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
