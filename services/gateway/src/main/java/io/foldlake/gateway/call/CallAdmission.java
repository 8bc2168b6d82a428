package io.foldlake.gateway.call;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.ConnectionLimiter;
import io.foldlake.security.Caller;
import io.foldlake.security.TokenService;
import io.grpc.Metadata;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides from its headers whether a call starts, before any of its messages is read, and ends the
 * running calls of revoked tokens. Thread-safe.
 */
public final class CallAdmission {
  public static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  public static final int MAX_CONNECTION_CALL_COUNT = 1024;

  private final @Nullable TokenService tokens;
  private final ConnectionLimiter connections;
  private final int maxCallCount;
  private final Set<FlightCall> openCalls = ConcurrentHashMap.newKeySet();
  private final Map<SocketAddress, Integer> callCountsByConnection = new HashMap<>();
  private final Map<String, Integer> callCountsByTokenId = new HashMap<>();

  public CallAdmission(
      @Nullable TokenService tokens, ConnectionLimiter connections, int maxCallCount) {
    this.tokens = tokens;
    this.connections = connections;
    this.maxCallCount = maxCallCount;
    if (tokens != null) {
      tokens.addRefreshListener(() -> openCalls.forEach(FlightCall::abortIfRejected));
    }
  }

  public @Nullable TokenService findTokens() {
    return tokens;
  }

  /**
   * Throws UNAUTHENTICATED, TEMPORARILY_REFUSED or BACKPRESSURE.
   *
   * @param canBlock false for a call that the {@link CallDispatcher} left on its event loop
   */
  Caller authenticateCall(Metadata headers, boolean canBlock) {
    Caller caller =
        tokens == null
            ? Caller.UNRESTRICTED
            : tokens.authenticateHeader(headers.get(AUTHORIZATION));
    if (!canBlock) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE, "calls arrive faster than the gateway can start them; retry");
    }
    caller.checkKnownToken();
    return caller;
  }

  /** Throws BACKPRESSURE. One connection or token cannot take all of the gateway's calls. */
  synchronized void admitCall(FlightCall call) {
    SocketAddress address = call.getRemoteAddress();
    checkCount("gateway", "max_call_count", openCalls.size(), maxCallCount);
    checkCount(
        "connection",
        "max_call_count",
        callCountsByConnection.getOrDefault(address, 0),
        MAX_CONNECTION_CALL_COUNT);
    if (tokens != null) {
      checkCount(
          "token",
          "max_call_count",
          callCountsByTokenId.getOrDefault(call.getTokenId(), 0),
          maxCallCount / 4 * 3);
    }
    if (!connections.tryAdmit(address, other -> !callCountsByConnection.containsKey(other))) {
      throw createLimitError("gateway", "max_connection_count", connections.getMaxAdmittedCount());
    }
    openCalls.add(call);
    callCountsByConnection.merge(address, 1, Integer::sum);
    callCountsByTokenId.merge(call.getTokenId(), 1, Integer::sum);
  }

  synchronized void removeCall(FlightCall call) {
    if (openCalls.remove(call)) {
      callCountsByConnection.computeIfPresent(
          call.getRemoteAddress(), CallAdmission::decrementCount);
      callCountsByTokenId.computeIfPresent(call.getTokenId(), CallAdmission::decrementCount);
    }
  }

  public List<FlightCall> listCalls() {
    return List.copyOf(openCalls);
  }

  private static @Nullable Integer decrementCount(Object unusedKey, int count) {
    return count == 1 ? null : count - 1;
  }

  private static void checkCount(String holder, String limitName, int count, int limit) {
    if (count >= limit) {
      throw createLimitError(holder, limitName, limit);
    }
  }

  private static FoldlakeException createLimitError(String holder, String limitName, int limit) {
    return new FoldlakeException(
        ErrorCode.BACKPRESSURE,
        "the %s is at %s=%d; close unused streams, or use another gateway"
            .formatted(holder, limitName, limit));
  }
}
