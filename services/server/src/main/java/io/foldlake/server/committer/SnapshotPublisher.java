package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Scheduler;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.SnapshotDelta;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the manifest of a prepared group and updates the head, one snapshot at a time. The
 * conditional head update is the only commit point.
 */
final class SnapshotPublisher {
  private final Scheduler scheduler;
  private final Coordinator coordinator;
  private final SnapshotLog snapshotLog;
  private final CommitterTerm term;
  private boolean isTermCopied;

  /**
   * Set while the work of a refused head update is repeated. Attempts that take longer than the
   * interval between orphan collections would otherwise all be refused.
   */
  private volatile boolean isOrphanFloorHeld;

  /** How a publication ended. */
  sealed interface Outcome {}

  record Published(Snapshot snapshot, TableState state) implements Outcome {}

  /** The head was not updated. */
  record WriteFailed(FoldlakeException cause) implements Outcome {}

  /** The term, the orphan floor or the rename count refused the update, and all only rise. */
  record Refused() implements Outcome {}

  /** The committer must stop. Its successor fences the update by raising the term. */
  record Unknown(String reason) implements Outcome {}

  SnapshotPublisher(
      Scheduler scheduler, Coordinator coordinator, SnapshotLog snapshotLog, CommitterTerm term) {
    this.scheduler = scheduler;
    this.coordinator = coordinator;
    this.snapshotLog = snapshotLog;
    this.term = term;
  }

  boolean isOrphanFloorHeld() {
    return isOrphanFloorHeld;
  }

  void releaseOrphanFloor() {
    isOrphanFloorHeld = false;
  }

  /**
   * Starts to publish the successor of {@code head}. From then on {@code commits} cannot be
   * refused.
   *
   * @param renameCount if set, the rename count that the table must have
   */
  CompletableFuture<Outcome> startPublication(
      Snapshot head,
      SnapshotDelta delta,
      List<PendingCommit> commits,
      @Nullable Long renameCount,
      RoundTimer timer) {
    if (!isTermCopied) {
      try {
        // The copy proves to restarted coordinators that a state in which the table is idle is old.
        coordinator.copyCatalog(term.getLatestState().tableId());
      } catch (FoldlakeException e) {
        return CompletableFuture.completedFuture(new WriteFailed(e));
      }
      isTermCopied = true;
    }
    commits.forEach(PendingCommit::recordManifestAttempt);
    return scheduler.submit(() -> publishSnapshot(head, delta, renameCount, timer));
  }

  private Outcome publishSnapshot(
      Snapshot head, SnapshotDelta delta, @Nullable Long renameCount, RoundTimer timer) {
    SnapshotLog.WrittenSnapshot written;
    try {
      written =
          snapshotLog.writeSnapshot(
              head, delta, term.getLatestState().collectionEpoch(), term.getNumber());
    } catch (FoldlakeException e) {
      return new WriteFailed(e);
    }
    timer.finishStage(RoundTimer.Stage.MANIFEST);
    Outcome outcome = updateHead(written, renameCount);
    timer.finishStage(RoundTimer.Stage.HEAD_UPDATE);
    isOrphanFloorHeld = !(outcome instanceof Published);
    return outcome;
  }

  private Outcome updateHead(SnapshotLog.WrittenSnapshot written, @Nullable Long renameCount) {
    Snapshot snapshot = written.snapshot();
    String manifestName = requireNonNull(snapshot.getManifestName());
    TableState state;
    try {
      state =
          coordinator.updateHead(
              term.getLatestState().tableId(),
              term.getNumber(),
              snapshot.getSnapshotId(),
              manifestName,
              written.minimumEpoch(),
              renameCount);
    } catch (RuntimeException | Error e) {
      return new Unknown(String.valueOf(e.getMessage()));
    }
    term.observeState(state);
    if (manifestName.equals(state.headManifest())) {
      return new Published(snapshot, state);
    }
    return state.headSnapshotId() >= snapshot.getSnapshotId()
        ? new Unknown("another committer moved the head to snapshot_id=" + state.headSnapshotId())
        : new Refused();
  }
}
