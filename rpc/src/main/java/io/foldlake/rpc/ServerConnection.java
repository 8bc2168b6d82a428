package io.foldlake.rpc;

import io.foldlake.rpc.OutboundMessage.Kind;
import io.foldlake.runtime.Futures;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.List;

/** The answering end of a socket. */
final class ServerConnection extends Connection {
  private final HandlerRegistry handlers;
  private final ConnectionLimiter connections;
  private boolean isAdmitted;

  ServerConnection(
      Channel channel,
      SendQuota quota,
      ReceiveQuota receiveQuota,
      TransportCounters counters,
      HandlerRegistry handlers,
      ConnectionLimiter connections) {
    super(channel, quota, receiveQuota, counters);
    this.handlers = handlers;
    this.connections = connections;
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
  @SuppressWarnings("FutureReturnValueIgnored")
  void handleMessage(FrameHeader header, byte[] message) {
    long callId = header.callId();
    if (header.kind() == Kind.PING) {
      enqueueMessage(new OutboundMessage(Kind.PONG, callId, List.of()));
      return;
    }
    handlers
        .invokeHandler(
            MessageCodec.decodeMethodName(message),
            type -> MessageCodec.decodeMessage(message, type))
        .thenApply(response ->
            new OutboundMessage(Kind.RESPONSE, callId, MessageCodec.encodeMessage("", response)))
        .exceptionally(
            failure -> encodeFailure(callId, Failure.fromThrowable(Futures.unwrapFailure(failure))))
        .thenAccept(answer ->
            NettyTransport.executeIfRunning(channel.eventLoop(), () -> sendAnswer(answer)));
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
