package io.foldlake.faulttests.simulation;

import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.MessageCodec;
import io.foldlake.rpc.RpcException;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.WorkClass;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Carries encoded messages between simulated machines, at their cost, and loses, delays, duplicates
 * and blocks them.
 */
final class SimulatedNetwork {
  private static final int HEADER_BYTES = 100;

  private final EventLoop loop;
  private final Map<String, Endpoint> endpoints = new HashMap<>();
  private final Map<String, Long> roundTripNanosByAddress = new HashMap<>();
  private final Set<List<String>> blockedLinks = new HashSet<>();
  private final Set<List<String>> blockedDataLinks = new HashSet<>();
  private double faultProbability;
  private long addedDelayNanos;
  private final Map<String, Traffic> trafficByMethod = new HashMap<>();
  private RpcMethod<?, ?> duplicatedMethod;
  private MessageListener listener = (_, _, _, _) -> {};

  /** Observes each request and response between different nodes, when it is sent. */
  interface MessageListener {
    void recordMessage(String methodName, String from, String to, int sizeBytes);
  }

  /** The calls of one method between different nodes. */
  static final class Traffic {
    long requestCount;
    int maxResponseBytes;
  }

  SimulatedNetwork(EventLoop loop) {
    this.loop = loop;
  }

  Transport connectProcess(String address, SimulatedProcess process) {
    Endpoint endpoint = new Endpoint(address, process);
    endpoints.put(address, endpoint);
    return endpoint;
  }

  /**
   * Fails the calls that a crashed process was serving, as its operating system does by resetting
   * connections.
   */
  void resetConnections(String address) {
    List.copyOf(endpoints.get(address).openCalls.values()).forEach(Runnable::run);
  }

  Traffic getTraffic(String methodName) {
    return trafficByMethod.computeIfAbsent(methodName, _ -> new Traffic());
  }

  void setMessageListener(MessageListener listener) {
    this.listener = listener;
  }

  void blockLink(String from, String to) {
    blockedLinks.add(List.of(from, to));
  }

  /** Loses all requests but those to a coordinator, as if that were on a machine of its own. */
  void blockDataLink(String from, String to) {
    blockedDataLinks.add(List.of(from, to));
  }

  boolean isConnected(String first, String second) {
    return !blockedLinks.contains(List.of(first, second))
        && !blockedLinks.contains(List.of(second, first));
  }

  void healLinks() {
    blockedLinks.clear();
    blockedDataLinks.clear();
  }

  /**
   * Sets the probability with which a message is lost, the same with which it is duplicated, and
   * with which it is late.
   */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Delays every later message between two nodes, except those of failure detection. */
  void setAddedDelay(Duration delay) {
    addedDelayNanos = delay.toNanos();
  }

  /** Adds to the round trip of all later messages between a node and any other. */
  void setDistance(String address, Duration roundTrip) {
    roundTripNanosByAddress.put(address, roundTrip.toNanos());
  }

  /** Delivers every later request of one method twice. */
  void duplicateRequests(RpcMethod<?, ?> method) {
    duplicatedMethod = method;
  }

  /** Charges both machines, and runs {@code delivery} as an event. */
  private void sendMessage(
      String from, String to, RpcMethod<?, ?> method, int payloadBytes, Runnable delivery) {
    WorkClass workClass = method.workClass();
    int sizeBytes = HEADER_BYTES + payloadBytes;
    listener.recordMessage(method.name(), from, to, sizeBytes);
    Runnable arrival =
        () -> {
          Endpoint receiver = endpoints.get(to);
          if (receiver == null) {
            delivery.run();
          } else {
            receiver.process.getHardware().receiveMessage(workClass, sizeBytes, delivery);
          }
        };
    long delayNanos =
        (workClass == WorkClass.CONTROL ? 0 : addedDelayNanos)
            + Math.max(
                    roundTripNanosByAddress.getOrDefault(from, 0L),
                    roundTripNanosByAddress.getOrDefault(to, 0L))
                / 2;
    if (blockedLinks.contains(List.of(from, to)) || loop.drawChance(faultProbability)) {
      return;
    }
    Runnable departure =
        () -> {
          for (int copy = loop.drawChance(faultProbability) ? 2 : 1; copy > 0; copy--) {
            boolean isLate = loop.drawChance(copy == 2 ? 0.5 : faultProbability);
            loop.addEvent(
                delayNanos
                    + loop.getRandom().nextLong(100_000, isLate ? 4_000_000_000L : 1_500_000),
                arrival);
          }
        };
    Endpoint sender = endpoints.get(from);
    if (sender == null) {
      departure.run();
    } else {
      sender.process.getHardware().sendMessage(workClass, sizeBytes, departure);
    }
  }

  private static byte[] encodeMessage(RpcMethod<?, ?> method, Object value) {
    List<ByteBuffer> parts = MessageCodec.encodeMessage(method.name(), value);
    ByteBuffer message = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(part -> message.put(part.duplicate()));
    return message.array();
  }

  private final class Endpoint implements Transport {
    private final String address;
    private final SimulatedProcess process;
    private final Map<String, BiFunction<WorkClass, Object, CompletableFuture<?>>> handlers =
        new HashMap<>();
    private final Map<Long, Runnable> openCalls = new LinkedHashMap<>();
    private long callCount;

    Endpoint(String address, SimulatedProcess process) {
      this.address = address;
      this.process = process;
    }

    @Override
    public String getLocalAddress() {
      return address;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String target, RpcMethod<Q, R> method, Q request, Duration timeout) {
      CompletableFuture<R> result = new CompletableFuture<>();
      if (!process.takeStep()) {
        return result;
      }
      process.runLater(
          timeout.toNanos(),
          () -> {
            if (!result.isDone()) {
              result.completeExceptionally(
                  new RpcException(
                      "method=" + method.name() + " to address=" + target + " timed out", null));
            }
          });
      if (target.equals(address)) {
        invokeHandler(
            method, request, (response, failure) -> completeCall(result, response, failure));
      } else if (method.name().startsWith("coordinator.")
          || !blockedDataLinks.contains(List.of(address, target))) {
        byte[] message = encodeMessage(method, request);
        getTraffic(method.name()).requestCount++;
        for (int copy = method.equals(duplicatedMethod) ? 2 : 1; copy > 0; copy--) {
          sendMessage(
              address,
              target,
              method,
              message.length,
              () -> deliverRequest(target, method, message, result));
        }
      }
      return result;
    }

    private <Q, R> void deliverRequest(
        String target, RpcMethod<Q, R> method, byte[] message, CompletableFuture<R> result) {
      Endpoint server = endpoints.get(target);
      Runnable reset =
          () ->
              sendMessage(
                  target,
                  address,
                  method,
                  0,
                  () ->
                      process.runLater(
                          0,
                          () ->
                              result.completeExceptionally(
                                  new RpcException(
                                      "the connection to address=" + target + " was reset",
                                      null))));
      if (server == null || !server.process.isAlive()) {
        reset.run();
        return;
      }
      long callNumber = server.callCount++;
      server.openCalls.put(callNumber, reset);
      server.process.runLater(
          0,
          () ->
              server.invokeHandler(
                  method,
                  MessageCodec.decodeMessage(message.clone(), method.requestType()),
                  (response, failure) -> {
                    if (server.process.takeStep()) {
                      server.openCalls.remove(callNumber);
                      byte[] reply = failure == null ? encodeMessage(method, response) : null;
                      int replyBytes = reply == null ? 0 : reply.length;
                      Traffic traffic = getTraffic(method.name());
                      traffic.maxResponseBytes = Math.max(traffic.maxResponseBytes, replyBytes);
                      sendMessage(
                          target,
                          address,
                          method,
                          replyBytes,
                          () ->
                              process.runLater(
                                  0,
                                  () ->
                                      completeCall(
                                          result,
                                          reply == null
                                              ? null
                                              : MessageCodec.decodeMessage(
                                                  reply.clone(), method.responseType()),
                                          failure)));
                    }
                  }));
    }

    private <Q, R> void invokeHandler(
        RpcMethod<Q, R> method, Q request, BiConsumer<R, RuntimeException> reply) {
      CompletableFuture<?> response;
      try {
        response =
            handlers
                .getOrDefault(
                    method.name(),
                    (_, _) ->
                        CompletableFuture.failedFuture(
                            new RpcException("no handler for method=" + method.name(), null)))
                .apply(method.workClass(), request);
      } catch (RuntimeException e) {
        response = CompletableFuture.failedFuture(e);
      }
      var _ =
          response
              .whenComplete((value, failure) ->
                  reply.accept(
                      method.responseType().cast(value),
                      failure == null ? null : translateFailure(Futures.unwrapFailure(failure))))
              .exceptionally(_ -> null);
    }

    /**
     * Returns what the caller sees. A handler that fails in an unplanned way is a defect, and ends
     * the simulation.
     */
    private RuntimeException translateFailure(Throwable failure) {
      if (failure instanceof FoldlakeException typed) {
        return new FoldlakeException(typed.getCode(), typed.getDetail());
      }
      if (process.isAlive()
          && !(failure instanceof RpcException
              || failure instanceof UncheckedIOException
              || failure instanceof CancellationException)) {
        loop.reportFailure(failure);
      }
      return new RpcException(failure.toString(), null);
    }

    private static <R> void completeCall(
        CompletableFuture<R> result, R response, RuntimeException failure) {
      if (failure == null) {
        result.complete(response);
      } else {
        result.completeExceptionally(failure);
      }
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler) {
      handlers.put(
          method.name(),
          (workClass, request) ->
              CompletableFuture.supplyAsync(
                  () -> handler.apply(method.requestType().cast(request)),
                  task -> process.startTask(workClass, task)));
    }

    @Override
    public <Q, R> void registerAsync(
        RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(
          method.name(), (_, request) -> handler.apply(method.requestType().cast(request)));
    }
  }
}
