package io.foldlake.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Calls between nodes. Requests can be lost, delayed, duplicated and reordered. A call to the
 * node's own address passes the objects without encoding them.
 */
public interface Transport {
  /** Returns this node's address, {@code host:port}. */
  String getLocalAddress();

  /**
   * Sends a request without blocking. The future fails with the handler's {@code
   * FoldlakeException}, or else with {@link RpcException}: at once when the connection is refused
   * or breaks, at the latest after {@code timeout}. Dependent stages can run on an I/O thread and
   * must not block.
   */
  <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout);

  /** Registers a handler that runs as a scheduler task and may block. */
  <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler);

  /**
   * Registers a handler that runs on an I/O thread, or the local caller's thread, and must not
   * block.
   */
  <Q, R> void registerAsync(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);
}
