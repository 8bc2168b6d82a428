package io.foldlake.gateway.memory;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts the output of a connection, as the first handler of its pipeline. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SocketOutputCounter extends ChannelOutboundHandlerAdapter {
  private final AtomicLong writtenBytes = new AtomicLong();

  /** Returns about the bytes that the socket has accepted. Any thread can call it. */
  public static long getAcceptedBytes(@Nullable Channel channel) {
    if (channel == null) {
      return 0;
    }
    SocketOutputCounter counter = channel.pipeline().get(SocketOutputCounter.class);
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    return counter == null || output == null
        ? 0
        : counter.writtenBytes.get() - output.totalPendingWriteBytes();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf bytes) {
      writtenBytes.setRelease(writtenBytes.getPlain() + bytes.readableBytes());
    }
    context.write(message, promise);
  }
}
