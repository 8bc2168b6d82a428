package io.foldlake.rpc;

import org.jspecify.annotations.Nullable;

/** A call ended without a typed answer. The handler may have run, or may still run. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public RpcException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
