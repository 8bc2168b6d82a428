package io.foldlake.gateway.memory;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a connection whose buffer cannot be allocated, and passes no more output to TLS. It sits
 * between TLS and HTTP/2, because HTTP/2 answers each error with a flush, for which TLS allocates
 * again: an unbounded recursion.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class AllocationFailureHandler extends ChannelDuplexHandler {
  private static final Logger LOG = LoggerFactory.getLogger(AllocationFailureHandler.class);

  private boolean hasErrorListener;

  /** Bypasses the pipeline. Must be called on the event loop of {@code channel}. */
  static void closeWithoutFlush(Channel channel) {
    channel.unsafe().close(channel.voidPromise());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof OutOfMemoryError) {
      LOG.warn(
          "Closing the connection of peer={}: {}",
          context.channel().remoteAddress(),
          cause.toString());
      closeWithoutFlush(context.channel());
    } else {
      context.fireExceptionCaught(cause);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!hasErrorListener) {
      addErrorListener(context.channel());
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (context.channel().isOpen()) {
      context.write(message, promise);
    } else {
      ReferenceCountUtil.release(message);
      promise.tryFailure(new ClosedChannelException());
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      context.flush();
    }
  }

  /** HTTP/2 passes on none of its own allocation failures, and reports them as INTERNAL_ERROR. */
  private void addErrorListener(Channel channel) {
    Http2ConnectionHandler http2 = channel.pipeline().get(Http2ConnectionHandler.class);
    if (http2 == null) {
      return;
    }
    hasErrorListener = true;
    http2
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onGoAwaySent(int lastStreamId, long errorCode, ByteBuf debugData) {
                if (errorCode == Http2Error.INTERNAL_ERROR.code()) {
                  closeWithoutFlush(channel);
                }
              }
            });
  }
}
