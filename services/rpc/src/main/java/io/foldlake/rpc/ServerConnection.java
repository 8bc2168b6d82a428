package io.foldlake.rpc;

import io.foldlake.rpc.OutboundMessage.Kind;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answering end of a socket. */
final class ServerConnection extends Connection {
  private final HandlerRegistry handlers;
  private final Scheduler scheduler;
  private final ConnectionLimiter connections;
  private final Map<WorkClass, EventLoop> dedicatedLoops;
  private boolean isAdmitted;
  private boolean hasReceivedMessage;

  /** The messages that wait until the channel has moved to another event loop, or null. */
  private @Nullable List<Runnable> deferredMessages;

  ServerConnection(
      Channel channel,
      SendQuota quota,
      ReceiveQuota receiveQuota,
      TransportCounters counters,
      HandlerRegistry handlers,
      Scheduler scheduler,
      ConnectionLimiter connections,
      Map<WorkClass, EventLoop> dedicatedLoops) {
    super(channel, quota, receiveQuota, counters);
    this.handlers = handlers;
    this.scheduler = scheduler;
    this.connections = connections;
    this.dedicatedLoops = dedicatedLoops;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    // With TLS, only a peer with a valid certificate gets any data this far.
    if (!isAdmitted) {
      isAdmitted = connections.tryAdmit(channel.remoteAddress(), _ -> false);
      if (!isAdmitted) {
        closeAfterFailure(
            new IllegalStateException(
                "the node has max_connection_count=" + connections.getMaxAdmittedCount()));
      }
    }
    super.channelRead(context, data);
  }

  @Override
  void handleMessage(FrameHeader header, byte[] message) {
    if (!hasReceivedMessage) {
      hasReceivedMessage = true;
      workClass = header.workClass();
      EventLoop target = dedicatedLoops.get(workClass);
      if (target != null) {
        moveChannel(target);
      }
    }
    if (deferredMessages == null) {
      answerMessage(header, message);
    } else {
      deferredMessages.add(() -> answerMessage(header, message));
    }
  }

  /** Called before any message is answered, so that no task is bound to the old event loop. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void moveChannel(EventLoop target) {
    List<Runnable> deferred = new ArrayList<>();
    deferredMessages = deferred;
    channel
        .deregister()
        .addListener(_ -> {
          ChannelPromise registration = new DefaultChannelPromise(channel, target);
          registration.addListener(result -> {
            deferredMessages = null;
            if (result.isSuccess()) {
              deferred.forEach(Runnable::run);
            }
          });
          target.register(registration);
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void answerMessage(FrameHeader header, byte[] message) {
    long callId = header.callId();
    if (header.kind() == Kind.PING) {
      enqueueMessage(new OutboundMessage(Kind.PONG, callId, List.of()));
      return;
    }
    String methodName = MessageCodec.decodeMethodName(message);
    if (header.protocolVersion() != NodeVersion.PROTOCOL_VERSION
        && !methodName.equals(NodeVersion.GET_VERSIONS_METHOD_NAME)) {
      // Without an error code, the caller treats this node as unreachable.
      String detail =
          "the caller has protocol_version=%d and cannot run with %s"
              .formatted(header.protocolVersion(), NodeVersion.LOCAL);
      sendAnswer(encodeFailure(callId, new Failure(null, detail)));
      return;
    }
    handlers
        .invokeHandler(methodName, workClass, type -> MessageCodec.decodeMessage(message, type))
        .thenApply(response ->
            new OutboundMessage(Kind.RESPONSE, callId, MessageCodec.encodeMessage("", response)))
        .exceptionally(
            failure -> encodeFailure(callId, Failure.fromThrowable(Futures.unwrapFailure(failure))))
        .thenAccept(this::submitAnswer);
  }

  /** Runs on the thread that completed the handler's result. */
  private void submitAnswer(OutboundMessage answer) {
    if (channel.eventLoop().inEventLoop()) {
      sendAnswer(answer);
    } else if (!tryWriteDirectly(answer, scheduler.getWorkClass())) {
      NettyTransport.executeIfRunning(channel.eventLoop(), () -> sendAnswer(answer));
    }
  }

  private void sendAnswer(OutboundMessage answer) {
    if (!enqueueMessage(answer)) {
      enqueueMessage(
          encodeFailure(answer.callId, new Failure(null, quota.describeRefusal(answer))));
    }
  }

  private static OutboundMessage encodeFailure(long callId, Failure failure) {
    return new OutboundMessage(Kind.FAILURE, callId, MessageCodec.encodeMessage("", failure));
  }
}
