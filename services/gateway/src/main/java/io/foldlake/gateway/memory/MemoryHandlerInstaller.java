package io.foldlake.gateway.memory;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import java.util.function.LongSupplier;

/**
 * Adds the handlers that bound direct memory to each accepted connection, as a handler of the
 * listening channel. gRPC has no public hook for a connection's pipeline.
 */
public final class MemoryHandlerInstaller extends ChannelInboundHandlerAdapter {
  private final LongSupplier overflowBytes;

  public MemoryHandlerInstaller(LongSupplier overflowBytes) {
    this.overflowBytes = overflowBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    ((Channel) accepted).pipeline().addLast(new ReadLimiter(overflowBytes), new ActiveListener());
    context.fireChannelRead(accepted);
  }

  /** Runs after gRPC has added its TLS handler, and before the first read. */
  private static final class ActiveListener extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      ChannelPipeline pipeline = context.pipeline();
      ChannelHandlerContext tls = pipeline.context(SslHandler.class);
      pipeline.addAfter((tls == null ? context : tls).name(), null, new AllocationFailureHandler());
      if (tls != null) {
        pipeline.addAfter(tls.name(), null, new FrameAligner());
        pipeline.addAfter(tls.name(), null, new EmptyFlushFilter());
      }
      pipeline.addFirst(new SocketOutputCounter());
      context.fireChannelActive();
      pipeline.remove(this);
    }
  }
}
