package io.foldlake.coordinator.raft;

import io.foldlake.rpc.Empty;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the round trip to each other member by the age of the latest ping that it has answered.
 * That shows a sudden delay before the first late answer, and its end with the first prompt one.
 * Not thread-safe.
 */
final class MemberRoundTrips {
  /** A member that is silent for this long counts as failed, and not as distant. */
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

  private final Transport transport;
  private final Scheduler scheduler;
  private final long startNanos;

  /** The send times of the latest answered pings, or 0 if a later one has failed. */
  private final Map<String, AtomicLong> answeredNanosByAddress = new HashMap<>();

  private long previousPingNanos;

  MemberRoundTrips(Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
    startNanos = scheduler.getNanoTime() - PING_TIMEOUT.toNanos();
    transport.registerAsync(RaftProtocol.PING, CompletableFuture::completedFuture);
  }

  /**
   * Pings the members, and returns the round trip to a majority, or to all that still answer. It is
   * zero if they have answered the pings of the previous call. Does not block.
   */
  Duration measureQuorumRoundTrip(Set<String> addresses) {
    long nowNanos = scheduler.getNanoTime() - startNanos;
    answeredNanosByAddress.keySet().retainAll(addresses);
    List<Duration> roundTrips = new ArrayList<>();
    for (String address : addresses) {
      if (!address.equals(transport.getLocalAddress())) {
        AtomicLong answered =
            answeredNanosByAddress.computeIfAbsent(address, _ -> new AtomicLong());
        long answeredNanos = answered.get();
        roundTrips.add(
            Duration.ofNanos(answeredNanos == previousPingNanos ? 0 : nowNanos - answeredNanos));
        var _ =
            transport
                .call(address, RaftProtocol.PING, new Empty(), PING_TIMEOUT)
                .whenComplete((_, failure) ->
                    answered.updateAndGet(
                        latest -> latest > nowNanos ? latest : failure == null ? nowNanos : 0));
      }
    }
    previousPingNanos = nowNanos;
    return roundTrips.stream()
        .filter(roundTrip -> roundTrip.compareTo(PING_TIMEOUT) < 0)
        .sorted()
        .limit(addresses.size() / 2)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }
}
