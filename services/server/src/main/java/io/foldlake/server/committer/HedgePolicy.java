package io.foldlake.server.committer;

import io.foldlake.server.GracePeriod;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the prepare of a late owner is also sent to the standbys of its buckets, and when
 * they replace that owner. See journal/standbys.md. Not thread-safe.
 */
final class HedgePolicy {
  /** Longer than an ordinary collection pause. */
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** A call is late after this multiple of the median call of its round. */
  private static final int DELAY_FACTOR = 3;

  /** The fixed cost of a call equals that of about this many staged bytes. */
  private static final double FIXED_COST_BYTES = 256 << 10;

  /** More late owners have a common cause, such as a gateway, which hedges would meet too. */
  private static final int CALLS_PER_LATE_CALL = 4;

  /**
   * The least delay of an owner that was just hedged. It bounds the duplicated work, and lets an
   * owner finish a call that is slow because it installs a large compaction.
   */
  private static final long MIN_REPEATED_DELAY_NANOS = Duration.ofMillis(750).toNanos();

  private static final long REPEATED_DELAY_DURATION_NANOS = Duration.ofSeconds(10).toNanos();

  /** A round with the owner's own result lowers its penalty by 1. */
  private static final int PENALTY_PER_WIN = 8;

  /** Standbys install no compactions, so the owner's buckets gain a run with every win. */
  private static final int MAX_PENALTY = 8 * PENALTY_PER_WIN;

  /** The time and the estimated staged size of a call. */
  record CallSample(long durationNanos, long sizeBytes) {}

  private static final class HedgedOwner {
    long delayNanos;
    long lastHedgeNanos;
    int penalty;
    @Nullable Future<?> replacedResponse;
  }

  private final Map<String, HedgedOwner> owners = new HashMap<>();

  /** Returns whether to hedge the {@code call} to {@code nodeId}, which is one of the open ones. */
  boolean isHedgeDue(
      String nodeId, CallSample call, int openCallCount, List<CallSample> answers, long nowNanos) {
    HedgedOwner owner = owners.get(nodeId);
    if (owner != null && owner.replacedResponse != null && !owner.replacedResponse.isDone()) {
      return true;
    }
    long minDelayNanos =
        owner != null && nowNanos - owner.lastHedgeNanos < REPEATED_DELAY_DURATION_NANOS
            ? owner.delayNanos
            : MIN_DELAY_NANOS;
    long lateNanos = call.durationNanos() - GracePeriod.computeNanos(call.sizeBytes());
    return lateNanos >= minDelayNanos
        && !answers.isEmpty()
        && openCallCount <= Math.max(1, (openCallCount + answers.size()) / CALLS_PER_LATE_CALL)
        && lateNanos >= DELAY_FACTOR * estimateNanos(call.sizeBytes(), answers);
  }

  /** Returns the time that the median owner would need for {@code sizeBytes}. */
  private static double estimateNanos(long sizeBytes, List<CallSample> answers) {
    long medianNanos =
        NodeDelays.computeMedian(answers.stream().map(CallSample::durationNanos).toList());
    long medianBytes =
        NodeDelays.computeMedian(answers.stream().map(CallSample::sizeBytes).toList());
    return medianNanos
        * Math.max(1, (FIXED_COST_BYTES + sizeBytes) / (FIXED_COST_BYTES + medianBytes));
  }

  /** Records a round that has the owner's own result. */
  void recordAnswer(String nodeId) {
    HedgedOwner owner = owners.get(nodeId);
    if (owner != null) {
      owner.penalty = Math.max(0, owner.penalty - 1);
      owner.replacedResponse = null;
    }
  }

  /** Records hedges that were of no use within {@code callNanos} from the start of the call. */
  void recordLoss(String nodeId, long callNanos, long nowNanos) {
    recordHedge(nodeId, callNanos * 3 / 2, nowNanos).replacedResponse = null;
  }

  /** Records that hedges came before {@code response}. Returns whether to replace the owner. */
  boolean recordWin(String nodeId, Future<?> response, long nowNanos) {
    HedgedOwner owner = recordHedge(nodeId, 0, nowNanos);
    owner.replacedResponse = response;
    owner.penalty = Math.min(MAX_PENALTY, owner.penalty + PENALTY_PER_WIN);
    return owner.penalty == MAX_PENALTY;
  }

  void forgetOwner(String nodeId) {
    owners.remove(nodeId);
  }

  private HedgedOwner recordHedge(String nodeId, long delayNanos, long nowNanos) {
    HedgedOwner owner = owners.computeIfAbsent(nodeId, _ -> new HedgedOwner());
    owner.delayNanos = Math.max(MIN_REPEATED_DELAY_NANOS, delayNanos);
    owner.lastHedgeNanos = nowNanos;
    return owner;
  }
}
