package io.foldlake.gateway.call;

import io.foldlake.common.FoldlakeException;
import io.foldlake.gateway.memory.InboundMemory;
import io.foldlake.rpc.ConnectionLimiter;
import io.foldlake.runtime.Scheduler;
import io.foldlake.security.TokenService;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.AttributeKey;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the threads of each new call, on its event loop. A call that will be refused stays on the
 * event loop, so a flood of calls takes no threads and builds no queue.
 */
public final class CallDispatcher implements ServerCallExecutorSupplier {
  private static final int MAX_STARTING_COUNT = 1024;
  private static final Duration REFUSAL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_REFUSALS_PER_INTERVAL = 200;
  private static final AttributeKey<Refusals> REFUSALS = AttributeKey.valueOf("foldlake-refusals");

  private record Refusals(long startNanos, int count) {}

  private final Scheduler scheduler;
  private final @Nullable TokenService tokens;
  private final ConnectionLimiter connections;

  /** The calls that wait for their first thread, and so are not yet counted as open. */
  private final AtomicInteger startingCount = new AtomicInteger();

  public CallDispatcher(
      Scheduler scheduler, @Nullable TokenService tokens, ConnectionLimiter connections) {
    this.scheduler = scheduler;
    this.tokens = tokens;
    this.connections = connections;
  }

  @Override
  public <Q, R> Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
    if (!hasSignedToken(headers) || startingCount.get() >= MAX_STARTING_COUNT) {
      countRefusal(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
      return Runnable::run;
    }
    boolean isBidirectional =
        call.getMethodDescriptor().getType() == MethodDescriptor.MethodType.BIDI_STREAMING;
    InboundMemory.CallAccount account = InboundMemory.getCurrentAccount();
    var hasStarted = new AtomicBoolean();
    return task -> {
      if (!hasStarted.get() && hasStarted.compareAndSet(false, true)) {
        startingCount.incrementAndGet();
        scheduler.execute(() -> {
          startingCount.decrementAndGet();
          task.run();
        });
      } else if (isBidirectional && account.canRunInline()) {
        task.run();
      } else {
        scheduler.execute(task);
      }
    };
  }

  private boolean hasSignedToken(Metadata headers) {
    try {
      if (tokens != null) {
        var _ = tokens.authenticateHeader(headers.get(CallAdmission.AUTHORIZATION));
      }
      return true;
    } catch (FoldlakeException _) {
      return false;
    }
  }

  /** Closes a connection that keeps starting refused calls, whose statuses it may never read. */
  private void countRefusal(@Nullable SocketAddress address) {
    Channel channel = address == null ? null : connections.findChannel(address);
    if (channel == null) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    Refusals previous = channel.attr(REFUSALS).get();
    Refusals refusals =
        previous == null || nowNanos - previous.startNanos() > REFUSAL_INTERVAL.toNanos()
            ? new Refusals(nowNanos, 1)
            : new Refusals(previous.startNanos(), previous.count() + 1);
    channel.attr(REFUSALS).set(refusals);
    if (refusals.count() > MAX_REFUSALS_PER_INTERVAL) {
      // The frames that are already read are still decoded, and can start thousands of streams.
      channel
          .pipeline()
          .get(Http2ConnectionHandler.class)
          .connection()
          .remote()
          .maxActiveStreams(0);
      ConnectionLimiter.closeChannel(channel);
    }
  }
}
