package io.foldlake.http;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.ConnectionLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the connections and threads that the clients of one server can hold. Connections and
 * requests are pending until the handler admits them. Thread-safe.
 */
final class RequestLimiter {
  private static final int MAX_PENDING_COUNT = 128;
  private static final int MAX_ADMITTED_REQUEST_COUNT = 256;

  /** At this count, an idle connection is closed for each new one. */
  private static final int MAX_ADMITTED_CONNECTION_COUNT = 2 * MAX_ADMITTED_REQUEST_COUNT;

  /** Above this many blocked writes, those without progress for {@link #STALL_MILLIS} fail. */
  private static final int MAX_BLOCKED_WRITE_COUNT = 32;

  private static final long STALL_MILLIS = 5000;
  private static final long CHECK_INTERVAL_MILLIS = 1000;

  /** Less traffic than this is no progress, so that a trickle of bytes does not hold a request. */
  private static final long MIN_PROGRESS_BYTES = 16 << 10;

  final ConnectionLimiter connections =
      new ConnectionLimiter(MAX_PENDING_COUNT, MAX_ADMITTED_CONNECTION_COUNT);
  final LongAdder sentBytes = new LongAdder();

  /** One for each connection. The handler of a closed connection can still hold one. */
  private final Semaphore threadPermits =
      new Semaphore(MAX_PENDING_COUNT + MAX_ADMITTED_CONNECTION_COUNT);

  private final Semaphore admissionPermits = new Semaphore(MAX_ADMITTED_REQUEST_COUNT);
  private final AtomicInteger blockedWriteCount = new AtomicInteger();

  boolean tryBeginRequest() {
    return threadPermits.tryAcquire();
  }

  /** Throws BACKPRESSURE. */
  void admitRequest(Channel channel) {
    if (!connections.tryAdmit(channel.remoteAddress(), this::isConnectionIdle)
        || !admissionPermits.tryAcquire()) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE, "the node is at max_request_count=" + MAX_ADMITTED_REQUEST_COUNT);
    }
  }

  void endRequest(boolean isAdmitted) {
    if (isAdmitted) {
      admissionPermits.release();
    }
    threadPermits.release();
  }

  private boolean isConnectionIdle(SocketAddress address) {
    Channel channel = connections.findChannel(address);
    // HttpConnection stops reading while it serves a request.
    return channel != null && channel.config().isAutoRead();
  }

  /**
   * Waits for a write, which fails if it stalls while too many clients do not read. It runs {@code
   * checkResponse} once a second.
   */
  void awaitWrite(ChannelFuture write, Runnable checkResponse) throws IOException {
    blockedWriteCount.incrementAndGet();
    try {
      long progressUnsentBytes = Long.MAX_VALUE;
      long stallMillis = 0;
      while (!write.await(CHECK_INTERVAL_MILLIS)) {
        checkResponse.run();
        long unsentBytes = measureUnsentBytes(write.channel());
        stallMillis += CHECK_INTERVAL_MILLIS;
        if (progressUnsentBytes - unsentBytes >= MIN_PROGRESS_BYTES) {
          progressUnsentBytes = unsentBytes;
          stallMillis = 0;
        } else if (stallMillis >= STALL_MILLIS
            && blockedWriteCount.get() > MAX_BLOCKED_WRITE_COUNT) {
          throw new IOException("the client did not read within timeout_ms=" + STALL_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    } finally {
      blockedWriteCount.decrementAndGet();
    }
    if (!write.isSuccess()) {
      throw new IOException(write.cause());
    }
  }

  /**
   * Returns the output that the socket does not accept now. It tries a write, since the kernel
   * reports a socket as writable only once a third of its buffer, up to megabytes, is free.
   */
  private static long measureUnsentBytes(Channel channel) throws InterruptedException {
    Future<Long> measurement =
        channel
            .eventLoop()
            .submit(() -> {
              ((AbstractNioChannel.NioUnsafe) channel.unsafe()).forceFlush();
              ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
              return output == null
                  ? 0
                  : output.totalPendingWriteBytes() - output.currentProgress();
            });
    return Objects.requireNonNullElse(measurement.await().getNow(), 0L);
  }
}
