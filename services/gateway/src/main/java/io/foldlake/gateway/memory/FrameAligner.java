package io.foldlake.gateway.memory;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * Copies the payload of an HTTP/2 frame that spans TLS records into a buffer of its exact size.
 * Netty's decoder would concatenate the records, and a message would retain up to twice its size.
 */
final class FrameAligner extends ChannelInboundHandlerAdapter {
  private static final int PREFACE_BYTES = 24;
  private static final int LENGTH_FIELD_BYTES = 3;

  /** The offset of the next byte in its frame header; negative in the connection preface. */
  private int headerOffset = -PREFACE_BYTES;

  private int payloadBytes;
  private @Nullable ByteBuf partialPayload;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      fillPayload(context, input);
      int startIndex = input.readerIndex();
      skipCompleteFrames(input);
      if (input.readerIndex() > startIndex) {
        context.fireChannelRead(input.retainedSlice(startIndex, input.readerIndex() - startIndex));
      }
      if (headerOffset == FRAME_HEADER_LENGTH) {
        // The decoder has rejected the header of a larger frame, and discards all further input.
        int capacity = Math.min(payloadBytes, DEFAULT_MAX_FRAME_SIZE);
        partialPayload = context.alloc().directBuffer(capacity, capacity);
        resetHeader();
        fillPayload(context, input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (partialPayload != null) {
      partialPayload.release();
      partialPayload = null;
    }
  }

  private void fillPayload(ChannelHandlerContext context, ByteBuf input) {
    ByteBuf payload = partialPayload;
    if (payload != null) {
      payload.writeBytes(input, Math.min(payload.writableBytes(), input.readableBytes()));
      if (!payload.isWritable()) {
        partialPayload = null;
        context.fireChannelRead(payload);
      }
    }
  }

  /** Stops at the end of {@code input}, or after the header of a frame that is incomplete. */
  private void skipCompleteFrames(ByteBuf input) {
    while (headerOffset < FRAME_HEADER_LENGTH && input.isReadable()) {
      int value = input.readUnsignedByte();
      if (headerOffset >= 0 && headerOffset < LENGTH_FIELD_BYTES) {
        payloadBytes = payloadBytes << 8 | value;
      }
      headerOffset++;
      if (headerOffset == FRAME_HEADER_LENGTH && input.isReadable(payloadBytes)) {
        input.skipBytes(payloadBytes);
        resetHeader();
      }
    }
  }

  private void resetHeader() {
    headerOffset = 0;
    payloadBytes = 0;
  }
}
