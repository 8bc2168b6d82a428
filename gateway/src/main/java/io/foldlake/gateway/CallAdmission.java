package io.foldlake.gateway;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.ConnectionLimiter;
import io.foldlake.security.Caller;
import io.foldlake.security.TokenService;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides from its headers whether a call starts, before any of its messages is read, and ends the
 * running calls of revoked tokens. Thread-safe.
 */
final class CallAdmission {
  static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private final @Nullable TokenService tokens;
  private final ConnectionLimiter connections;
  private final Set<FlightCall> openCalls = ConcurrentHashMap.newKeySet();

  CallAdmission(@Nullable TokenService tokens, ConnectionLimiter connections) {
    this.tokens = tokens;
    this.connections = connections;
    if (tokens != null) {
      tokens.addRefreshListener(() -> openCalls.forEach(FlightCall::abortIfRejected));
    }
  }

  @Nullable TokenService findTokens() {
    return tokens;
  }

  /** Can block. Throws UNAUTHENTICATED, BACKPRESSURE or TEMPORARILY_REFUSED. */
  Caller admitCall(ServerCall<?, ?> call, Metadata headers) {
    Caller caller =
        tokens == null
            ? Caller.UNRESTRICTED
            : tokens.authenticateHeader(headers.get(AUTHORIZATION));
    caller.checkKnownToken();
    if (!connections.tryAdmit(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR))) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE,
          "the gateway has max_connection_count=%d connections; retry, or use another gateway"
              .formatted(connections.getMaxAdmittedCount()));
    }
    return caller;
  }

  void addCall(FlightCall call) {
    openCalls.add(call);
  }

  void removeCall(FlightCall call) {
    openCalls.remove(call);
  }
}
