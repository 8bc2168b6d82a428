package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.rpc.RpcException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.GracePeriod;
import io.foldlake.server.ServerContext;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.server.protocol.SizeSample;
import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The prepare step of one attempt. The buckets of an owner that fails, is suspected or does not
 * answer a probe go to other workers. A silent owner can still answer first. An owner that answers
 * with an error is charged with it only if another worker succeeds in its place. Exactly one whole
 * result is taken for each bucket; the others become orphans.
 */
final class PrepareRound {
  private static final Logger LOG = LoggerFactory.getLogger(PrepareRound.class);
  private static final Duration PREPARE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(300).toNanos();
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);
  private static final int PROBE_FAILURE_LIMIT = 2;

  /**
   * A new owner of this many rows needs many seconds to fill its caches, so it is a last resort.
   */
  private static final long LARGE_OWNER_ROW_COUNT = 30_000_000;

  private static final int LARGE_OWNER_PROBE_FAILURE_LIMIT = 8;

  /** With the suspicion timeout, it outlasts a full collection on one core. */
  private static final Duration LARGE_OWNER_GRACE = Duration.ofMillis(400);

  private static final int REASSIGNMENT_LIMIT = 3;

  private final ServerContext context;
  private final OwnerAssignment assignment;
  private final TableState state;
  private final Snapshot base;
  private final StageGroups stageGroups;
  private final List<SizeSample> samples;
  private final OwnerProtocol.@Nullable LargeCommitRound largeCommit;
  private final NodeDelays delays = new NodeDelays();
  private final List<OwnerCall> calls = new ArrayList<>();
  private final List<OwnerCall> finishedCalls = new ArrayList<>();

  /** The unanswered calls whose buckets were given to other workers. */
  private final List<OwnerCall> replacedCalls = new ArrayList<>();

  private static final class OwnerCall {
    final String nodeId;
    final BitSet buckets;
    final long requestId;
    final int reassignmentCount;
    final CompletableFuture<OwnerProtocol.PrepareResponse> response;
    final GracePeriod gracePeriod;
    long startNanos;
    long lastProbeNanos;
    int probeFailureCount;
    @Nullable CompletableFuture<OwnerProtocol.ProbeResponse> probe;

    /** The failed call that this one repeats, to find out whether its owner is the cause. */
    @Nullable OwnerCall failedCall;

    OwnerCall(
        String nodeId,
        BitSet buckets,
        long requestId,
        int reassignmentCount,
        CompletableFuture<OwnerProtocol.PrepareResponse> response,
        GracePeriod gracePeriod) {
      this.gracePeriod = gracePeriod;
      this.nodeId = nodeId;
      this.buckets = buckets;
      this.requestId = requestId;
      this.reassignmentCount = reassignmentCount;
      this.response = response;
    }

    /** Requires a completed {@code response}. */
    boolean hasError() {
      return response.isCompletedExceptionally() || response.resultNow().failure() != null;
    }
  }

  PrepareRound(
      ServerContext context,
      OwnerAssignment assignment,
      TableState state,
      Snapshot base,
      List<PendingCommit> commits,
      OwnerProtocol.@Nullable LargeCommitRound largeCommit) {
    this.context = context;
    this.largeCommit = largeCommit;
    this.assignment = assignment;
    this.state = state;
    this.base = base;
    stageGroups = new StageGroups(commits, base.getDefinition().getSchemaSnapshotId());
    samples = SizeEstimates.estimateSizes(commits, base.getBuckets().size());
  }

  /** Prepares {@code buckets}, with all other buckets of their owners. */
  PrepareOutcome prepareBuckets(BitSet buckets, BooleanSupplier isCancelled) {
    try {
      return awaitOwners(buckets, isCancelled);
    } catch (FoldlakeException e) {
      return new PrepareOutcome.GroupFailed(e);
    }
  }

  private PrepareOutcome awaitOwners(BitSet buckets, BooleanSupplier isCancelled) {
    assignment
        .getBucketsByOwner()
        .forEach((nodeId, ownedBuckets) -> {
          if (ownedBuckets.intersects(buckets)) {
            callOwner(nodeId, ownedBuckets, 0);
          }
        });

    while (!calls.isEmpty()) {
      if (isCancelled.getAsBoolean()) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED, "the committer of term=" + state.term() + " stopped");
      }
      context
          .scheduler()
          .await(
              CompletableFuture.anyOf(
                  Stream.concat(calls.stream(), replacedCalls.stream())
                      .map(call -> call.response)
                      .toArray(CompletableFuture[]::new)),
              CHECK_INTERVAL);
      acceptLateResponses();
      for (OwnerCall call : List.copyOf(calls)) {
        if (call.response.isDone() && !call.response.isCompletedExceptionally()) {
          calls.remove(call);
          OwnerProtocol.PrepareResponse response = Futures.join(call.response);
          if (response.isGatewayUnreachable() && repeatOnAnotherWorker(call)) {
            continue;
          }
          OwnerProtocol.CommitFailure failure = response.failure();
          if (failure != null) {
            logFailure(call, failure.detail());
            if (!repeatAfterError(call, failure.code())) {
              finishedCalls.add(call);
            }
            continue;
          }
          delays.addOwner(
              call.nodeId,
              context.scheduler().getNanoTime() - call.startNanos,
              response.times(),
              response.fetchMicrosByGateway());
          if (!response.lostStageIds().isEmpty()) {
            return new PrepareOutcome.RowsLost(response.lostStageIds());
          }

          OwnerProtocol.Refusal refusal = response.refusal();
          if (refusal != null) {
            return new PrepareOutcome.CommitRefused(refusal);
          }

          finishedCalls.add(call);

        } else if (call.response.isCompletedExceptionally()) {
          reassignBuckets(call, call.response.exceptionNow());
        } else if (isUnresponsive(call)) {
          reassignBuckets(call, new RpcException("it does not respond", null));
        }
      }
    }
    List<OwnerProtocol.CommitFailure> failures =
        finishedCalls.stream()
            .flatMap(call -> Stream.ofNullable(call.response.resultNow().failure()))
            .toList();
    if (!failures.isEmpty()) {
      return new PrepareOutcome.CommitsFailed(failures);
    }
    assignment.recordDelays(delays);
    chargeFailedOwners();
    List<BucketDelta> deltas = new ArrayList<>();
    List<ChangelogFile> changelogFiles = new ArrayList<>();
    for (OwnerCall call : finishedCalls) {
      deltas.addAll(call.response.resultNow().buckets());
      changelogFiles.addAll(call.response.resultNow().changelogFiles());
    }
    deltas.sort(Comparator.comparingInt(BucketDelta::bucket));
    changelogFiles.sort(Comparator.comparingInt(ChangelogFile::getFirstBucket));
    OwnerCall last = finishedCalls.isEmpty() ? null : finishedCalls.getLast();
    return new PrepareOutcome.Prepared(
        deltas,
        changelogFiles,
        last == null
            ? null
            : new PrepareOutcome.OwnerTimes(last.nodeId, last.response.resultNow().times()));
  }

  private boolean repeatAfterError(OwnerCall call, ErrorCode code) {
    return code != ErrorCode.BACKPRESSURE && repeatOnAnotherWorker(call);
  }

  /** Returns whether a worker was asked. The assignment is unchanged. */
  private boolean repeatOnAnotherWorker(OwnerCall call) {
    String nodeId = assignment.findSubstitute(call.nodeId, call.buckets.nextSetBit(0));
    if (nodeId == null || call.failedCall != null || call.reassignmentCount == REASSIGNMENT_LIMIT) {
      return false;
    }
    callOwner(nodeId, call.buckets, call.reassignmentCount + 1);
    calls.getLast().failedCall = call;
    return true;
  }

  /** A gateway that most owners could not reach at first is the cause itself. */
  private void chargeFailedOwners() {
    List<String> unconnectedIds = new ArrayList<>();
    for (OwnerCall call : finishedCalls) {
      OwnerCall failed = call.failedCall;
      if (failed != null && failed.hasError()) {
        assignment.excludeWorker(failed.nodeId);
        assignment.updateAssignment(base);
      } else if (failed != null) {
        unconnectedIds.add(failed.nodeId);
      }
    }
    if (!unconnectedIds.isEmpty()
        && unconnectedIds.size() <= Math.max(1, finishedCalls.size() / 2)) {
      unconnectedIds.forEach(assignment::recordFetchFailure);
      assignment.updateAssignment(base);
    }
  }

  /** Reinstates each replaced call that has its answer, and drops its replacements. */
  private void acceptLateResponses() {
    for (OwnerCall call : List.copyOf(replacedCalls)) {
      if (call.response.isDone()
          && replacedCalls.remove(call)
          && !call.hasError()
          && call.response.resultNow().lostStageIds().isEmpty()) {
        // The buckets of a replacement are a subset of those of the call that it replaces.
        Predicate<OwnerCall> isReplacement =
            other ->
                other.reassignmentCount > call.reassignmentCount
                    && other.buckets.intersects(call.buckets);
        calls.removeIf(isReplacement);
        finishedCalls.removeIf(isReplacement);
        replacedCalls.removeIf(isReplacement);
        calls.add(call);
      }
    }
  }

  /**
   * Tells a slow owner from a failed one by probes, since the time of a prepare depends on its size
   * and on caches.
   */
  private boolean isUnresponsive(OwnerCall call) {
    long nowNanos = context.scheduler().getNanoTime();
    if (call.probe != null && call.probe.isDone()) {
      boolean isRunning =
          !call.probe.isCompletedExceptionally() && Futures.join(call.probe).isRunning();
      call.probeFailureCount = isRunning ? 0 : call.probeFailureCount + 1;
      call.probe = null;
    }
    if (call.probe == null && nowNanos - call.lastProbeNanos >= PROBE_INTERVAL_NANOS) {
      call.lastProbeNanos = nowNanos;
      call.probe =
          context.callNode(
              call.nodeId,
              OwnerProtocol.PROBE,
              new OwnerProtocol.ProbeRequest(call.requestId),
              PROBE_TIMEOUT);
    }
    return call.gracePeriod.hasExpired(
        call.probeFailureCount >= getProbeFailureLimit(call) || context.isSuspected(call.nodeId),
        nowNanos);
  }

  private int getProbeFailureLimit(OwnerCall call) {
    return isLargeOwner(call.buckets) ? LARGE_OWNER_PROBE_FAILURE_LIMIT : PROBE_FAILURE_LIMIT;
  }

  private boolean isLargeOwner(BitSet buckets) {
    return buckets.cardinality() * base.getBuckets().getFirst().liveRowCount()
        >= LARGE_OWNER_ROW_COUNT;
  }

  private void logFailure(OwnerCall call, @Nullable String message) {
    LOG.info(
        "owner={} did not prepare snapshotId={} of table={}: {}",
        call.nodeId,
        base.getSnapshotId() + 1,
        state.tableName(),
        message);
  }

  private void reassignBuckets(OwnerCall call, Throwable failure) {
    calls.remove(call);
    logFailure(call, failure.getMessage());
    if (failure instanceof FoldlakeException refusal) {
      if (!repeatAfterError(call, refusal.getCode())) {
        throw refusal;
      }
      return;
    }
    if (call.response.isCompletedExceptionally()) {
      assignment.excludeWorker(call.nodeId);
    } else {
      replacedCalls.add(call);
      assignment.excludeSilentWorker(call.nodeId, () -> call.response);
    }
    assignment.updateAssignment(base);
    if (call.reassignmentCount == REASSIGNMENT_LIMIT) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "owner=%s failed: %s".formatted(call.nodeId, failure.getMessage()),
          failure);
    }
    assignment
        .getBucketsByOwner()
        .forEach((nodeId, ownedBuckets) -> {
          BitSet buckets = (BitSet) ownedBuckets.clone();
          buckets.and(call.buckets);
          if (!buckets.isEmpty()) {
            callOwner(nodeId, buckets, call.reassignmentCount + 1);
          }
        });
  }

  private void callOwner(String nodeId, BitSet buckets, int reassignmentCount) {
    long requestId = context.scheduler().generateRandomLong();
    OwnerProtocol.PrepareRequest request =
        new OwnerProtocol.PrepareRequest(
            requestId,
            state.tableId(),
            BucketVersions.describeBuckets(base, base, buckets),
            state.collectionEpoch(),
            stageGroups.selectGroups(buckets),
            samples.stream().filter(sample -> buckets.get(sample.position().bucket())).toList(),
            largeCommit);
    OwnerCall call =
        new OwnerCall(
            nodeId,
            buckets,
            requestId,
            reassignmentCount,
            context.callNode(nodeId, OwnerProtocol.PREPARE, request, PREPARE_TIMEOUT),
            new GracePeriod(
                request.computeSizeBytes(),
                isLargeOwner(buckets) ? LARGE_OWNER_GRACE : Duration.ZERO));
    call.startNanos = context.scheduler().getNanoTime();
    call.lastProbeNanos = call.startNanos;
    calls.add(call);
  }
}
