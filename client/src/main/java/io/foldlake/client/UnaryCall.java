package io.foldlake.client;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request message and returns the first reply message, with retries through other
 * gateways.
 */
final class UnaryCall implements GatewayCall.Listener {
  private final CompletableFuture<Optional<CallFailure>> completion = new CompletableFuture<>();
  private volatile byte[] reply = {};

  /**
   * Runs a request.
   *
   * @param hasEffect whether the request changes anything. After an attempt with an unknown
   *     outcome, any failure of such a request is reported as COMMIT_UNKNOWN, and an interrupt is
   *     deferred.
   */
  static byte[] executeCall(
      GatewayPool pool, FlightMethod method, byte[] request, boolean hasEffect) {
    return executeCall(pool, method, request, hasEffect, hasEffect);
  }

  /** Without {@code defersInterrupt}, an interrupt abandons the request at once. */
  static byte[] executeCall(
      GatewayPool pool,
      FlightMethod method,
      byte[] request,
      boolean hasEffect,
      boolean defersInterrupt) {
    try (DeferredInterrupt interrupt = defersInterrupt ? new DeferredInterrupt() : null) {
      return repeatAttempts(pool, method, request, hasEffect, interrupt);
    }
  }

  /** Runs one of several requests with an effect that share the {@code interrupt} of a call. */
  static byte[] executeCall(
      GatewayPool pool, FlightMethod method, byte[] request, DeferredInterrupt interrupt) {
    return repeatAttempts(pool, method, request, true, interrupt);
  }

  private static byte[] repeatAttempts(
      GatewayPool pool,
      FlightMethod method,
      byte[] request,
      boolean hasEffect,
      @Nullable DeferredInterrupt interrupt) {
    RetryPolicy retryPolicy = pool.createRetryPolicy();
    Gateway gateway = null;
    boolean isOutcomeUnknown = interrupt != null && interrupt.isOutcomeUnknown();
    while (true) {
      if (interrupt != null && !isOutcomeUnknown) {
        interrupt.checkInterrupt();
      }
      gateway = pool.selectGateway(gateway);
      UnaryCall attempt = new UnaryCall();
      GatewayCall call = attempt.sendRequest(gateway, method, request);
      CallFailure failure;
      try {
        failure = attempt.awaitFailure(interrupt).orElse(null);
      } catch (CancellationException | FoldlakeException e) {
        call.cancelCall("the caller was interrupted");
        throw e;
      }
      if (failure == null) {
        return attempt.reply;
      }
      isOutcomeUnknown |= hasEffect && failure.isOutcomeUnknown() && call.wasConnected();
      if (isOutcomeUnknown && interrupt != null) {
        interrupt.markOutcomeUnknown();
      }
      try {
        retryPolicy.awaitRetry(failure);
      } catch (CancellationException e) {
        if (interrupt == null || !isOutcomeUnknown) {
          throw e;
        }
        interrupt.deferInterrupt(e);
      } catch (FoldlakeException e) {
        if (isOutcomeUnknown) {
          throw new FoldlakeException(
              ErrorCode.COMMIT_UNKNOWN,
              "an earlier attempt of this request can have taken effect; last failure: "
                  + failure.description(),
              e);
        }
        throw e;
      }
    }
  }

  private Optional<CallFailure> awaitFailure(@Nullable DeferredInterrupt interrupt) {
    while (true) {
      try {
        return awaitResult(completion);
      } catch (CancellationException e) {
        if (interrupt == null) {
          throw e;
        }
        interrupt.deferInterrupt(e);
      }
    }
  }

  /** Runs a read that follows an applied request, whose failure must not look like a refusal. */
  static <T> T runFollowUp(String requestName, Supplier<T> read) {
    boolean wasInterrupted = Thread.interrupted();
    try {
      while (true) {
        try {
          return read.get();
        } catch (CancellationException e) {
          if (wasInterrupted) {
            throw e;
          }
          // Only the second interrupt of a call abandons it.
          wasInterrupted = true;
          var unused = Thread.interrupted();
        }
      }
    } catch (FoldlakeException | CancellationException e) {
      throw new FoldlakeException(
          ErrorCode.COMMIT_UNKNOWN,
          requestName + " took effect, but reading the table afterwards failed: " + e.getMessage(),
          e);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Sends a request without waiting or retrying. The result is empty after a failure. */
  static CompletableFuture<Optional<byte[]>> startAttempt(
      Gateway gateway, FlightMethod method, byte[] request) {
    UnaryCall attempt = new UnaryCall();
    var unused = attempt.sendRequest(gateway, method, request);
    return attempt.completion.thenApply(
        failure -> failure.isPresent() ? Optional.empty() : Optional.of(attempt.reply));
  }

  private GatewayCall sendRequest(Gateway gateway, FlightMethod method, byte[] request) {
    GatewayCall call = gateway.startCall(method, this);
    call.requestMessages(2);
    call.sendMessage(request);
    call.finishSending();
    return call;
  }

  /** Waits for a future, and rethrows its typed error with the caller's stack trace. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw RetryPolicy.convertInterruption(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof FoldlakeException error) {
        throw new FoldlakeException(error.getCode(), error.getDetail(), error);
      }
      throw new IllegalStateException(e.getCause());
    }
  }

  @Override
  public void handleMessage(GatewayCall call, byte[] message) {
    reply = message;
  }

  @Override
  public void handleClose(GatewayCall call, @Nullable CallFailure failure) {
    completion.complete(Optional.ofNullable(failure));
  }
}
