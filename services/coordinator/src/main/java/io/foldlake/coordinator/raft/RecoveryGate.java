package io.foldlake.coordinator.raft;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.raft.RaftProtocol.LogPosition;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the recovery rule on the Raft messages of one member. It refuses all of them until
 * {@link #openGate}. Thread-safe.
 *
 * <p>A fence keeps a member that missed a recovery from completing a quorum with a vote or an
 * acknowledgement that the recovered member has forgotten. Such counts do not outlive a term, so
 * the fence ends with the term that the fenced member has when it is next asked.
 */
final class RecoveryGate {
  private final MemberDirectory directory;
  private volatile @Nullable LogPosition logFloor;
  private volatile long fenceCount;

  RecoveryGate(MemberDirectory directory) {
    this.directory = directory;
  }

  /** Stores the decision. Fences added since {@code expectedFenceCount} are kept. */
  synchronized void storeDecision(MemberFile decided, long expectedFenceCount) {
    directory.updateFile(current -> {
      SortedMap<String, Long> fences = new TreeMap<>(decided.fences());
      if (fenceCount != expectedFenceCount) {
        current.fences().forEach((address, term) -> fences.merge(address, term, Math::max));
      }
      return decided.withFences(fences);
    });
  }

  void openGate(LogPosition floor) {
    logFloor = floor;
  }

  void closeGate() {
    logFloor = null;
  }

  boolean isOpen() {
    return logFloor != null;
  }

  boolean hasReachedFloor(LogPosition lastEntry) {
    LogPosition floor = logFloor;
    return floor != null && !lastEntry.isBefore(floor);
  }

  /**
   * Returns the cluster id of an open gate, which must be {@code expectedClusterId} unless that is
   * null.
   */
  String requireClusterId(@Nullable String expectedClusterId) {
    String clusterId = directory.getFile().clusterId();
    if (clusterId == null || !isOpen()) {
      throw createRefusal("The member is recovering");
    }
    if (expectedClusterId != null && !expectedClusterId.equals(clusterId)) {
      throw createRefusal(
          "The member has clusterId=%s, not %s".formatted(clusterId, expectedClusterId));
    }
    return clusterId;
  }

  /** Throws unless this member may support the candidate, which can be itself. */
  void checkVote(String candidateAddress, long term, LogPosition lastEntry, boolean isPreVote) {
    if (!hasReachedFloor(lastEntry)) {
      throw createRefusal(
          "lastEntry=%s of candidate=%s is before logFloor=%s"
              .formatted(lastEntry, candidateAddress, logFloor));
    }
    if (!isPreVote && term <= Math.max(getRecoveredTerm(), getFencedTerm(candidateAddress))) {
      throw createRefusal(
          "The member abstains from voting for candidate=%s in term=%d"
              .formatted(candidateAddress, term));
    }
  }

  /** Returns whether this member may follow the leader. Throws while that cannot be decided. */
  boolean acceptsLeader(String leaderAddress, long term) {
    long fencedTerm = getFencedTerm(leaderAddress);
    if (fencedTerm == MemberFile.UNRESOLVED_FENCE) {
      throw createRefusal("leader=%s is fenced until it reports its term".formatted(leaderAddress));
    }
    return term >= getRecoveredTerm() && term > fencedTerm;
  }

  long getRecoveredTerm() {
    return directory.getFile().recoveredTerm();
  }

  private long getFencedTerm(String address) {
    return directory.getFile().fences().getOrDefault(address, 0L);
  }

  /** Returns a number that changes after each new fence is in force. */
  long getFenceCount() {
    return fenceCount;
  }

  synchronized void addFences(List<String> addresses) {
    if (!addresses.isEmpty()) {
      updateFences(
          fences -> addresses.forEach(address -> fences.put(address, MemberFile.UNRESOLVED_FENCE)));
      fenceCount++;
    }
  }

  /**
   * Ends a fence after {@code term}, which was requested when the fence count was {@code
   * expectedFenceCount}.
   */
  synchronized void resolveFence(String address, long term, long expectedFenceCount) {
    if (fenceCount == expectedFenceCount) {
      updateFences(fences -> fences.put(address, term));
    }
  }

  private void updateFences(Consumer<SortedMap<String, Long>> update) {
    directory.updateFile(file -> {
      SortedMap<String, Long> fences = new TreeMap<>(file.fences());
      update.accept(fences);
      return file.withFences(fences);
    });
  }

  static FoldlakeException createRefusal(String detail) {
    return new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, detail);
  }
}
