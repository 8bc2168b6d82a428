package io.foldlake.coordinator.raft;

import io.foldlake.coordinator.ReplicatedLog;
import io.foldlake.coordinator.ReplicatedLog.TermReport;
import io.foldlake.coordinator.raft.RaftProtocol.Configuration;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms one term's leadership by asking a quorum for their terms. It touches no disk and never
 * blocks. Concurrent callers share a round that began after all of them.
 *
 * <p>A round first asks only the members that answered the last one, and asks all others if one of
 * those is late.
 */
final class QuorumCheck {
  private static final Duration HEDGE_DELAY = Duration.ofMillis(10);

  /** A round waits this much longer than the election timeout. */
  private static final Duration ROUND_TIMEOUT_MARGIN = Duration.ofMillis(100);

  private final Transport transport;
  private final Scheduler scheduler;
  private final ReplicatedLog.Leadership leadership;
  private final Supplier<Configuration> getConfiguration;
  private final Supplier<Duration> getElectionTimeout;
  private volatile List<String> preferredAddresses = List.of();
  private @Nullable CompletableFuture<Void> queuedRound;
  private boolean isRoundRunning;
  private CompletableFuture<?> firstAttempt = CompletableFuture.completedFuture(null);
  private boolean isHedgeTimerSet;

  QuorumCheck(
      Transport transport,
      Scheduler scheduler,
      ReplicatedLog.Leadership leadership,
      Supplier<Configuration> getConfiguration,
      Supplier<Duration> getElectionTimeout) {
    this.getElectionTimeout = getElectionTimeout;
    this.transport = transport;
    this.scheduler = scheduler;
    this.leadership = leadership;
    this.getConfiguration = getConfiguration;
  }

  ReplicatedLog.Leadership getLeadership() {
    return leadership;
  }

  CompletableFuture<Void> confirmLeadership(@Nullable TermReport report) {
    String address = transport.getLocalAddress();
    if (getConfiguration
        .get()
        .hasQuorum(
            report != null && isSupporting(report)
                ? List.of(address, report.address())
                : List.of(address))) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> round;
    synchronized (this) {
      if (queuedRound == null) {
        queuedRound = new CompletableFuture<>();
      }
      round = queuedRound;
      if (isRoundRunning) {
        return round;
      }
      isRoundRunning = true;
    }
    startQueuedRound();
    return round;
  }

  private void startQueuedRound() {
    CompletableFuture<Void> round;
    synchronized (this) {
      round = queuedRound;
      queuedRound = null;
      if (round == null) {
        isRoundRunning = false;
        return;
      }
    }
    Configuration configuration = getConfiguration.get();
    Duration timeout = getElectionTimeout.get().plus(ROUND_TIMEOUT_MARGIN);
    CompletableFuture<List<String>> attempt =
        askMembers(configuration, preferredAddresses, timeout);
    synchronized (this) {
      firstAttempt = attempt;
      setHedgeTimer();
    }
    var _ =
        attempt
            .exceptionallyCompose(
                _ -> askMembers(configuration, configuration.listAllMembers(), timeout))
            .whenComplete((supporters, failure) -> {
              if (failure == null) {
                preferredAddresses = supporters;
              }
              startQueuedRound();
              if (failure == null) {
                round.complete(null);
              } else {
                round.completeExceptionally(failure);
              }
            });
  }

  /** One timer serves many rounds: a timer for each would wake the timer thread on every read. */
  private synchronized void setHedgeTimer() {
    CompletableFuture<?> attempt = firstAttempt;
    if (!isHedgeTimerSet && !attempt.isDone()) {
      isHedgeTimerSet = true;
      scheduler.schedule(
          HEDGE_DELAY,
          () -> {
            attempt.completeExceptionally(new TimeoutException());
            synchronized (this) {
              isHedgeTimerSet = false;
              setHedgeTimer();
            }
          });
    }
  }

  /**
   * Returns the first members that, with this one, support the term as a quorum of {@code
   * configuration}.
   */
  CompletableFuture<List<String>> askMembers(
      Configuration configuration, Collection<String> addresses, Duration timeout) {
    Tally tally = new Tally(configuration, addresses.size() + 1);
    for (String address : addresses) {
      if (address.equals(transport.getLocalAddress())) {
        tally.countAnswer(null);
      } else {
        var _ =
            transport
                .call(address, ReplicatedLog.REPORT_TERM, new Empty(), timeout)
                .whenComplete((report, failure) ->
                    tally.countAnswer(failure == null && isSupporting(report) ? address : null));
      }
    }
    tally.countAnswer(transport.getLocalAddress());
    return tally.result;
  }

  private boolean isSupporting(TermReport report) {
    return report.term() <= leadership.term() && report.clusterId().equals(leadership.clusterId());
  }

  private final class Tally {
    final CompletableFuture<List<String>> result = new CompletableFuture<>();
    private final Configuration configuration;
    private final List<String> supporters = new ArrayList<>();
    private int pendingCount;

    Tally(Configuration configuration, int pendingCount) {
      this.configuration = configuration;
      this.pendingCount = pendingCount;
    }

    void countAnswer(@Nullable String supporter) {
      List<String> currentSupporters;
      boolean isLastAnswer;
      synchronized (this) {
        if (supporter != null) {
          supporters.add(supporter);
        }
        currentSupporters = List.copyOf(supporters);
        isLastAnswer = --pendingCount == 0;
      }
      if (configuration.hasQuorum(currentSupporters)) {
        result.complete(currentSupporters);
      } else if (isLastAnswer) {
        result.completeExceptionally(
            RecoveryGate.createRefusal(
                "Only addresses=%s of members=%s support term=%d"
                    .formatted(currentSupporters, configuration.members(), leadership.term())));
      }
    }
  }
}
