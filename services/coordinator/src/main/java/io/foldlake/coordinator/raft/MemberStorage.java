package io.foldlake.coordinator.raft;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.raft.RaftProtocol.Configuration;
import io.foldlake.coordinator.raft.RaftProtocol.DiskStatus;
import io.foldlake.coordinator.raft.RaftProtocol.LogPosition;
import io.foldlake.coordinator.raft.RaftProtocol.Report;
import io.foldlake.coordinator.state.RecordEnvelope;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a member's log with Ratis, and sets it aside if it is corrupt. Thread-safe. */
final class MemberStorage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberStorage.class);

  interface ServerStarter {
    RatisServer startServer(List<String> initialMembers) throws IOException;
  }

  private final MemberDirectory directory;
  private final RecoveryGate gate;
  private final ServerStarter starter;
  private final boolean isOnlyAddress;
  private volatile @Nullable RatisServer server;

  /**
   * Whether the log has no entry and no vote; only then can the member report while Ratis is
   * stopped.
   */
  private volatile boolean isLogEmpty;

  private boolean isClosed;

  MemberStorage(
      MemberDirectory directory, RecoveryGate gate, boolean isOnlyAddress, ServerStarter starter) {
    this.directory = directory;
    this.gate = gate;
    this.isOnlyAddress = isOnlyAddress;
    this.starter = starter;
  }

  @Nullable RatisServer findServer() {
    return server;
  }

  RatisServer requireServer() {
    RatisServer current = server;
    if (current == null) {
      throw RecoveryGate.createRefusal("The member has not opened its log");
    }
    return current;
  }

  /**
   * Starts Ratis on an existing log. Throws DATA_UNAVAILABLE if the only copy of the log is
   * corrupt.
   */
  synchronized void openLog() throws IOException {
    MemberFile file = directory.getFile();
    boolean isOnlyMember =
        file.clusterId() == null ? isOnlyAddress : file.initialMembers().size() == 1;
    if (isOnlyMember && file.status() == DiskStatus.INCOMPLETE) {
      throw createDataLossException("the member file or the log is missing or corrupt", null);
    }
    if (!directory.hasRaftFiles()) {
      isLogEmpty = true;
      return;
    }
    String cause = "its member file is missing or corrupt";
    if (file.clusterId() != null) {
      try {
        TornWriteRepair.repairLog(directory);
        startServer();
        return;
      } catch (IOException | RuntimeException e) {
        Throwable rootCause = findRootCause(e);
        if (rootCause instanceof Error
            || rootCause instanceof InterruptedException
            || rootCause instanceof OverlappingFileLockException
            || rootCause instanceof RecordEnvelope.UnsupportedVersionException) {
          throw e;
        }
        directory.checkWritable();
        if (isOnlyMember) {
          throw createDataLossException(rootCause.toString(), e);
        }
        cause = rootCause.toString();
      }
    }
    LOG.error(
        "The coordinator log in directory={} is unusable: {}. It is kept in {}, and the member recovers as an empty one",
        directory.getRaftDirectory(),
        cause,
        directory.setLogAside());
    isLogEmpty = true;
  }

  private FoldlakeException createDataLossException(String reason, @Nullable Exception cause) {
    return new FoldlakeException(
        ErrorCode.DATA_UNAVAILABLE,
        "The only coordinator cannot open directory=%s: %s; restore it from a backup"
            .formatted(directory.getRaftDirectory(), reason),
        cause);
  }

  private static Throwable findRootCause(Throwable failure) {
    return failure.getCause() == null ? failure : findRootCause(failure.getCause());
  }

  /** Starts Ratis unless it runs. The gate is closed, so an empty log stays empty meanwhile. */
  synchronized void startServer() throws IOException {
    if (server == null && !isClosed) {
      server = starter.startServer(directory.getFile().initialMembers());
      isLogEmpty = false;
    }
  }

  /**
   * Ratis stops after a disk error and after its removal from the group. A restart is a recovery.
   */
  synchronized void restartStoppedServer() throws IOException {
    RatisServer current = server;
    if (current != null && current.needsRestart()) {
      LOG.warn(
          "The Raft server in directory={} has stopped working and is restarted",
          directory.getRaftDirectory());
      stopServer();
    }
    if (server == null && !isLogEmpty && !isClosed) {
      openLog();
    }
  }

  Report createReport() {
    boolean wasLogEmpty = isLogEmpty;
    MemberFile file = directory.getFile();
    if (wasLogEmpty) {
      return new Report(
          file.clusterId(),
          file.status(),
          file.recoveredTerm(),
          LogPosition.EMPTY,
          new Configuration(file.initialMembers(), List.of()),
          file.fences());
    }
    RatisServer current = requireServer();
    LogPosition lastEntry = current.getLastEntry();
    long term =
        Math.max(
            Math.max(current.getInfo().getCurrentTerm(), lastEntry.term()), file.recoveredTerm());
    return new Report(
        file.clusterId(),
        file.status(),
        term,
        lastEntry,
        current.getConfiguration(),
        file.fences());
  }

  private void stopServer() throws IOException {
    gate.closeGate();
    RatisServer current = server;
    server = null;
    if (current != null) {
      current.close();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    try (directory) {
      stopServer();
    }
  }
}
