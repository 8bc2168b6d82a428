package io.foldlake.server.committer;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/**
 * The workers that were excluded only because they did not answer in time. One that answers again
 * soon still has its caches, which its successors need many seconds to fill, so its exclusion ends
 * early. See journal/overload.md.
 */
final class SilentWorkers {
  private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A worker that falls silent more often serves its whole exclusion. */
  private static final long MIN_RECOVERY_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private record Silence(long startNanos, CompletableFuture<?> pendingCall) {}

  private final SortedMap<String, Silence> silences = new TreeMap<>();
  private final Map<String, Long> recoveryNanos = new HashMap<>();

  /** The success of {@code pendingCall} shows that the worker's process was not replaced. */
  void recordSilence(String nodeId, CompletableFuture<?> pendingCall, long nowNanos) {
    recoveryNanos.values().removeIf(nanos -> nowNanos - nanos >= MIN_RECOVERY_INTERVAL_NANOS);
    if (!recoveryNanos.containsKey(nodeId)) {
      silences.put(nodeId, new Silence(nowNanos, pendingCall));
    }
  }

  void recordFailure(String nodeId) {
    silences.remove(nodeId);
  }

  /** Returns each recovered worker once. */
  List<String> takeRecoveredWorkers(Predicate<String> isAlive, long nowNanos) {
    silences.values().removeIf(silence -> nowNanos - silence.startNanos > MAX_SILENCE_NANOS);
    List<String> nodeIds =
        silences.entrySet().stream()
            .filter(entry -> entry.getValue().pendingCall.state() == Future.State.SUCCESS)
            .map(Map.Entry::getKey)
            .filter(isAlive)
            .toList();
    for (String nodeId : nodeIds) {
      silences.remove(nodeId);
      recoveryNanos.put(nodeId, nowNanos);
    }
    return nodeIds;
  }
}
