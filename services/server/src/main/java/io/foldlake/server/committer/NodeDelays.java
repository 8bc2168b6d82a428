package io.foldlake.server.committer;

import io.foldlake.server.protocol.OwnerProtocol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Charges the time of one round to the nodes that caused it. A fetch waits for both of its ends: an
 * owner is charged its fastest one, and a gateway what it typically took beyond that.
 */
final class NodeDelays {
  private final SortedMap<String, Long> ownerNanos = new TreeMap<>();
  private final Map<String, List<Long>> gatewayNanos = new TreeMap<>();

  /** Adds an owner whose call took {@code callNanos}. */
  void addOwner(
      String nodeId,
      long callNanos,
      OwnerProtocol.StageTimes times,
      Map<String, Long> fetchMicrosByGateway) {
    long fastestMicros =
        fetchMicrosByGateway.entrySet().stream()
            .filter(fetch -> !fetch.getKey().equals(nodeId))
            .mapToLong(Map.Entry::getValue)
            .min()
            .orElse(0);
    ownerNanos.merge(nodeId, callNanos - 1000 * (times.fetchMicros() - fastestMicros), Math::max);
    fetchMicrosByGateway.forEach((gateway, micros) ->
        gatewayNanos
            .computeIfAbsent(gateway, _ -> new ArrayList<>())
            .add(1000 * Math.max(0, micros - fastestMicros)));
  }

  SortedMap<String, Long> getOwnerNanos() {
    return ownerNanos;
  }

  /** Returns the sum of both roles. */
  SortedMap<String, Long> computeNanosByNode() {
    SortedMap<String, Long> nanosByNode = new TreeMap<>(ownerNanos);
    gatewayNanos.forEach(
        (gateway, samples) -> nanosByNode.merge(gateway, computeMedian(samples), Long::sum));
    return nanosByNode;
  }

  static long computeMedian(Collection<Long> values) {
    return values.stream().sorted().toList().get((values.size() - 1) / 2);
  }
}
