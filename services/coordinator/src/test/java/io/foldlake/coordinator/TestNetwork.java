package io.foldlake.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.RpcException;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.RecordCodec;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.SystemScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Connects transports inside one process. It encodes every message, and can lose and repeat them.
 */
public final class TestNetwork {
  private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Set<List<String>> blockedLinks = ConcurrentHashMap.newKeySet();
  private final Map<String, AtomicInteger> responseLossCounts = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> responseBytes = new ConcurrentHashMap<>();
  private volatile Duration requestDelay = Duration.ZERO;

  /** Replaces any earlier endpoint at {@code address}. */
  public Endpoint openEndpoint(String address) {
    Endpoint endpoint = new Endpoint(address);
    endpoints.put(address, endpoint);
    return endpoint;
  }

  /**
   * Loses all messages from {@code source} to {@code destination}; {@code *} matches every other
   * address.
   */
  public void blockLink(String source, String destination) {
    blockedLinks.add(List.of(source, destination));
  }

  public void isolateAddress(String address) {
    blockLink(address, "*");
    blockLink("*", address);
  }

  /** Loses the requests of one method to {@code destination}. */
  public void loseRequests(String methodName, String destination) {
    blockedLinks.add(List.of(methodName, destination));
  }

  public void setRequestDelay(Duration delay) {
    requestDelay = delay;
  }

  public void healLinks() {
    blockedLinks.clear();
  }

  /** Runs the handler twice for each of the next {@code count} calls, and fails the call. */
  public void loseResponses(String methodName, int count) {
    responseLossCounts.put(methodName, new AtomicInteger(count));
  }

  public long getResponseBytes(String methodName) {
    return responseBytes.computeIfAbsent(methodName, _ -> new LongAdder()).sum();
  }

  /** Polls {@code condition} for up to 30 seconds. */
  public static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout: " + description).isNegative();
      LockSupport.parkNanos(10_000_000);
    }
  }

  private boolean isBlocked(String source, String destination) {
    return blockedLinks.contains(List.of(source, destination))
        || blockedLinks.contains(List.of(source, "*"))
        || blockedLinks.contains(List.of("*", destination));
  }

  /** The transport and scheduler of one node. */
  public final class Endpoint implements Transport, AutoCloseable {
    private final String address;
    private final SystemScheduler scheduler = new SystemScheduler();
    private final Map<String, Function<Object, CompletableFuture<?>>> handlers =
        new ConcurrentHashMap<>();
    private volatile boolean isConnected = true;

    private Endpoint(String address) {
      this.address = address;
    }

    public Scheduler getScheduler() {
      return scheduler;
    }

    @Override
    public String getLocalAddress() {
      return address;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String destination, RpcMethod<Q, R> method, Q request, Duration timeout) {
      Endpoint target = endpoints.get(destination);
      if (!isConnected
          || target == null
          || !target.isConnected
          || !target.handlers.containsKey(method.name())) {
        return CompletableFuture.failedFuture(
            new RpcException("Connection to " + destination + " refused", null));
      }
      CompletableFuture<R> response = new CompletableFuture<>();
      Runnable cancelTimeout =
          scheduler.schedule(
              timeout, () -> response.completeExceptionally(new RpcException("Timeout", null)));
      var _ = response.whenComplete((_, _) -> cancelTimeout.run());
      if (target.equals(this)) {
        deliverRequest(target, method, request, response);
      } else if (!isBlocked(address, destination)
          && !blockedLinks.contains(List.of(method.name(), destination))) {
        Q copy = RecordCodec.decodeRecord(RecordCodec.encodeRecord(request), method.requestType());
        if (responseLossCounts.getOrDefault(method.name(), new AtomicInteger()).getAndDecrement()
            > 0) {
          target.scheduler.execute(
              () -> deliverRequest(target, method, copy, new CompletableFuture<>()));
          target.scheduler.execute(
              () -> deliverRequest(target, method, copy, new CompletableFuture<>()));
          response.completeExceptionally(new RpcException("Connection reset", null));
        } else if (requestDelay.isPositive()) {
          scheduler.schedule(requestDelay, () -> deliverRequest(target, method, copy, response));
        } else {
          target.scheduler.execute(() -> deliverRequest(target, method, copy, response));
        }
      }
      return response;
    }

    private <Q, R> void deliverRequest(
        Endpoint target, RpcMethod<Q, R> method, Q request, CompletableFuture<R> response) {
      var _ =
          CompletableFuture.completedFuture(request)
              .thenCompose(target.handlers.get(method.name())::apply)
              .whenComplete((value, failure) -> {
                if (!target.isConnected
                    || (!target.equals(this) && isBlocked(target.address, address))) {
                  return;
                }
                if (failure == null) {
                  byte[] bytes = RecordCodec.encodeRecord(value);
                  responseBytes
                      .computeIfAbsent(method.name(), _ -> new LongAdder())
                      .add(bytes.length);
                  response.complete(RecordCodec.decodeRecord(bytes, method.responseType()));
                } else {
                  response.completeExceptionally(
                      Futures.unwrapFailure(failure) instanceof FoldlakeException typed
                          ? typed
                          : new RpcException("Handler failed", failure));
                }
              });
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler) {
      registerAsync(method, request -> scheduler.submit(() -> handler.apply(request)));
    }

    @Override
    public <Q, R> void registerAsync(
        RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(method.name(), request -> handler.apply(method.requestType().cast(request)));
    }

    /** Stops all traffic at once, as a crash does. */
    public void disconnect() {
      isConnected = false;
    }

    @Override
    public void close() {
      disconnect();
      scheduler.close();
    }
  }
}
