package io.foldlake.benchmarks.floors;

import io.foldlake.rpc.TransportTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls between two event loops, with no encoding, no other thread and one flush for each read. */
@SuppressWarnings("FutureReturnValueIgnored")
final class NettyCalls implements Meter.Operations {
  private final Channel client;
  private final ByteBuf request;
  private final int inFlightCount;
  private CompletableFuture<Integer> completion = new CompletableFuture<>();
  private int answerCount;

  NettyCalls(
      Resources resources,
      boolean usesEpoll,
      Encryption encryption,
      int requestBytes,
      int inFlightCount)
      throws Exception {
    this.inFlightCount = inFlightCount;
    request = Unpooled.directBuffer(requestBytes).writeZero(requestBytes).asReadOnly();
    TransportTls tls = encryption.createContexts(builder -> builder);
    IoHandlerFactory handlers = usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    Channel listener =
        new ServerBootstrap()
            .group(resources.startEventLoop(Meter.SERVER_THREAD_NAME, handlers))
            .channel(usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childHandler(
                createInitializer(
                    tls == null ? null : tls.serverContext(),
                    requestBytes,
                    channel ->
                        channel.write(channel.alloc().directBuffer(Long.BYTES).writeLong(0))))
            .bind(Resources.createListenAddress())
            .sync()
            .channel();
    client =
        new Bootstrap()
            .group(resources.startEventLoop("client", handlers))
            .channel(usesEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .handler(
                createInitializer(
                    tls == null ? null : tls.clientContext(), Long.BYTES, this::receiveAnswer))
            .connect(listener.localAddress())
            .sync()
            .channel();
  }

  @Override
  public int runOperations() throws Exception {
    completion = new CompletableFuture<>();
    client
        .eventLoop()
        .execute(() -> {
          answerCount = 0;
          for (int index = 0; index < inFlightCount; index++) {
            client.write(request.retainedDuplicate());
          }
          client.flush();
        });
    return completion.get(1, TimeUnit.MINUTES);
  }

  private void receiveAnswer(Channel channel) {
    int callCount = CallCases.CHAIN_LENGTH * inFlightCount;
    answerCount++;
    if (answerCount + inFlightCount <= callCount) {
      channel.write(request.retainedDuplicate());
    } else if (answerCount == callCount) {
      completion.complete(callCount);
    }
  }

  /** Calls {@code receiveMessage} for every {@code messageBytes} that arrive. */
  private static ChannelHandler createInitializer(
      @Nullable SslContext tls, int messageBytes, Consumer<Channel> receiveMessage) {
    var counter =
        new SimpleChannelInboundHandler<ByteBuf>() {
          private int pendingBytes;

          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            for (pendingBytes += bytes.readableBytes();
                pendingBytes >= messageBytes;
                pendingBytes -= messageBytes) {
              receiveMessage.accept(context.channel());
            }
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            context.flush();
          }
        };
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc(), Encryption.HOST, 0));
        }
        channel.pipeline().addLast(counter);
      }
    };
  }
}
