package io.foldlake.rpc;

import io.foldlake.common.FoldlakeException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A call that waits for its answer. */
record PendingCall<R>(String address, RpcMethod<?, R> method, CompletableFuture<R> result) {
  void completeWithAnswer(OutboundMessage.Kind kind, byte[] message) {
    try {
      if (kind == OutboundMessage.Kind.RESPONSE) {
        result.complete(MessageCodec.decodeMessage(message, method.responseType()));
        return;
      }
      Failure failure = MessageCodec.decodeMessage(message, Failure.class);
      if (failure.code() == null) {
        failCall(failure.detail(), null);
      } else {
        result.completeExceptionally(new FoldlakeException(failure.code(), failure.detail()));
      }
    } catch (RuntimeException e) {
      failCall("cannot decode the answer: " + e, e);
    }
  }

  void failCall(String reason, @Nullable Throwable cause) {
    result.completeExceptionally(
        new RpcException("method=" + method.name() + " address=" + address + ": " + reason, cause));
  }
}
