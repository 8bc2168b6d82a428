package io.foldlake.rpc;

import static java.util.Objects.requireNonNull;

import io.foldlake.runtime.WorkClass;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reassembles messages, copying each byte once: from the socket buffer to its message's array. */
@SuppressWarnings("ByteBufferBackingArray") // It allocates every buffer whose array it uses.
final class FrameReader {
  private final ReceiveQuota quota;
  private final BiConsumer<FrameHeader, byte[]> messageConsumer;
  private final ByteBuffer headerBuffer = ByteBuffer.allocate(FrameHeader.SIZE_BYTES);
  private final @Nullable ByteBuffer[] messagesByLane = new ByteBuffer[OutboundMessage.LANE_COUNT];
  private @Nullable FrameHeader header;

  /** The class of the latest frame, which is known before its message is complete. */
  WorkClass workClass = WorkClass.COMMIT;

  FrameReader(ReceiveQuota quota, BiConsumer<FrameHeader, byte[]> messageConsumer) {
    this.quota = quota;
    this.messageConsumer = messageConsumer;
  }

  /** Consumes all of {@code input}. Throws if it is not a sequence of valid frames. */
  void readFrames(ByteBuf input) {
    while (input.isReadable()) {
      if (header == null) {
        if (!fillBuffer(headerBuffer, input)) {
          return;
        }
        header = FrameHeader.decodeHeader(headerBuffer.clear().array());
        workClass = header.workClass();
        startFrame(header);
      }
      FrameHeader frame = header;
      ByteBuffer message = requireNonNull(messagesByLane[frame.lane()]);
      if (!fillBuffer(message, input)) {
        return;
      }
      ByteBuffer payload =
          message.slice(message.position() - frame.payloadBytes(), frame.payloadBytes());
      if (FrameHeader.computeChecksum(payload) != frame.payloadChecksum()) {
        throw new CorruptedFrameException("payload checksum mismatch in " + frame);
      }
      header = null;
      if (message.position() == message.capacity()) {
        messagesByLane[frame.lane()] = null;
        quota.releaseBytes(message.capacity());
        messageConsumer.accept(frame, message.array());
      }
    }
  }

  void discardPartialMessages() {
    for (ByteBuffer message : messagesByLane) {
      if (message != null) {
        quota.releaseBytes(message.capacity());
      }
    }
    Arrays.fill(messagesByLane, null);
  }

  private void startFrame(FrameHeader frame) {
    ByteBuffer message = messagesByLane[frame.lane()];
    if (message == null) {
      quota.acquireBytes(frame.messageBytes());
      message = ByteBuffer.allocate(frame.messageBytes());
      messagesByLane[frame.lane()] = message;
    }
    message.limit(message.position() + frame.payloadBytes());
  }

  /** Returns whether {@code target} is full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
    int length = Math.min(target.remaining(), input.readableBytes());
    input.readBytes(target.array(), target.position(), length);
    return !target.position(target.position() + length).hasRemaining();
  }
}
