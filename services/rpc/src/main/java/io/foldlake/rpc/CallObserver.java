package io.foldlake.rpc;

import java.util.concurrent.CompletableFuture;

/** Is notified of each call that a transport starts, on the caller's thread. Must not block. */
public interface CallObserver {
  void observeCall(String address, RpcMethod<?, ?> method, CompletableFuture<?> result);
}
