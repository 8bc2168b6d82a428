package io.foldlake.rpc;

import io.foldlake.runtime.WorkClass;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** The header of a frame, which carries a part of a message. See docs/formats/transport.md. */
record FrameHeader(
    int protocolVersion,
    OutboundMessage.Kind kind,
    WorkClass workClass,
    int lane,
    long callId,
    int messageBytes,
    int payloadBytes,
    int payloadChecksum) {
  static final int SIZE_BYTES = 28;

  private static final int CHECKSUM_OFFSET = SIZE_BYTES - Integer.BYTES;
  private static final byte MAGIC = (byte) 0xF1;
  private static final int CLASS_SHIFT = 4;
  private static final List<WorkClass> CLASSES = List.of(WorkClass.values());
  private static final List<OutboundMessage.Kind> KINDS = List.of(OutboundMessage.Kind.values());

  /** Writes the header at index 0 of {@code output}, whose position is 0. */
  void encodeTo(ByteBuffer output) {
    output.put(MAGIC).put((byte) protocolVersion).put((byte) KINDS.indexOf(kind));
    output.put((byte) (CLASSES.indexOf(workClass) << CLASS_SHIFT | lane)).putLong(callId);
    output.putInt(messageBytes).putInt(payloadBytes).putInt(payloadChecksum);
    output.putInt(computeChecksum(output.slice(0, CHECKSUM_OFFSET)));
  }

  static FrameHeader decodeHeader(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    byte magic = input.get();
    int protocolVersion = Byte.toUnsignedInt(input.get());
    if (magic != MAGIC) {
      throw new CorruptedFrameException(
          "unsupported frame: magic=0x%02x; expected magic=0x%02x".formatted(magic, MAGIC));
    }
    if (input.getInt(CHECKSUM_OFFSET) != computeChecksum(input.slice(0, CHECKSUM_OFFSET))) {
      throw new CorruptedFrameException("frame header checksum mismatch");
    }
    OutboundMessage.Kind kind = KINDS.get(input.get());
    int classAndLane = Byte.toUnsignedInt(input.get());
    int classIndex = classAndLane >> CLASS_SHIFT;
    int lane = classAndLane & ((1 << CLASS_SHIFT) - 1);
    if (classIndex >= CLASSES.size() || lane >= OutboundMessage.LANE_COUNT) {
      throw new CorruptedFrameException(
          "unsupported frame: class=%d lane=%d".formatted(classIndex, lane));
    }
    var header =
        new FrameHeader(
            protocolVersion,
            kind,
            CLASSES.get(classIndex),
            lane,
            input.getLong(),
            input.getInt(),
            input.getInt(),
            input.getInt());
    if (header.payloadBytes < 0
        || header.payloadBytes > header.messageBytes
        || header.messageBytes > MessageCodec.MAX_MESSAGE_BYTES) {
      throw new CorruptedFrameException("invalid lengths in " + header);
    }
    return header;
  }

  /** Consumes {@code bytes} and returns their CRC-32C. */
  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
