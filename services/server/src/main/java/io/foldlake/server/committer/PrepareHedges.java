package io.foldlake.server.committer;

import io.foldlake.runtime.Scheduler;
import io.foldlake.server.ServerCounters;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Starts and judges the hedges of prepares. The files of a result cover all buckets of its call, so
 * the hedges of a call count only together. They leave the buckets with their owner. Only the
 * committer's task uses it.
 */
final class PrepareHedges {
  private final Scheduler scheduler;
  private final ServerCounters counters;
  private final OwnerAssignment assignment;
  private final Runnable wakeCommitter;
  private final List<OwnerCall> replacedCalls = new ArrayList<>();
  private final HedgePolicy policy = new HedgePolicy();

  PrepareHedges(
      Scheduler scheduler,
      ServerCounters counters,
      OwnerAssignment assignment,
      Runnable wakeCommitter) {
    this.wakeCommitter = wakeCommitter;
    this.scheduler = scheduler;
    this.counters = counters;
    this.assignment = assignment;
    // A counter that starts at 0 lets a scraper see its first increase.
    List.of("hedged_prepares", "won_prepare_hedges", "replaced_slow_owners")
        .forEach(name -> counters.addCount(name, 0));
  }

  /** Sets the hedges of the late {@code openCalls}, and returns whether it has started any. */
  boolean startDueHedges(
      List<OwnerCall> openCalls,
      List<OwnerCall> finishedCalls,
      BiFunction<String, BitSet, OwnerCall> callStandby) {
    long nowNanos = scheduler.getNanoTime();
    List<HedgePolicy.CallSample> answers =
        finishedCalls.stream().map(call -> describeCall(call, call.endNanos)).toList();
    boolean hasStarted = false;
    for (OwnerCall call : openCalls) {
      if (call.hedges.stream().anyMatch(hedge -> hedge.response.isDone() && !hedge.isPrepared())) {
        policy.recordLoss(call.nodeId, nowNanos - call.startNanos, nowNanos);
        call.hedges = List.of();
      }
      if (call.hedges.isEmpty()
          && call.reassignmentCount == 0
          && policy.isHedgeDue(
              call.nodeId, describeCall(call, nowNanos), openCalls.size(), answers, nowNanos)) {
        call.hedges =
            groupByStandby(call).entrySet().stream()
                .map(standby -> callStandby.apply(standby.getKey(), standby.getValue()))
                .toList();
        if (!call.hedges.isEmpty()) {
          counters.addCount("hedged_prepares", 1);
          hasStarted = true;
        }
      }
    }
    return hasStarted;
  }

  /** Returns no group if any bucket lacks a standby. */
  private Map<String, BitSet> groupByStandby(OwnerCall call) {
    Map<String, BitSet> bucketsByStandby = new TreeMap<>();
    for (int bucket : call.request.base().buckets()) {
      String standby = assignment.findSuccessor(call.nodeId, bucket);
      if (standby == null) {
        return Map.of();
      }
      bucketsByStandby.computeIfAbsent(standby, _ -> new BitSet()).set(bucket);
    }
    return bucketsByStandby;
  }

  /**
   * Returns whether the hedges of an unanswered {@code call} are all prepared, and so replace it.
   */
  boolean takeWin(OwnerCall call) {
    if (call.hedges.isEmpty() || !call.hedges.stream().allMatch(OwnerCall::isPrepared)) {
      return false;
    }
    counters.addCount("won_prepare_hedges", 1);
    replacedCalls.add(call);
    var _ = call.response.whenComplete((_, _) -> wakeCommitter.run());
    assignment.recordForeignStates(call.buckets);
    if (policy.recordWin(call.nodeId, call.response, scheduler.getNanoTime())
        && assignment.tryExcludeSlowWorker(call.nodeId)) {
      counters.addCount("replaced_slow_owners", 1);
      policy.forgetOwner(call.nodeId);
    }
    return true;
  }

  /** Excludes the owners that have since failed a call in which their standbys succeeded. */
  void excludeFailedOwners() {
    for (OwnerCall call : List.copyOf(replacedCalls)) {
      if (call.response.isDone()) {
        replacedCalls.remove(call);
        if (call.hasError() || call.response.resultNow().isGatewayUnreachable()) {
          assignment.excludeWorker(call.nodeId);
        }
      }
    }
  }

  /** Records the calls whose results form a prepared round. */
  void recordRound(List<OwnerCall> finishedCalls) {
    for (OwnerCall call : finishedCalls) {
      if (!call.hedges.isEmpty()) {
        policy.recordLoss(call.nodeId, call.endNanos - call.startNanos, call.endNanos);
      }
      if (!call.request.isSubstitute()) {
        policy.recordAnswer(call.nodeId);
      }
    }
  }

  private static HedgePolicy.CallSample describeCall(OwnerCall call, long endNanos) {
    return new HedgePolicy.CallSample(endNanos - call.startNanos, call.sizeBytes);
  }
}
