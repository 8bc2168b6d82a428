package io.foldlake.http;

import io.foldlake.runtime.Scheduler;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server on Netty that runs each request as a task of the scheduler. */
public final class HttpServer implements AutoCloseable {
  private static final int BACKLOG = 1024;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int IO_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  /** One arena of 1 MiB chunks, since most nodes serve only their metrics. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 0, 1, 8192, 7, 0, 0, false);

  private final RequestLimiter limiter = new RequestLimiter();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          IO_THREAD_COUNT, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final int port;

  /** Binds {@code address} and starts to serve, with TLS unless {@code tls} is null. */
  public HttpServer(
      InetSocketAddress address, @Nullable SslContext tls, Scheduler scheduler, HttpHandler handler)
      throws IOException {
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEADER_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOCATOR, ALLOCATOR)
            .handler(limiter.connections)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(decoding),
                            new HttpServerExpectContinueHandler(),
                            new HttpConnection(channel, limiter, scheduler, handler));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(binding.cause().getMessage(), binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  public int getPort() {
    return port;
  }

  /** Returns the bytes of all response bodies. */
  public long getSentBytes() {
    return limiter.sentBytes.sum();
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }
}
