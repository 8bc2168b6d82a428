package io.foldlake.coordinator.raft;

import io.foldlake.coordinator.SustainedDelay;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Measures the round trips to the other members. One task calls {@link #pingMembers}. */
final class MemberRoundTrips {
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  private static final class Member {
    final SustainedDelay roundTrip = new SustainedDelay();
    CompletableFuture<?> ping = CompletableFuture.completedFuture(null);
    long pingNanos;
    volatile boolean isAnswering;
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final Map<String, Member> membersByAddress = new ConcurrentHashMap<>();

  MemberRoundTrips(Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
    transport.registerAsync(RaftProtocol.PING, CompletableFuture::completedFuture);
  }

  /** Pings those of {@code addresses} that have no ping in flight. Does not block. */
  void pingMembers(List<String> addresses) {
    membersByAddress.keySet().retainAll(addresses);
    for (String address : addresses) {
      if (!address.equals(transport.getLocalAddress())) {
        pingMember(address, membersByAddress.computeIfAbsent(address, _ -> new Member()));
      }
    }
  }

  private void pingMember(String address, Member member) {
    long nowNanos = scheduler.getNanoTime();
    if (member.ping.isDone()) {
      member.pingNanos = nowNanos;
      member.ping =
          transport
              .call(address, RaftProtocol.PING, new Empty(), PING_TIMEOUT)
              .whenComplete((_, failure) -> {
                if (failure == null) {
                  member.roundTrip.addSample(scheduler.getNanoTime() - nowNanos);
                }
                member.isAnswering = failure == null;
              });
    }
  }

  /** Returns the round trip within which a majority answers, or all members that answer at all. */
  Duration getQuorumRoundTrip() {
    return membersByAddress.values().stream()
        .filter(member -> member.isAnswering)
        .map(this::estimateRoundTrip)
        .sorted()
        .limit((membersByAddress.size() + 1) / 2)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /** A ping in flight counts, so that a sudden delay does not end the term before its answer. */
  private Duration estimateRoundTrip(Member member) {
    long pendingNanos = member.ping.isDone() ? 0 : scheduler.getNanoTime() - member.pingNanos;
    return Duration.ofNanos(Math.max(pendingNanos, member.roundTrip.getDelay().toNanos()));
  }
}
