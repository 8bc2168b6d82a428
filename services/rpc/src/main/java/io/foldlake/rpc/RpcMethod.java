package io.foldlake.rpc;

import io.foldlake.runtime.WorkClass;

/**
 * A node-to-node call. Request and response are immutable records, encoded as CBOR. A {@code
 * ByteBuffer} at any depth (also behind {@code JsonValue}) travels out of band and arrives as a
 * heap buffer that the receiver owns. Calls of different classes share no connection, and a
 * blocking handler runs in the class of its call.
 */
public record RpcMethod<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, WorkClass workClass) {
  public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
    this(name, requestType, responseType, WorkClass.COMMIT);
  }

  /** Returns this method for calls of another class. Its handler is the same. */
  public RpcMethod<Q, R> withWorkClass(WorkClass callClass) {
    return new RpcMethod<>(name, requestType, responseType, callClass);
  }
}
