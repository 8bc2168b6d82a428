package io.foldlake.gateway.eventloop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * Gives a new connection to the first event loop that has capacity, so that light traffic uses few
 * threads. A message costs a third as much CPU time on a thread that is awake and has warm caches
 * as on one that it has to wake. See journal/event-loops.md.
 */
public final class PackedEventLoopGroup extends MultiThreadIoEventLoopGroup {
  /** Connections that are idle now can become busy, and cannot move to another event loop. */
  static final int MAX_PACKED_CONNECTION_COUNT = 128;

  public PackedEventLoopGroup(int loopCount, ThreadFactory threads, IoHandlerFactory handlers) {
    super(loopCount, threads, handlers);
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... args) {
    return new ModeratedEventLoop(this, executor, handlers);
  }

  @Override
  public synchronized ChannelFuture register(Channel channel) {
    return selectLoop().registerConnection(channel);
  }

  /** If no event loop has capacity, returns the one with the fewest connections. */
  private ModeratedEventLoop selectLoop() {
    ModeratedEventLoop emptiest = (ModeratedEventLoop) iterator().next();
    for (EventExecutor child : this) {
      ModeratedEventLoop loop = (ModeratedEventLoop) child;
      if (loop.getConnectionCount() < MAX_PACKED_CONNECTION_COUNT && !loop.isBusy()) {
        return loop;
      }
      emptiest = loop.getConnectionCount() < emptiest.getConnectionCount() ? loop : emptiest;
    }
    return emptiest;
  }
}
