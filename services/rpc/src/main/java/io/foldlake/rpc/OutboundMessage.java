package io.foldlake.rpc;

import io.foldlake.runtime.WorkClass;
import java.nio.ByteBuffer;
import java.util.List;

/** A message that is being cut into frames. After construction, only one I/O thread uses it. */
final class OutboundMessage {
  /** The meaning of a message; the ordinal is the value in the frame header. */
  enum Kind {
    REQUEST,
    RESPONSE,
    FAILURE,
    PING,
    PONG
  }

  /** Small, medium and large messages have separate queues, which take turns on the socket. */
  static final int LANE_COUNT = 3;

  private static final int MAX_SMALL_BYTES = 32 << 10;
  private static final int MAX_MEDIUM_BYTES = 2 << 20;

  final Kind kind;
  final long callId;
  final int sizeBytes;
  final int lane;
  private final List<ByteBuffer> parts;
  private int partIndex;
  private int remainingBytes;

  OutboundMessage(Kind kind, long callId, List<ByteBuffer> parts) {
    this.kind = kind;
    this.callId = callId;
    this.parts = parts;
    for (ByteBuffer part : parts) {
      remainingBytes += part.remaining();
    }
    sizeBytes = remainingBytes;
    lane = sizeBytes <= MAX_SMALL_BYTES ? 0 : sizeBytes <= MAX_MEDIUM_BYTES ? 1 : 2;
  }

  int getRemainingBytes() {
    return remainingBytes;
  }

  /**
   * Writes a header and the next {@code payloadBytes} of the message at index 0 of {@code frame}.
   */
  void writeFrame(ByteBuffer frame, WorkClass workClass, int payloadBytes) {
    ByteBuffer payload = frame.slice(FrameHeader.SIZE_BYTES, payloadBytes);
    while (payload.hasRemaining()) {
      ByteBuffer part = parts.get(partIndex);
      int length = Math.min(payload.remaining(), part.remaining());
      payload
          .put(payload.position(), part, part.position(), length)
          .position(payload.position() + length);
      if (!part.position(part.position() + length).hasRemaining()) {
        partIndex++;
      }
    }
    int checksum = FrameHeader.computeChecksum(payload.flip());
    new FrameHeader(
            NodeVersion.LOCAL.protocolVersion(),
            kind,
            workClass,
            lane,
            callId,
            sizeBytes,
            payloadBytes,
            checksum)
        .encodeTo(frame);
    remainingBytes -= payloadBytes;
  }
}
