package io.foldlake.rpc;

import io.foldlake.runtime.WorkClass;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of a socket.
 *
 * <p>After a partition or a power loss, TCP retransmits at intervals that grow to minutes. So a
 * connection that receives nothing for a second, not even the answer to a ping, is retired: new
 * calls open another one. Its own calls continue, since the peer may only be slow. Silence is
 * counted in timer ticks, so that a pause of this process does not count.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ClientConnection extends Connection {
  private static final int KEEP_ALIVE_TICKS = 8;
  private static final int RETIRE_TICKS = 4;
  private static final int CLOSE_TICKS = 80;

  /**
   * For a peer that is reachable but slow. A new connection from each of its peers would add
   * hundreds of TLS handshakes to its work.
   */
  private static final int SLOW_PEER_RETIRE_TICKS = 32;

  private final Map<Long, PendingCall<?>> callsById = new ConcurrentHashMap<>();
  private volatile boolean isRetired;
  private boolean hasReceivedInput;

  /** Whether a message was enqueued after the last byte was received. */
  private boolean isAnswerExpected;

  /** Whether another thread started a call after the last byte was received. */
  private volatile boolean hasUnansweredDirectCall;

  /** The ticks since the last byte was received or {@link #isAnswerExpected} became true. */
  private int silentTickCount;

  private volatile @Nullable Throwable closeCause;

  ClientConnection(
      Channel channel, WorkClass workClass, SendQuota quota, TransportCounters counters) {
    super(channel, quota, new ReceiveQuota(Long.MAX_VALUE), counters);
    this.workClass = workClass;
    channel.closeFuture().addListener(_ -> failPendingCalls());
  }

  boolean acceptsCalls() {
    return !isRetired && channel.isOpen();
  }

  /** Sends {@code request} on the calling thread, or returns false. Thread-safe. */
  boolean tryStartCallDirectly(
      PendingCall<?> call, OutboundMessage request, WorkClass threadClass) {
    if (!acceptsCalls()) {
      return false;
    }
    long callId = request.callId;
    callsById.put(callId, call);
    hasUnansweredDirectCall = true;
    if (!tryWriteDirectly(request, threadClass)) {
      // A concurrent close can have failed the call, which must then not be sent.
      return callsById.remove(callId) == null;
    }
    call.result()
        .exceptionally(_ -> {
          callsById.remove(callId);
          return null;
        });
    if (!channel.isOpen()) {
      failPendingCall(callId);
    }
    return true;
  }

  void startCall(PendingCall<?> call, OutboundMessage request) {
    if (!enqueueMessage(request)) {
      call.failCall(quota.describeRefusal(request), null);
      return;
    }
    callsById.put(request.callId, call);
    call.result()
        .exceptionally(_ -> {
          NettyTransport.executeIfRunning(
              channel.eventLoop(),
              () -> {
                callsById.remove(request.callId);
                cancelMessage(request);
              });
          return null;
        });
    expectAnswer();
    if (!channel.isOpen()) {
      failPendingCalls();
    }
  }

  private void expectAnswer() {
    if (!isAnswerExpected) {
      isAnswerExpected = true;
      silentTickCount = 0;
    }
  }

  /** Runs at each tick of the {@link LivenessTicker}. */
  void checkLiveness() {
    if (hasUnansweredDirectCall) {
      expectAnswer();
    }
    if (!isAnswerExpected && !isRetired && callsById.isEmpty()) {
      return;
    }
    silentTickCount++;
    if (!isAnswerExpected && silentTickCount >= KEEP_ALIVE_TICKS) {
      expectAnswer();
    } else if (isAnswerExpected && silentTickCount == RETIRE_TICKS / 2) {
      enqueueMessage(new OutboundMessage(OutboundMessage.Kind.PING, 0, List.of()));
    }
    isRetired |=
        isAnswerExpected && silentTickCount >= RETIRE_TICKS && silentTickCount >= getRetireTicks();
    if (silentTickCount >= CLOSE_TICKS) {
      closeAfterFailure(
          new IOException(
              "received nothing for duration_ms=" + CLOSE_TICKS * LivenessTicker.TICK_MILLIS));
    } else if (isRetired && callsById.isEmpty()) {
      channel.close();
    }
  }

  /** Returns whether the peer's kernel acknowledges what is sent, where that can be seen. */
  private boolean isPathIntact() {
    return channel instanceof EpollSocketChannel socket
        && socket.isActive()
        && socket.tcpInfo().retransmits() == 0;
  }

  private int getRetireTicks() {
    boolean isInHandshake =
        !hasReceivedInput && channel.isActive() && channel.pipeline().get(SslHandler.class) != null;
    return isInHandshake || isPathIntact() ? SLOW_PEER_RETIRE_TICKS : RETIRE_TICKS;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    hasReceivedInput = true;
    hasUnansweredDirectCall = false;
    isAnswerExpected = false;
    silentTickCount = 0;
    super.channelRead(context, data);
  }

  @Override
  void handleMessage(FrameHeader header, byte[] message) {
    PendingCall<?> call = callsById.remove(header.callId());
    if (call != null) {
      counters.getCalls(call.method().name()).bytes().add(message.length);
      call.completeWithAnswer(header.kind(), message);
    }
  }

  @Override
  void closeAfterFailure(Throwable failure) {
    closeCause = closeCause == null ? failure : closeCause;
    super.closeAfterFailure(failure);
  }

  private void failPendingCalls() {
    callsById.keySet().forEach(this::failPendingCall);
  }

  private void failPendingCall(long callId) {
    PendingCall<?> call = callsById.remove(callId);
    Throwable cause = closeCause;
    if (call != null) {
      call.failCall(
          cause == null ? "the connection was refused or closed" : cause.toString(), cause);
    }
  }
}
