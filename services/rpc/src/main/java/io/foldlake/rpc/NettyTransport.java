package io.foldlake.rpc;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The transport over TCP, with a lazily opened connection for each peer and work class. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NettyTransport implements Transport, AutoCloseable {
  private static final Duration CLIENT_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Longer than the client's, so that no call is sent on a connection that the server is closing.
   */
  private static final Duration SERVER_IDLE_TIMEOUT = Duration.ofSeconds(90);

  /** A handshake takes about 64 KiB, and every node connects twice to a new coordinator leader. */
  private static final int MAX_PENDING_CONNECTION_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 20, 256, 4096);

  private static final int MAX_CONNECTION_COUNT = 8 * MAX_PENDING_CONNECTION_COUNT;

  private static final int IO_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /** One arena per I/O thread, of 1 MiB chunks. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 0, IO_THREAD_COUNT, 8192, 7, 64, 0, false);

  private final Scheduler scheduler;
  private final @Nullable TransportTls tls;
  private final long maxQueuedBytes;
  private final HandlerRegistry handlers;
  private final EventLoopGroup eventLoops;
  private final Map<WorkClass, EventLoop> dedicatedLoops;
  private final String localAddress;
  private final Map<PeerKey, Peer> peers = new ConcurrentHashMap<>();
  private final Map<EventLoop, LivenessTicker> tickers = new ConcurrentHashMap<>();
  private final TransportCounters counters = new TransportCounters();
  private final AtomicLong lastCallId = new AtomicLong();
  private volatile CallObserver observer = (_, _, _) -> {};

  /** Listens on {@code host:port}; port 0 selects a free port. Throws UncheckedIOException. */
  public NettyTransport(String host, int port, Scheduler scheduler) {
    this(host, port, scheduler, null);
  }

  /** With {@code tls}, both ends of every connection present a certificate. */
  public NettyTransport(String host, int port, Scheduler scheduler, @Nullable TransportTls tls) {
    this(host, host, port, scheduler, tls);
  }

  /** Listens on {@code listenHost}, while the local address has {@code host}. */
  public NettyTransport(
      String host, String listenHost, int port, Scheduler scheduler, @Nullable TransportTls tls) {
    this(
        host,
        listenHost,
        port,
        scheduler,
        tls,
        Math.clamp(Runtime.getRuntime().maxMemory() / 8, 64L << 20, 1L << 30));
  }

  NettyTransport(
      String host,
      String listenHost,
      int port,
      Scheduler scheduler,
      @Nullable TransportTls tls,
      long maxQueuedBytes) {
    this.tls = tls;
    this.scheduler = scheduler;
    this.maxQueuedBytes = maxQueuedBytes;
    handlers = new HandlerRegistry(scheduler);
    eventLoops = startEventLoops("transport", IO_THREAD_COUNT);
    EventLoop elasticLoop = startEventLoops("transport-elastic", 1).next();
    dedicatedLoops =
        Map.of(
            WorkClass.CONTROL,
            startEventLoops("transport-control", 1).next(),
            WorkClass.INTERACTIVE,
            startEventLoops("transport-interactive", 1).next(),
            WorkClass.BULK,
            elasticLoop,
            WorkClass.BACKGROUND,
            elasticLoop);
    var connections = new ConnectionLimiter(MAX_PENDING_CONNECTION_COUNT, MAX_CONNECTION_COUNT);
    var receiveQuota = new ReceiveQuota(Runtime.getRuntime().maxMemory() / 2);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory(
                Epoll.isAvailable()
                    ? () -> new EpollServerSocketChannel()
                    : () -> new NioServerSocketChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(connections)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    configureSocket(channel);
                    if (tls != null) {
                      channel.pipeline().addLast(tls.serverContext().newHandler(channel.alloc()));
                    }
                    new ServerConnection(
                            channel,
                            new SendQuota(maxQueuedBytes),
                            receiveQuota,
                            counters,
                            handlers,
                            scheduler,
                            connections,
                            dedicatedLoops)
                        .installHandlers(SERVER_IDLE_TIMEOUT);
                  }
                })
            .bind(listenHost, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      dedicatedLoops.values().forEach(loop -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS));
      throw new UncheckedIOException(
          "cannot listen on host=%s port=%d: %s".formatted(listenHost, port, binding.cause()),
          new IOException(binding.cause()));
    }
    localAddress = host + ":" + ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /**
   * Starts the threads at once: one that a background thread started would inherit its priority.
   */
  private static EventLoopGroup startEventLoops(String threadName, int threadCount) {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(threadName, true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    group.forEach(eventLoop -> eventLoop.execute(() -> {}));
    return group;
  }

  private static void configureSocket(Channel channel) {
    channel
        .config()
        .setAllocator(ALLOCATOR)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(4096, 16384, Connection.TURN_BYTES)
                .maxMessagesPerRead(4))
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(Connection.TURN_BYTES / 4, Connection.TURN_BYTES / 2))
        .setOption(ChannelOption.TCP_NODELAY, true);
    if (Epoll.isAvailable()) {
      // Unsent bytes stay in the lanes, where small messages can pass them, and not in the kernel.
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 2L * Connection.TURN_BYTES);
    }
  }

  @Override
  public String getLocalAddress() {
    return localAddress;
  }

  public void setCallObserver(CallObserver newObserver) {
    observer = newObserver;
  }

  /** Returns the traffic since the start, by counter name. */
  public SortedMap<String, Long> getCounters() {
    return counters.getValues();
  }

  @Override
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler) {
    handlers.registerBlockingHandler(method, handler);
  }

  @Override
  public <Q, R> void registerAsync(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlers.registerAsyncHandler(method, handler);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    var call = new PendingCall<>(address, method, new CompletableFuture<R>());
    observer.observeCall(address, method, call.result());
    try {
      if (eventLoops.isShuttingDown()) {
        call.failCall("the transport is closed", null);
      } else if (address.equals(localAddress)) {
        startLocalCall(call, request);
      } else {
        startRemoteCall(call, request);
      }
    } catch (RuntimeException e) {
      reportFailure(call, e);
    }
    if (!call.result().isDone()) {
      Runnable cancelTimeout =
          scheduler.schedule(
              timeout,
              () -> call.failCall("no answer within timeout_ms=" + timeout.toMillis(), null));
      call.result().whenComplete((_, _) -> cancelTimeout.run());
    }
    return call.result();
  }

  private <R> void startLocalCall(PendingCall<R> call, Object request) {
    handlers
        .invokeHandler(call.method().name(), call.method().workClass(), _ -> request)
        .whenComplete((response, failure) -> {
          if (failure == null) {
            call.result().complete(call.method().responseType().cast(response));
          } else {
            reportFailure(call, Futures.unwrapFailure(failure));
          }
        });
  }

  private void startRemoteCall(PendingCall<?> call, Object request) {
    var message =
        new OutboundMessage(
            OutboundMessage.Kind.REQUEST,
            lastCallId.incrementAndGet(),
            MessageCodec.encodeMessage(call.method().name(), request));
    counters.recordCall(call.method().name(), message.sizeBytes);
    Peer peer =
        peers.computeIfAbsent(
            new PeerKey(call.address(), call.method().workClass()),
            key ->
                new Peer(
                    key,
                    Objects.requireNonNullElseGet(
                        dedicatedLoops.get(key.workClass()), eventLoops::next)));
    peer.startCall(call, message);
  }

  private static void reportFailure(PendingCall<?> call, Throwable failure) {
    if (failure instanceof FoldlakeException) {
      call.result().completeExceptionally(failure);
    } else {
      call.failCall(failure.toString(), failure);
    }
  }

  /** Runs {@code task} on {@code eventLoop}, or discards it if the transport is closed. */
  static void executeIfRunning(EventLoop eventLoop, Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      // Closing the transport has already failed every call and discarded every queue.
    }
  }

  /** Closes all sockets, which fails the pending remote calls. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    for (EventLoop loop : dedicatedLoops.values()) {
      loop.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  private record PeerKey(String address, WorkClass workClass) {}

  /** The current connection of one class to one address. Only {@link #eventLoop} replaces it. */
  private final class Peer {
    private final EventLoop eventLoop;
    private final WorkClass workClass;
    private final String host;
    private final int port;
    private final SendQuota quota = new SendQuota(maxQueuedBytes);

    /** The calls in the event loop's task queue, which a direct write must not overtake. */
    private final AtomicInteger queuedCallCount = new AtomicInteger();

    private volatile @Nullable ClientConnection connection;

    Peer(PeerKey key, EventLoop eventLoop) {
      String address = key.address();
      workClass = key.workClass();
      this.eventLoop = eventLoop;
      int separatorIndex = address.lastIndexOf(':');
      host = address.substring(0, separatorIndex);
      port = Integer.parseInt(address.substring(separatorIndex + 1));
    }

    void startCall(PendingCall<?> call, OutboundMessage request) {
      ClientConnection current = connection;
      if (current != null
          && queuedCallCount.get() == 0
          && current.tryStartCallDirectly(call, request, scheduler.getWorkClass())) {
        return;
      }
      queuedCallCount.incrementAndGet();
      eventLoop.execute(() -> {
        try {
          getConnection().startCall(call, request);
        } catch (RuntimeException e) {
          reportFailure(call, e);
        } finally {
          queuedCallCount.decrementAndGet();
        }
      });
    }

    private ClientConnection getConnection() {
      if (connection == null || !connection.acceptsCalls()) {
        connection = openConnection();
      }
      return connection;
    }

    private ClientConnection openConnection() {
      if (eventLoop.isShuttingDown()) {
        throw new RejectedExecutionException("the transport is closed");
      }
      counters.connectCount.increment();
      Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
      configureSocket(channel);
      eventLoop.register(channel);
      if (tls != null) {
        String certifiedName = host.replaceAll("[\\[\\]]", "");
        channel
            .pipeline()
            .addLast(tls.clientContext().newHandler(channel.alloc(), certifiedName, port));
      }
      var opened = new ClientConnection(channel, workClass, quota, counters);
      opened.installHandlers(CLIENT_IDLE_TIMEOUT);
      tickers.computeIfAbsent(eventLoop, LivenessTicker::new).addConnection(opened);
      // Name resolution blocks, and is repeated because a replaced node can have a new address.
      scheduler
          .submit(() -> new InetSocketAddress(host, port))
          .whenComplete((target, failure) ->
              executeIfRunning(
                  eventLoop,
                  () -> {
                    if (failure != null || target.isUnresolved()) {
                      opened.closeAfterFailure(
                          new IOException("cannot resolve host=" + host, failure));
                    } else {
                      channel
                          .connect(target)
                          .addListener(connecting -> {
                            if (!connecting.isSuccess()) {
                              opened.closeAfterFailure(
                                  new IOException(
                                      connecting.cause().getMessage(), connecting.cause()));
                            }
                          });
                    }
                  }));
      return opened;
    }
  }
}
