package io.foldlake.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tests whether a client can use its cluster, without waiting for its retry timeout. */
public final class ConnectionCheck {
  private ConnectionCheck() {}

  /**
   * Returns the release of a gateway that has accepted the client's credentials. Throws
   * UNAUTHENTICATED, or TEMPORARILY_REFUSED if every gateway fails or none answers within {@code
   * timeout}.
   */
  public static String checkConnection(FoldlakeClient client, Duration timeout) {
    List<Gateway> gateways = client.getPool().listGateways();
    var listener = new Listener(gateways.size());
    List<GatewayCall> calls = new ArrayList<>();
    try {
      for (Gateway gateway : gateways) {
        GatewayCall call = gateway.startCall(FlightMethod.DO_ACTION, listener);
        calls.add(call);
        call.disableFailover();
        call.requestMessages(2);
        call.sendMessage(Gateway.encodeAction("check_health", Json.encodeObject()));
        call.finishSending();
      }
      var timeoutFailure =
          new CallFailure(null, "no reply within timeout_ms=" + timeout.toMillis());
      Optional<CallFailure> failure =
          UnaryCall.awaitResult(
              listener.outcome.completeOnTimeout(
                  Optional.of(timeoutFailure), timeout.toMillis(), TimeUnit.MILLISECONDS));
      if (failure.isPresent()) {
        throw failure.get().createException();
      }
      return listener.release;
    } finally {
      calls.forEach(call -> call.cancelCall("the connection check has ended"));
    }
  }

  /** Completes with the first success or the last failure. */
  private static final class Listener implements GatewayCall.Listener {
    final CompletableFuture<Optional<CallFailure>> outcome = new CompletableFuture<>();
    volatile String release = "";
    private int pendingCount;
    private @Nullable CallFailure reportedFailure;

    Listener(int callCount) {
      pendingCount = callCount;
    }

    @Override
    public void handleMessage(GatewayCall call, byte[] message) {
      release = Gateway.parseActionResult(message).path("release").asText();
    }

    @Override
    public synchronized void handleClose(GatewayCall call, @Nullable CallFailure failure) {
      // A refused token explains more than an unreachable host.
      if (failure == null || reportedFailure == null || reportedFailure.error() == null) {
        reportedFailure = failure;
      }
      if (failure == null || --pendingCount == 0) {
        outcome.complete(Optional.ofNullable(reportedFailure));
      }
    }
  }
}
