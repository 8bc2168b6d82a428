package io.foldlake.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The known gateways of a cluster: selects one for each attempt, and runs their failure detectors.
 * Thread-safe.
 */
final class GatewayPool implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 50;

  /** Bounds the connections of one client, and so of a large cluster. */
  private static final int MAX_DISCOVERED_COUNT = 16;

  /** The same bound for a client that scans, which also connects to the owners of buckets. */
  private static final int MAX_OWNER_COUNT = 64;

  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ClientOptions options;
  private final List<Gateway> gateways = new CopyOnWriteArrayList<>();
  private final int configuredCount;
  private final AtomicInteger nextIndex =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 16));
  private final ScheduledExecutorService timer;
  private volatile Map<String, String> endpointsByNodeId = Map.of();
  private volatile long nextDiscoveryNanos = System.nanoTime();

  GatewayPool(ClientOptions options) {
    this.options = options;
    options
        .endpoints()
        .forEach(endpoint -> addGateway(new Gateway(endpoint, options.credentials())));
    configuredCount = gateways.size();
    timer =
        Executors.newSingleThreadScheduledExecutor(task -> {
          Thread thread = new Thread(task, "foldlake-client-timer");
          thread.setDaemon(true);
          return thread;
        });
    var unused =
        timer.scheduleWithFixedDelay(
            this::checkGateways,
            CHECK_INTERVAL_MILLIS,
            CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  RetryPolicy createRetryPolicy() {
    return new RetryPolicy(options.retryTimeout());
  }

  /** Runs a task that does not block after a delay, even if the client is closed by then. */
  void scheduleTask(Runnable task, long delayMillis) {
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(task);
  }

  /**
   * Returns the next of the healthiest gateways in round-robin order, avoiding {@code previous} if
   * it can.
   */
  Gateway selectGateway(@Nullable Gateway previous) {
    List<Gateway> candidates =
        new TreeMap<>(
                gateways.stream()
                    .collect(
                        Collectors.groupingBy(
                            Gateway::getHealth, Collectors.toCollection(ArrayList::new))))
            .firstEntry()
            .getValue();
    if (candidates.size() > 1) {
      candidates.remove(previous);
    }
    return candidates.get(Math.floorMod(nextIndex.getAndIncrement(), candidates.size()));
  }

  /** Returns whether discovery has found more than one gateway. */
  boolean hasSeveralNodes() {
    return endpointsByNodeId.size() > 1;
  }

  /**
   * Returns the gateway of a node if it has a healthy one, and adds it to the pool if necessary.
   */
  synchronized @Nullable Gateway findNodeGateway(String nodeId) {
    String endpoint = endpointsByNodeId.get(nodeId);
    if (endpoint == null || timer.isShutdown()) {
      return null;
    }
    Gateway candidate = new Gateway(endpoint, options.credentials());
    if (gateways.size() < configuredCount + MAX_OWNER_COUNT) {
      addGateway(candidate);
    }
    return gateways.stream()
        .filter(gateway ->
            gateway.getEndpoint().equals(candidate.getEndpoint())
                && gateway.getHealth() == Gateway.Health.HEALTHY)
        .findFirst()
        .orElse(null);
  }

  private void checkGateways() {

    for (Gateway gateway : gateways) {
      gateway.checkHealth(
          gateways.stream()
              .filter(other -> !other.equals(gateway))
              .map(Gateway::getHealth)
              .min(Comparator.naturalOrder())
              .orElse(Gateway.Health.UNRESPONSIVE));
    }
    if (options.isDiscoveryEnabled() && System.nanoTime() - nextDiscoveryNanos > 0) {
      var unused = discoverGateways();
    }
  }

  /** Asks one gateway for the others. The future completes when it has answered or failed. */
  synchronized CompletableFuture<Void> discoverGateways() {
    nextDiscoveryNanos = System.nanoTime() + DISCOVERY_INTERVAL_NANOS;
    CompletableFuture<Void> completion = new CompletableFuture<>();
    GatewayCall call =
        selectGateway(null)
            .startCall(
                FlightMethod.DO_ACTION,
                new GatewayCall.Listener() {
                  @Override
                  public void handleMessage(GatewayCall call, byte[] message) {
                    updateGateways(Gateway.parseActionResult(message).path("nodes"));
                  }

                  @Override
                  public void handleClose(GatewayCall call, @Nullable CallFailure failure) {
                    if (failure != null && failure.isRetryable()) {
                      nextDiscoveryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(500);
                    }
                    completion.complete(null);
                  }
                });
    call.requestMessages(1);
    call.sendMessage(Gateway.encodeAction("describe_cluster", Json.encodeObject()));
    call.finishSending();
    return completion;
  }

  private synchronized void updateGateways(JsonNode nodes) {
    List<String> aliveEndpoints = new ArrayList<>();
    Map<String, String> endpoints = new HashMap<>();
    for (JsonNode node : nodes) {
      boolean isGateway = false;
      for (JsonNode role : node.path("roles")) {
        isGateway |= role.asText().equalsIgnoreCase("gateway");
      }
      if (isGateway && node.path("alive").asBoolean()) {
        aliveEndpoints.add(node.path("endpoint").asText());
        if (node.has("id")) {
          endpoints.put(node.get("id").asText(), node.path("endpoint").asText());
        }
      }
    }
    endpointsByNodeId = endpoints;
    for (Gateway gateway : List.copyOf(gateways).subList(configuredCount, gateways.size())) {
      if (gateway.getHealth() == Gateway.Health.UNRESPONSIVE
          && !aliveEndpoints.contains(gateway.getEndpoint())) {
        gateways.remove(gateway);
        gateway.retireGateway();
      }
    }
    Collections.shuffle(aliveEndpoints);
    for (String endpoint : aliveEndpoints) {
      if (!timer.isShutdown() && gateways.size() < configuredCount + MAX_DISCOVERED_COUNT) {
        addGateway(new Gateway(endpoint, options.credentials()));
      }
    }
  }

  private void addGateway(Gateway added) {
    if (gateways.stream().noneMatch(gateway -> gateway.getEndpoint().equals(added.getEndpoint()))) {
      gateways.add(added);
    }
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
    gateways.forEach(Gateway::closeGateway);
  }
}
