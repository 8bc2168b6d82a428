package io.foldlake.server.committer;

import io.foldlake.server.protocol.RoutingHints;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.Snapshot;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The sessions of one committer, and the head that they report. Thread-safe. */
final class GatewaySessions {
  private final List<GatewaySession> sessions = new CopyOnWriteArrayList<>();
  private volatile PublishedHead head;

  /** It does not keep the snapshot, which the metadata cache can then evict. */
  record PublishedHead(
      long snapshotId,
      @Nullable String manifestName,
      long heapBytes,
      long assignmentVersion,
      List<String> bucketOwners,
      RoutingHints hints) {}

  GatewaySessions(Snapshot snapshot, OwnerAssignment assignment) {
    head = describeHead(snapshot, assignment);
  }

  private static PublishedHead describeHead(Snapshot snapshot, OwnerAssignment assignment) {
    return new PublishedHead(
        snapshot.getSnapshotId(),
        snapshot.getManifestName(),
        SnapshotLog.estimateHeapBytes(snapshot),
        assignment.getVersion(),
        assignment.getBucketOwners(),
        assignment.getHints());
  }

  PublishedHead getHead() {
    return head;
  }

  /** {@code snapshot} is published. Gateways learn of it with the next {@link #answerPolls}. */
  void setHead(Snapshot snapshot, OwnerAssignment assignment) {
    head = describeHead(snapshot, assignment);
  }

  void addSession(GatewaySession session) {
    sessions.add(session);
  }

  void removeSession(GatewaySession session) {
    sessions.remove(session);
  }

  /** Sends each gateway the outcomes, the head and the owners that it lacks. */
  void answerPolls() {
    sessions.forEach(GatewaySession::answerPoll);
  }

  void closeSessions() {
    sessions.forEach(GatewaySession::closeSession);
  }

  /** Returns the most live readers of one gateway. */
  int getMaxReaderCount() {
    return sessions.stream().mapToInt(GatewaySession::getReaderCount).max().orElse(0);
  }
}
