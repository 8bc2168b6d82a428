package io.foldlake.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of one port, as a handler of its listening channel. A connection is
 * pending until its first authenticated request admits it. Pending connections time out, and new
 * ones displace them, so a flood can neither exhaust memory nor hold the slots of real clients.
 * Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Duration PENDING_TIMEOUT = Duration.ofSeconds(20);

  private final int maxPendingCount;
  private final int maxAdmittedCount;
  private final Map<SocketAddress, Channel> admitted = new ConcurrentHashMap<>();

  /** In the order of their arrival. */
  private final SequencedMap<InetSocketAddress, Channel> pending = new LinkedHashMap<>();

  private final Map<InetAddress, Integer> pendingCountsByHost = new HashMap<>();

  public ConnectionLimiter(int maxPendingCount, int maxAdmittedCount) {
    this.maxPendingCount = maxPendingCount;
    this.maxAdmittedCount = maxAdmittedCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    if (!(channel.remoteAddress() instanceof InetSocketAddress address)) {
      channel.unsafe().closeForcibly();
      return;
    }
    Channel displaced = addPending(address, channel);
    if (displaced != null) {
      closeChannel(displaced);
    }
    Future<?> timeout =
        context
            .executor()
            .schedule(
                () -> {
                  if (removePending(address, channel)) {
                    closeChannel(channel);
                  }
                },
                PENDING_TIMEOUT.toMillis(),
                TimeUnit.MILLISECONDS);
    channel
        .closeFuture()
        .addListener(_ -> {
          timeout.cancel(false);
          removePending(address, channel);
          admitted.remove(address, channel);
        });
    context.fireChannelRead(channel);
  }

  /**
   * Returns whether the connection from {@code address} is admitted, now or since earlier.
   *
   * @param isIdle whether an admitted connection can be closed to make room at the limit
   */
  public boolean tryAdmit(@Nullable SocketAddress address, Predicate<SocketAddress> isIdle) {
    if (!(address instanceof InetSocketAddress remote)) {
      return false;
    }
    if (admitted.containsKey(remote) || admitPending(remote)) {
      return true;
    }
    admitted.keySet().stream().filter(isIdle).findAny().ifPresent(this::closeConnection);
    return admitPending(remote);
  }

  public synchronized @Nullable Channel findChannel(SocketAddress address) {
    return address instanceof InetSocketAddress remote
        ? admitted.getOrDefault(remote, pending.get(remote))
        : null;
  }

  public void closeConnection(SocketAddress address) {
    Channel channel = admitted.remove(address);
    if (channel != null) {
      closeChannel(channel);
    }
  }

  /** Bypasses the pipeline, in which HTTP/2 and TLS would wait for the peer to read. */
  public static void closeChannel(Channel channel) {
    NettyTransport.executeIfRunning(
        channel.eventLoop(), () -> channel.unsafe().close(channel.voidPromise()));
  }

  public int getMaxAdmittedCount() {
    return maxAdmittedCount;
  }

  public synchronized int getConnectionCount() {
    return admitted.size() + pending.size();
  }

  private synchronized boolean admitPending(InetSocketAddress address) {
    Channel channel = pending.get(address);
    if (channel != null && admitted.size() < maxAdmittedCount) {
      removePending(address, channel);
      admitted.put(address, channel);
    }
    return admitted.containsKey(address);
  }

  /** Returns the connection to close: the oldest one of the host that has the most. */
  private synchronized @Nullable Channel addPending(InetSocketAddress address, Channel channel) {
    // A peer can reuse an address before the close of its earlier connection is handled.
    Channel displaced = admitted.remove(address);
    InetSocketAddress displacedAddress =
        pending.containsKey(address) || pending.size() < maxPendingCount
            ? address
            : findDisplaceableAddress();
    Channel oldest = pending.get(displacedAddress);
    if (displaced == null && oldest != null) {
      removePending(displacedAddress, oldest);
      displaced = oldest;
    }
    pending.put(address, channel);
    pendingCountsByHost.merge(address.getAddress(), 1, Integer::sum);
    return displaced;
  }

  private InetSocketAddress findDisplaceableAddress() {
    InetAddress host =
        pendingCountsByHost.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .orElseThrow()
            .getKey();
    return pending.keySet().stream()
        .filter(address -> address.getAddress().equals(host))
        .findFirst()
        .orElseThrow();
  }

  private synchronized boolean removePending(InetSocketAddress address, Channel channel) {
    boolean wasPending = pending.remove(address, channel);
    if (wasPending) {
      pendingCountsByHost.compute(
          address.getAddress(), (_, count) -> count == null || count == 1 ? null : count - 1);
    }
    return wasPending;
  }
}
