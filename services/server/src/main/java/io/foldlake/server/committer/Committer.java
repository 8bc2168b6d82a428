package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.rpc.Empty;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.LocalTable;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.protocol.CommitterProtocol;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.server.protocol.RoutingHints;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.SnapshotDelta;
import io.foldlake.table.prepare.CommitRefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders and publishes the commits of one table during one term.
 *
 * <p>The only commit point is the conditional head update. A commit is refused only if no manifest
 * can contain it. When the outcome of an update is unknown, its commits get COMMIT_UNKNOWN and the
 * committer stops, so that its successor fences the update by raising the term before it reads the
 * head.
 *
 * <p>One task runs {@link #runCommitter} and owns all state that is not volatile or synchronized.
 */
final class Committer {
  private static final Logger LOG = LoggerFactory.getLogger(Committer.class);
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long EVICTED_REVIEW_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long INSTALL_DELAY_NANOS = CommitQueue.GROUP_INTERVAL_NANOS * 3 / 2;
  private static final int GROUP_CHUNKS_PER_OWNER = 8;

  /** A round holds the head, its successor, and a local owner's bucket states. */
  private static final int HEAD_COPY_COUNT = 3;

  private final ServerContext context;
  private final Scheduler scheduler;
  private final LocalTable table;
  private final ServerSettings settings;
  private final ServerCounters counters;
  private final long term;
  private final CommitQueue queue;
  private final AdmissionControl admission;
  private final RestoreGate restoreGate;
  private final SnapshotTimestamps timestamps;
  private final OwnerAssignment assignment;
  private final CompactionTracker compactions;
  private final TableMaintenance maintenance;
  private final List<GatewaySession> sessions = new CopyOnWriteArrayList<>();
  private final Queue<CompletableFuture<Empty>> compactionRequests = new ConcurrentLinkedQueue<>();
  private final List<FullCompaction> fullCompactions = new ArrayList<>();
  private final List<PendingCommit> pendingCommits = new ArrayList<>();
  private final AtomicReference<TableState> latestState;
  private volatile PublishedHead publishedHead;
  private volatile CompletableFuture<Void> wakeup = new CompletableFuture<>();
  private volatile boolean isStopping;
  private volatile boolean isSettled;
  private volatile List<String> suggestedOwners = List.of();
  private boolean areOwnersChosen;
  private boolean hasBacklog;
  private boolean isTermCopied;

  /**
   * Whether the next group omits new arrivals, which can be retries of the commits that failed the
   * last attempt.
   */
  private boolean shouldDeferArrivals;

  /** The table's rename count when the names of the pending commits were last checked. */
  private long checkedRenameCount;

  /** Guarded by this. While it is set, the holder of the monitor owns the pending commits. */
  private boolean isWaitingForMemory;

  private volatile @Nullable LargeCommit largeCommit;
  private long retryNanos;

  /**
   * Set while the work of a refused head update is repeated. Attempts that take longer than the
   * interval between orphan collections would otherwise all be refused.
   */
  private volatile boolean isOrphanFloorHeld;

  /** Until then the pending commits, which are all delayed or large, cause no attempt. */
  private long pendingReviewNanos;

  /** What gateways are told. */
  record PublishedHead(
      long snapshotId,
      @Nullable String manifestName,
      long heapBytes,
      long assignmentVersion,
      List<String> bucketOwners,
      RoutingHints hints) {
    /** It does not keep {@code head}, which the metadata cache can then evict. */
    PublishedHead(
        Snapshot head, long assignmentVersion, List<String> bucketOwners, RoutingHints hints) {
      this(
          head.getSnapshotId(),
          head.getManifestName(),
          SnapshotLog.estimateHeapBytes(head),
          assignmentVersion,
          bucketOwners,
          hints);
    }
  }

  /**
   * {@code state} is the result of the term's raise, and {@code head} the snapshot that it names.
   */
  Committer(
      ServerContext context,
      LocalTable table,
      ServerSettings settings,
      ServerCounters counters,
      TableState state,
      Snapshot head) {
    this.context = context;
    this.table = table;
    this.settings = settings;
    this.counters = counters;
    scheduler = context.scheduler();
    term = state.term();
    latestState = new AtomicReference<>(state);
    publishedHead = new PublishedHead(head, 0, List.of(), RoutingHints.NONE);
    retryNanos = scheduler.getNanoTime();
    pendingReviewNanos = retryNanos;
    queue = new CommitQueue(retryNanos);
    admission = new AdmissionControl(table.initialDefinition().bucketCount(), retryNanos);
    restoreGate = new RestoreGate(head.getSnapshotId(), retryNanos);
    timestamps = new SnapshotTimestamps(context, state, head);
    assignment = new OwnerAssignment(context, table, settings.bytesPerOwner());
    compactions = new CompactionTracker(context, this::wakeUp);
    maintenance =
        new TableMaintenance(
            context,
            table,
            settings,
            state,
            this::getMaxOrphanFloor,
            () -> getLargeCommitValue(LargeCommit::getBaseSnapshotId),
            this::observeState,
            timestamps::raiseFloorUnlessPublishing);
    maintenance.recordHead(state, head);
  }

  long getTerm() {
    return term;
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Returns whether the latest iteration found no commit and no compaction to wait for. */
  boolean isSettled() {
    return isSettled;
  }

  TableMaintenance getMaintenance() {
    return maintenance;
  }

  PublishedHead getPublishedHead() {
    return publishedHead;
  }

  /** Offers the owners of the previous term, which count until this term's first snapshot. */
  void suggestOwners(List<String> owners) {
    if (!owners.isEmpty()) {
      suggestedOwners = owners;
      wakeUp();
    }
  }

  void addSession(GatewaySession session) {
    sessions.add(session);
  }

  void removeSession(GatewaySession session) {
    sessions.remove(session);
  }

  /** Queues commits and returns the gateway's linger time in milliseconds. */
  int enqueueCommits(GatewaySession session, List<PendingCommit> commits) {
    long nowNanos = scheduler.getNanoTime();
    if (!queue.addCommits(commits, nowNanos)) {
      refuseAfterStop(commits);
      session.answerPoll();
    }
    wakeUp();
    return queue.getLingerMillis(nowNanos);
  }

  void recordFinishedCompaction(String ownerNodeId) {
    compactions.recordFinishedCompaction(ownerNodeId);
  }

  /** Blocks until the task is done. */
  void runMaintenance(CommitterProtocol.MaintenanceTask task) {
    if (task == CommitterProtocol.MaintenanceTask.EXPIRE) {
      maintenance.expireAndCollect();
      return;
    }
    if (task == CommitterProtocol.MaintenanceTask.RAISE_TIMESTAMP_FLOOR) {
      observeState(timestamps.raiseFloor());
      return;
    }
    CompletableFuture<Empty> completion = new CompletableFuture<>();
    compactionRequests.add(completion);
    wakeUp();
    while (!scheduler.await(completion, Duration.ofNanos(MAX_WAIT_NANOS))) {
      if (isStopping) {
        throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, describeStop());
      }
    }
  }

  void wakeUp() {
    wakeup.complete(null);
  }

  void stopCommitter() {
    isStopping = true;
    wakeUp();
  }

  /** Runs until the committer is stopped, deposed, or cannot tell the outcome of a head update. */
  void runCommitter() {
    try {
      maintenance.start(loadHead().getDefinition().options());
      while (!isStopping) {
        runIteration();
      }
    } catch (FoldlakeException | CancellationException e) {
      LOG.info("{}: {}", describeStop(), e.getMessage());
    } catch (RuntimeException e) {
      LOG.error(describeStop(), e);
    } finally {
      isStopping = true;
      timestamps.endPublication(false);
      maintenance.close();
      endLargeCommit();
      refuseAfterStop(pendingCommits);
      refuseAfterStop(queue.closeQueue());
      sessions.forEach(GatewaySession::closeSession);
    }
  }

  private void runIteration() {
    CompletableFuture<Void> currentWakeup = new CompletableFuture<>();
    wakeup = currentWakeup;
    setWaitingForMemory(true);
    long waitNanos =
        table
            .snapshotLog()
            .runRound(
                HEAD_COPY_COUNT * publishedHead.heapBytes(),
                () -> {
                  setWaitingForMemory(false);
                  return reviewHead(loadHead());
                });
    if (waitNanos > 0) {
      awaitWork(currentWakeup, Math.min(waitNanos, MAX_WAIT_NANOS));
    }
  }

  private synchronized void setWaitingForMemory(boolean isWaiting) {
    isWaitingForMemory = isWaiting;
  }

  /**
   * Applies the backpressure timeout while the rounds of other tables keep this one's from
   * starting. Any task can call it.
   */
  void reviewDelayedCommits() {
    synchronized (this) {
      if (!isWaitingForMemory) {
        return;
      }
      long nowNanos = scheduler.getNanoTime();
      LargeCommit current = largeCommit;
      pendingCommits.addAll(queue.takeArrivals(nowNanos));
      pendingCommits.stream()
          .filter(commit -> current == null || !commit.equals(current.getCommit()))
          .forEach(commit ->
              commit.recordDelay(
                  table.tableName(),
                  nowNanos,
                  "the rounds of other tables use all of metadata_capacity_bytes"));
      pendingCommits.removeIf(PendingCommit::isResolved);
    }
    sessions.forEach(GatewaySession::answerPoll);
  }

  /** An evicted head is loaded again for an attempt, and rarely to ask about compactions. */
  private void awaitWork(CompletableFuture<Void> currentWakeup, long firstWaitNanos) {
    long startNanos = scheduler.getNanoTime();
    long timeoutNanos = firstWaitNanos;
    while (!scheduler.await(currentWakeup, Duration.ofNanos(timeoutNanos))
        && table.snapshotLog().findHead(publishedHead.snapshotId()) == null
        && getNanosUntilAttempt() == Long.MAX_VALUE
        && (updateSettled(Long.MAX_VALUE)
            || scheduler.getNanoTime() - startNanos < EVICTED_REVIEW_NANOS)) {
      timeoutNanos = MAX_WAIT_NANOS;
    }
  }

  private Snapshot loadHead() {
    return table.snapshotLog().loadHead(publishedHead.manifestName());
  }

  private boolean updateSettled(long waitNanos) {
    isSettled = waitNanos == Long.MAX_VALUE && fullCompactions.isEmpty() && compactions.isSettled();
    return isSettled;
  }

  /** Makes an attempt if one is due, and otherwise returns the time until the next. */
  private long reviewHead(Snapshot head) {
    if (!areOwnersChosen && !suggestedOwners.isEmpty()) {
      areOwnersChosen = true;
      assignment.adoptOwners(suggestedOwners);
    }
    assignment.updateAssignment(head);
    publishHead(head);
    for (var request = compactionRequests.poll();
        request != null;
        request = compactionRequests.poll()) {
      fullCompactions.add(new FullCompaction(head, request));
    }
    fullCompactions.removeIf(request -> request.completeIfDone(head));
    if (pendingCommits.isEmpty() && fullCompactions.isEmpty()) {
      isOrphanFloorHeld = false;
    }
    compactions.sendAssignments(
        getLatestState(),
        head,
        assignment.getBucketsByOwner(),
        FullCompaction.collectRemainingBuckets(fullCompactions));
    long waitNanos = getNanosUntilAttempt();

    updateSettled(waitNanos);
    if (waitNanos <= 0) {
      if (!runLargeAttempt(head)) {
        runGroupAttempt(head);
      }
      // A head update with an unknown outcome ends the committer before this line.
      timestamps.endPublication(true);
      pendingCommits.removeIf(PendingCommit::isResolved);
    }
    return waitNanos;
  }

  private void refuseCommitsToFormerNames() {
    TableState state = getLatestState();
    if (!listCommitsToOtherNames(state).isEmpty()) {
      state = context.coordinator().getTable(table.tableId());
      observeState(state);
      listCommitsToOtherNames(state)
          .forEach(commit ->
              commit.failCommit(
                  ErrorCode.TABLE_NOT_FOUND,
                  "table=%s was renamed".formatted(commit.findTableName())));
      pendingCommits.removeIf(PendingCommit::isResolved);
    }
    checkedRenameCount = state.renameCount();
  }

  private List<PendingCommit> listCommitsToOtherNames(TableState state) {
    return pendingCommits.stream()
        .filter(commit ->
            commit.findTableName() != null && !state.tableName().equals(commit.findTableName()))
        .toList();
  }

  private long getNanosUntilAttempt() {
    long nowNanos = scheduler.getNanoTime();
    long waitNanos = queue.getNanosUntilClose(nowNanos, getMaxGroupBytes());
    if (!pendingCommits.isEmpty()) {
      // While commits keep coming, their groups review the pending ones.
      long reviewNanos = pendingReviewNanos - nowNanos;
      waitNanos = waitNanos == Long.MAX_VALUE || hasBacklog ? reviewNanos : waitNanos;
    }
    if (compactions.hasFinishedCompactions()) {
      // While commits keep coming, their snapshots install the compactions.
      waitNanos =
          Math.min(
              waitNanos,
              fullCompactions.isEmpty()
                  ? queue.getLastCloseNanos() + INSTALL_DELAY_NANOS - nowNanos
                  : 0);
    }
    return Math.max(waitNanos, retryNanos - nowNanos);
  }

  private long getMaxGroupBytes() {
    return settings.maxChunkBytes()
        * GROUP_CHUNKS_PER_OWNER
        * assignment.getBucketsByOwner().size();
  }

  private long getMaxOrphanFloor() {
    return isOrphanFloorHeld
        ? 0
        : Math.min(compactions.getMinimumEpoch(), getLargeCommitValue(LargeCommit::getEpoch));
  }

  /** Returns {@code Long.MAX_VALUE} if no large commit is being prepared. */
  private long getLargeCommitValue(ToLongFunction<LargeCommit> getter) {
    LargeCommit current = largeCommit;
    return current == null ? Long.MAX_VALUE : getter.applyAsLong(current);
  }

  private void endLargeCommit() {
    LargeCommit current = largeCommit;
    if (current != null) {
      current.cancelPreparation();
      largeCommit = null;
    }
  }

  /** Tries to publish the large commit if it is ready, and returns whether it did try. */
  private boolean runLargeAttempt(Snapshot head) {
    LargeCommit current = largeCommit;
    if (current == null || !current.isReady()) {
      return false;
    }
    refuseCommitsToFormerNames();
    if (current.getCommit().isResolved()) {
      return false;
    }
    long closeNanos = scheduler.getNanoTime();
    CommitGroup.Limits limits =
        new CommitGroup.Limits(
            AdmissionControl.findFullBuckets(head),
            context.store().hasSpaceForCommits(),
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            restoreGate,
            closeNanos);
    CommitGroup group =
        new CommitGroup(table.tableName(), head, limits, List.of(current.getCommit()));
    if (group.getCommits().isEmpty()) {
      return false;
    }
    publishGroup(head, group, closeNanos, () -> current.finishPreparation(head, this::isStopping));
    counters.addCount("large_commit_attempts", 1);
    counters.addCount("large_commit_attempt_us", (scheduler.getNanoTime() - closeNanos) / 1000);
    endLargeCommit();
    return true;
  }

  private void startLargeCommit(Snapshot head, @Nullable PendingCommit commit) {
    LargeCommit current = largeCommit;
    if (current != null && current.getCommit().isResolved()) {
      endLargeCommit();
    }
    if (commit != null && largeCommit == null) {
      largeCommit =
          new LargeCommit(
              context,
              commit,
              assignment.copyForCommit(head, commit.getDescriptor().sizeBytes()),
              getLatestState(),
              this::loadHead);
    }
  }

  private void runGroupAttempt(Snapshot head) {
    long closeNanos = scheduler.getNanoTime();
    if (!shouldDeferArrivals) {
      pendingCommits.addAll(queue.takeArrivals(closeNanos));
    }
    shouldDeferArrivals = false;
    refuseCommitsToFormerNames();
    long largeCommitBytes = settings.largeCommitBytes();
    refuseCommits(
        commit -> {
          boolean isSuspected = context.isSuspected(commit.getGatewayNodeId());
          return commit.getDescriptor().sizeBytes() < largeCommitBytes
              ? isSuspected
              : commit.hasGatewayFailed(isSuspected, closeNanos);
        },
        "its gateway is suspected to have failed");
    assignment.addOwnersForBacklog(
        head,
        pendingCommits.stream().mapToLong(commit -> commit.getDescriptor().sizeBytes()).sum());
    CommitGroup.Limits limits =
        new CommitGroup.Limits(
            admission.findDelayedBuckets(head, closeNanos),
            context.store().hasSpaceForCommits(),
            getMaxGroupBytes(),
            largeCommitBytes,
            restoreGate,
            closeNanos);
    restoreGate.updateHold(pendingCommits, closeNanos);
    CommitGroup group = new CommitGroup(table.tableName(), head, limits, pendingCommits);
    if (!group.getHistoryAnswers().isEmpty()) {
      // A linearizable read that shows this term proves that no other committer has extended the
      // history.
      observeState(context.coordinator().getTable(table.tableId()));
      if (isStopping) {
        return;
      }
      group.getHistoryAnswers().forEach(Runnable::run);
      sessions.forEach(GatewaySession::answerPoll);
    }
    startLargeCommit(head, group.getNextLargeCommit());
    if (group.getCommits().isEmpty()
        && largeCommit == null
        && !pendingCommits.stream().allMatch(PendingCommit::isResolved)) {
      counters.addCount("delayed_groups", 1);
    }
    publishGroup(head, group, closeNanos, () -> prepareGroup(head, group));
    hasBacklog =
        group.hasBacklog() || !group.getCommits().stream().allMatch(PendingCommit::isResolved);
    pendingReviewNanos = closeNanos + (hasBacklog ? 0 : RETRY_INTERVAL_NANOS);
  }

  private PrepareRound.Result prepareGroup(Snapshot head, CommitGroup group) {
    BitSet buckets = (BitSet) group.getBuckets().clone();
    compactions
        .takeFinishedOwners()
        .forEach(nodeId ->
            buckets.or(assignment.getBucketsByOwner().getOrDefault(nodeId, new BitSet())));
    if (buckets.isEmpty()) {
      return PrepareRound.Result.EMPTY;
    }
    long startNanos = scheduler.getNanoTime();
    PrepareRound.Result result =
        new PrepareRound(context, assignment, getLatestState(), head, group.getCommits(), null)
            .prepareBuckets(buckets, this::isStopping);
    assignment.recordReaderCount(
        sessions.stream().mapToInt(GatewaySession::getReaderCount).max().orElse(0));
    assignment.recordPrepareTime(scheduler.getNanoTime() - startNanos);
    counters.addCount("prepare_us", (scheduler.getNanoTime() - startNanos) / 1000);
    return result;
  }

  private void publishGroup(
      Snapshot head,
      CommitGroup group,
      long closeNanos,
      Supplier<PrepareRound.Result> preparation) {
    List<PendingCommit> commits = group.getCommits();
    RoundTimer timer = new RoundTimer(scheduler, closeNanos);
    SnapshotLog.WrittenSnapshot written;
    try {
      PrepareRound.Result prepared = preparation.get();
      timer.finishPrepare(prepared);
      written = writeSnapshot(head, group, prepared);
      timer.finishStage(RoundTimer.Stage.MANIFEST);
    } catch (CommitRefusedException e) {
      isolateOrRefuseCommit(commits, e);
      return;
    } catch (FoldlakeException e) {
      commits.forEach(commit -> commit.failWrite(table.tableName(), e.getCode(), e.getDetail()));
      retryNanos = scheduler.getNanoTime() + RETRY_INTERVAL_NANOS;
      return;
    }
    LargeCommit current = largeCommit;
    if (written != null && group.getNewDefinition() != null && current != null) {
      // The early chunks have the previous columns, so the large commit is prepared again.
      current.getCommit().recordRestart();
      endLargeCommit();
    }
    if (written != null && updateHead(written, commits)) {
      admission.recordCommits(group.getBuckets(), closeNanos);
      restoreGate.recordPublication(commits, head.getSnapshotId() + 1, closeNanos);
      fullCompactions.forEach(request -> request.recordCommits(group.getBuckets()));

      counters.addCount("commits", commits.size());
      timer.finishStage(RoundTimer.Stage.HEAD_UPDATE);
      timer.reportRound(
          counters,
          table.tableId(),
          table.tableName(),
          written.snapshot().getSnapshotId(),
          written.snapshot().getTimestampMillis());
    }
  }

  /**
   * Refuses a commit only if the head alone is the cause: not a commit that may never be published,
   * and not a stale base, on which a retry of a published commit would be applied again.
   */
  private void isolateOrRefuseCommit(List<PendingCommit> commits, CommitRefusedException refusal) {
    counters.addCount("refused_attempts", 1);
    PendingCommit commit = commits.get(refusal.getCommitIndex());
    if (commits.size() > 1) {
      commit.isolateCommit();
      return;
    }
    observeState(context.coordinator().getTable(table.tableId()));
    if (!isStopping) {
      commit.failCommit(
          refusal.getCode(), "table=%s %s".formatted(table.tableName(), refusal.getDetail()));
      sessions.forEach(GatewaySession::answerPoll);
    }
  }

  /**
   * Fails the commits that {@code failures} name, and their writers' later ones. The others stay
   * pending, until the backpressure timeout if further attempts fail too.
   */
  private void failCommits(
      List<PendingCommit> commits, List<OwnerProtocol.CommitFailure> failures) {
    Map<Integer, OwnerProtocol.CommitFailure> failuresByIndex = new HashMap<>();
    failures.forEach(failure ->
        Arrays.stream(failure.commitIndexes())
            .forEach(index -> failuresByIndex.put(index, failure)));
    Map<String, OwnerProtocol.CommitFailure> failuresByWriter = new HashMap<>();
    for (int index = 0; index < commits.size(); index++) {
      PendingCommit commit = commits.get(index);
      String writerId = commit.getDescriptor().writerId();
      OwnerProtocol.CommitFailure failure =
          failuresByIndex.getOrDefault(index, failuresByWriter.get(writerId));
      if (failure == null) {
        commit.recordDelay(
            table.tableName(),
            scheduler.getNanoTime(),
            "other commits of its group failed: " + failures.getFirst().detail());
      } else {
        commit.failWrite(table.tableName(), failure.code(), failure.detail());
        if (writerId != null) {
          failuresByWriter.put(writerId, failure);
        }
      }
    }
    shouldDeferArrivals = !commits.stream().allMatch(PendingCommit::isResolved);
    if (!shouldDeferArrivals) {
      retryNanos = scheduler.getNanoTime() + RETRY_INTERVAL_NANOS;
    }
  }

  /**
   * Writes the manifest of prepared commits. Returns null if there is nothing to publish, or a
   * commit was lost or failed.
   */
  private SnapshotLog.@Nullable WrittenSnapshot writeSnapshot(
      Snapshot head, CommitGroup group, PrepareRound.Result result) {
    if (!result.lostStageIds().isEmpty()) {
      Set<Long> lostStageIds = new HashSet<>(result.lostStageIds());
      refuseCommits(
          commit -> lostStageIds.contains(commit.getDescriptor().stageId()),
          "an owner could not fetch its rows from the gateway");
      return null;
    }
    if (!result.failures().isEmpty()) {
      failCommits(group.getCommits(), result.failures());
      return null;
    }
    if (group.getCommits().isEmpty() && result.buckets().isEmpty()) {
      return null;
    }
    SnapshotDelta delta =
        new SnapshotDelta(
            timestamps.beginPublication(),
            result.buckets(),
            result.changelogFiles(),
            group.createWriterCommits(),
            group.getNewDefinition());
    if (!isTermCopied) {
      // The copy proves to restarted coordinators that a state in which the table is idle is old.
      context.coordinator().copyCatalog(table.tableId());
      isTermCopied = true;
    }
    group.getCommits().forEach(PendingCommit::recordManifestAttempt);
    return table.snapshotLog().writeSnapshot(head, delta, getLatestState().collectionEpoch(), term);
  }

  /**
   * Returns whether the snapshot was published. If it certainly was not, its commits stay pending.
   */
  private boolean updateHead(SnapshotLog.WrittenSnapshot written, List<PendingCommit> commits) {
    Snapshot snapshot = written.snapshot();
    String manifestName = requireNonNull(snapshot.getManifestName());
    TableState state;
    try {
      state =
          context
              .coordinator()
              .updateHead(
                  table.tableId(),
                  term,
                  snapshot.getSnapshotId(),
                  manifestName,
                  written.minimumEpoch(),
                  commits.stream().anyMatch(commit -> commit.findTableName() != null)
                      ? checkedRenameCount
                      : null);
    } catch (RuntimeException | Error e) {
      reportUnknownOutcome(commits, String.valueOf(e.getMessage()));
      throw e;
    }
    observeState(state);
    if (manifestName.equals(state.headManifest())) {
      isOrphanFloorHeld = false;
      areOwnersChosen = true;
      maintenance.recordHead(state, snapshot);
      publishedHead = describeHead(snapshot);
      for (int index = 0; index < commits.size(); index++) {
        commits
            .get(index)
            .acknowledgeCommit(new CommitResult(snapshot.getSnapshotId(), index, false));
      }
      return true;
    }
    if (state.headSnapshotId() >= snapshot.getSnapshotId()) {
      reportUnknownOutcome(
          commits, "another committer moved the head to snapshot_id=" + state.headSnapshotId());
      isStopping = true;
    }
    // Otherwise the term or the orphan floor refused the update, and both only rise.
    isOrphanFloorHeld = true;
    retryNanos = scheduler.getNanoTime() + RETRY_INTERVAL_NANOS;
    return false;
  }

  private void reportUnknownOutcome(List<PendingCommit> commits, String reason) {
    commits.forEach(commit ->
        commit.failCommit(
            ErrorCode.COMMIT_UNKNOWN,
            "table=%s: the head update has no known outcome: %s"
                .formatted(table.tableName(), reason)));
  }

  private PublishedHead describeHead(Snapshot head) {
    return new PublishedHead(
        head, assignment.getVersion(), assignment.getBucketOwners(), assignment.getHints());
  }

  private void publishHead(Snapshot head) {
    publishedHead = describeHead(head);
    sessions.forEach(GatewaySession::answerPoll);
  }

  /**
   * Keeps the state with the highest collection epoch, and stops the committer when its term has
   * ended.
   */
  private void observeState(TableState state) {
    if (state.term() != term) {
      stopCommitter();
    } else {
      latestState.updateAndGet(
          latest -> state.collectionEpoch() >= latest.collectionEpoch() ? state : latest);
    }
  }

  private TableState getLatestState() {
    return requireNonNull(latestState.get());
  }

  private void refuseCommits(Predicate<PendingCommit> condition, String reason) {
    pendingCommits.stream()
        .filter(condition)
        .forEach(commit ->
            commit.failCommit(
                ErrorCode.TEMPORARILY_REFUSED,
                "table=%s did not apply the commit: %s".formatted(table.tableName(), reason)));
    pendingCommits.removeIf(PendingCommit::isResolved);
  }

  private void refuseAfterStop(List<PendingCommit> commits) {
    commits.forEach(commit -> commit.failCommit(ErrorCode.TEMPORARILY_REFUSED, describeStop()));
  }

  private String describeStop() {
    return "the committer of table=%s term=%d stopped".formatted(table.tableName(), term);
  }
}
