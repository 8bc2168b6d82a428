package io.foldlake.node;

import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.MessageCodec;
import io.foldlake.rpc.RpcException;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The transport of a cluster of one node, without a socket. It encodes and decodes every message,
 * as a call between two nodes does.
 */
final class InMemoryTransport implements Transport {
  private final Scheduler scheduler;
  private final Map<String, Function<Object, CompletableFuture<?>>> handlersByName =
      new ConcurrentHashMap<>();

  InMemoryTransport(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public String getLocalAddress() {
    return "in-memory:1";
  }

  @Override
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler) {
    registerAsync(method, request -> scheduler.submit(() -> handler.apply(request)));
  }

  @Override
  public <Q, R> void registerAsync(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlersByName.put(
        method.name(), request -> handler.apply(copyMessage(request, method.requestType())));
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    var handler = handlersByName.get(method.name());
    if (handler == null) {
      return CompletableFuture.failedFuture(
          new RpcException("no handler is registered for method=" + method.name(), null));
    }
    var result = new CompletableFuture<R>();
    Runnable cancelTimeout =
        scheduler.schedule(
            timeout,
            () ->
                result.completeExceptionally(
                    new RpcException("no answer within timeout_ms=" + timeout.toMillis(), null)));
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(handler::apply)
            .thenApply(response -> result.complete(copyMessage(response, method.responseType())))
            .whenComplete((_, failure) -> {
              cancelTimeout.run();
              if (failure != null) {
                Throwable cause = Futures.unwrapFailure(failure);
                result.completeExceptionally(
                    cause instanceof FoldlakeException
                        ? cause
                        : new RpcException("method=%s: %s".formatted(method.name(), cause), cause));
              }
            });
    return result;
  }

  private static <T> T copyMessage(Object value, Class<T> type) {
    List<ByteBuffer> parts = MessageCodec.encodeMessage("", value);
    ByteBuffer message = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(message::put);
    return MessageCodec.decodeMessage(message.array(), type);
  }
}
