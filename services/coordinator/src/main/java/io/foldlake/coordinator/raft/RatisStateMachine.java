package io.foldlake.coordinator.raft;

import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.state.CoordinatorState;
import io.foldlake.coordinator.state.LogEntry;
import io.foldlake.coordinator.state.Outcome;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies Ratis's committed entries to a {@link CoordinatorState} and stores its snapshots. */
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);

  /** A reply that never leaves the process, and so is not encoded. */
  record OutcomeMessage(Outcome outcome) implements Message {
    @Override
    public ByteString getContent() {
      return ByteString.EMPTY;
    }
  }

  private final CoordinatorState state = new CoordinatorState();
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final MemberDirectory directory;
  private final LogHealth health;
  private final Runnable leadershipListener;
  private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;
  private volatile @Nullable LogEntryProto configurationEntry;
  private volatile long lastEntryTerm;
  private volatile @Nullable String leaderAddress;
  private volatile @Nullable String previousLeaderAddress;

  RatisStateMachine(MemberDirectory directory, LogHealth health, Runnable leadershipListener) {
    this.health = health;
    this.directory = directory;
    this.leadershipListener = leadershipListener;
  }

  CoordinatorState getState() {
    return state;
  }

  long getLastEntryTerm() {
    return lastEntryTerm;
  }

  @Nullable String getPreviousLeaderAddress() {
    return previousLeaderAddress;
  }

  /** A leader that hands over its role has not been silent, so it is not suspected early. */
  void forgetLeader() {
    leaderAddress = null;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    reinitialize();
  }

  /** Called before each sync of the log, whose segment can be new. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      directory.syncRaftFiles();
      if (logIndex != RaftLog.INVALID_LOG_INDEX) {
        directory.requireOpenSegment();
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      health.recordFailure(e.toString());
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Called before the request that wrote {@code entry} fails. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    health.recordFailure(MemberStorage.findRootCause(cause).toString());
  }

  /** Called when a received snapshot is complete, before it replaces the previous one. */
  @Override
  public void pause() {
    flush(RaftLog.INVALID_LOG_INDEX).join();
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      state.restoreSnapshot(Files.readAllBytes(snapshot.getFile().getPath()));
      setLastAppliedTermIndex(snapshot.getTermIndex());
      lastEntryTerm = snapshot.getTerm();
      latestSnapshot = snapshot;
    }
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  /**
   * Called for each append. Until a snapshot exists, the inherited method lists a directory each
   * time.
   */
  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    Outcome outcome =
        state.applyEntry(
            LogEntry.decodeEntry(entry.getStateMachineLogEntry().getLogData().toByteArray()));
    lastEntryTerm = entry.getTerm();
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(new OutcomeMessage(outcome));
  }

  @Override
  public synchronized long takeSnapshot() throws IOException {
    directory.checkClusterId();
    TermIndex applied = getLastAppliedTermIndex();
    if (applied.getIndex() < 0) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    File file = storage.getSnapshotFile(applied.getTerm(), applied.getIndex());
    deleteTemporaryFiles(file.getParentFile().toPath());
    repairEmptyFiles(file.getParentFile().toPath());
    directory.writeAtomically(file.toPath(), state.encodeSnapshot());
    latestSnapshot =
        storage.updateLatestSnapshot(
            new SingleFileSnapshotInfo(
                new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file)), applied));
    // Ratis now purges the log, and at a start prefers an older snapshot to one without a digest.
    directory.syncRaftFiles();
    return applied.getIndex();
  }

  /** A failed or interrupted snapshot leaves a file whose name no later snapshot reuses. */
  private static void deleteTemporaryFiles(Path snapshotDirectory) {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(snapshotDirectory, "snapshot.*.tmp")) {
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    } catch (IOException | DirectoryIteratorException e) {
      LOG.warn(
          "Cannot delete the temporary files in directory={}: {}", snapshotDirectory, e.toString());
    }
  }

  /** Does not walk the log's directory, whose files are renamed meanwhile. */
  private void repairEmptyFiles(Path snapshotDirectory) throws IOException {
    try (Stream<Path> paths = Files.list(snapshotDirectory)) {
      EmptyFileRepair.repairDigests(paths.toList());
    }
    LogEntryProto entry = configurationEntry;
    if (entry != null) {
      EmptyFileRepair.repairConfiguration(
          directory, snapshotDirectory.resolveSibling("current").resolve("raft-meta.conf"), entry);
    }
  }

  /**
   * Writes a snapshot from memory if the latest one on disk is damaged, so that a sound one is
   * sent.
   */
  synchronized void repairSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = latestSnapshot;
    if (snapshot == null) {
      return;
    }
    try {
      CoordinatorState.verifySnapshot(Files.readAllBytes(snapshot.getFile().getPath()));
    } catch (IOException | FoldlakeException e) {
      LOG.error(
          "Replacing the damaged snapshot={}: {}", snapshot.getFile().getPath(), e.toString());
      takeSnapshot();
    }
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    configurationEntry =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(configuration)
            .build();
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
    previousLeaderAddress =
        RatisServer.getAddress(memberId.getPeerId()).equals(leaderAddress) ? null : leaderAddress;
    leaderAddress = RatisServer.getAddress(leaderId);
  }

  @Override
  public void notifyLeaderReady() {
    leadershipListener.run();
  }
}
