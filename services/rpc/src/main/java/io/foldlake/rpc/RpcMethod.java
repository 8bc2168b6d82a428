package io.foldlake.rpc;

/**
 * A node-to-node call. Request and response are immutable records, encoded as CBOR. A {@code
 * ByteBuffer} at any depth (also behind {@code JsonValue}) travels out of band and arrives as a
 * heap buffer that the receiver owns.
 */
public record RpcMethod<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, TrafficClass trafficClass) {
  public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
    this(name, requestType, responseType, TrafficClass.BULK);
  }
}
