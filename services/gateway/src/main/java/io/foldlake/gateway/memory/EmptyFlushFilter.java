package io.foldlake.gateway.memory;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Drops a flush that follows no write. HTTP/2 flushes after every read, and TLS would allocate a
 * buffer and call its engine for each such flush. See journal/strict-lookups.md.
 */
final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  private boolean hasUnflushedWrites;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasUnflushedWrites = true;
    var _ = context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasUnflushedWrites) {
      // A listener of a completed write can write again during the flush.
      hasUnflushedWrites = false;
      context.flush();
    }
  }
}
