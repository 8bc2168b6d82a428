package io.foldlake.gateway.eventloop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** An event loop that polls its sockets at the times that a {@link PollModerator} sets. */
final class ModeratedEventLoop extends SingleThreadIoEventLoop {
  private final PollModerator moderator =
      new PollModerator(
          System.nanoTime(), ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  private final AtomicInteger connectionCount = new AtomicInteger();

  ModeratedEventLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlers) {
    super(group, executor, handlers);
  }

  /** Unlike {@link #register}, counts the connection before it returns. */
  ChannelFuture registerConnection(Channel channel) {
    connectionCount.incrementAndGet();
    ChannelFuture registration = register(channel);
    var _ = channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    return registration;
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  boolean isBusy() {
    return moderator.isBusy(System.nanoTime());
  }

  @Override
  protected int runIo() {
    if (!hasTasks()) {
      LockSupport.parkNanos(moderator.takeDelayNanos(System.nanoTime()));
    }
    int eventCount = super.runIo();
    moderator.recordEvents(eventCount, System.nanoTime());
    return eventCount;
  }
}
