package io.foldlake.gateway.memory;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the socket reads of one connection while the pool overflows. {@link InboundMemory} cannot:
 * gRPC reports no bytes before a call requests a message, and a refused call is freed only later.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ReadLimiter extends ChannelDuplexHandler {
  static final long CLOSE_OVERFLOW_BYTES = 16 << 20;
  static final long PAUSE_MILLIS = 50;

  private final LongSupplier overflowBytes;
  private boolean isPaused;

  /** Takes the source of {@link DirectMemory#getOverflowBytes}, which is called for each read. */
  ReadLimiter(LongSupplier overflowBytes) {
    this.overflowBytes = overflowBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long currentBytes = overflowBytes.getAsLong();
    if (currentBytes > CLOSE_OVERFLOW_BYTES) {
      ReferenceCountUtil.release(message);
      AllocationFailureHandler.closeWithoutFlush(context.channel());
      return;
    }
    if (currentBytes > DirectMemory.SMALL_MESSAGE_RESERVE_BYTES && !isPaused) {
      setPaused(context, true);
      context
          .executor()
          .schedule(() -> setPaused(context, false), PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }
    context.fireChannelRead(message);
  }

  /** The TLS and HTTP/2 decoders request reads themselves when automatic reads are off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!isPaused) {
      context.read();
    }
  }

  private void setPaused(ChannelHandlerContext context, boolean shouldPause) {
    isPaused = shouldPause;
    context.channel().config().setAutoRead(!shouldPause);
  }
}
