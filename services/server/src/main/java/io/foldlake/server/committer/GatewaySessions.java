package io.foldlake.server.committer;

import io.foldlake.runtime.RecordCodec;
import io.foldlake.server.protocol.CommitterProtocol;
import io.foldlake.server.protocol.RoutingHints;
import io.foldlake.server.protocol.SnapshotVersions;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.manifest.SnapshotSummary;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Snapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The sessions of one committer, and the head that they report. Thread-safe. */
final class GatewaySessions {
  /** A gateway that is further behind reads the manifests. */
  private static final int PUSHED_SNAPSHOT_COUNT = 4;

  /** Only a large commit has more files, and its readers can afford a manifest. */
  private static final int MAX_PUSHED_FILES_PER_OWNER = 8;

  private final ConcurrentSkipListMap<Long, ByteBuffer> changesBySnapshotId =
      new ConcurrentSkipListMap<>();
  private final List<GatewaySession> sessions = new CopyOnWriteArrayList<>();
  private volatile PublishedHead head;

  /** It does not keep the snapshot, which the metadata cache can then evict. */
  record PublishedHead(
      long snapshotId,
      @Nullable String manifestName,
      long heapBytes,
      SnapshotVersions versions,
      long assignmentVersion,
      List<String> bucketOwners,
      RoutingHints hints) {}

  GatewaySessions(Snapshot snapshot, OwnerAssignment assignment) {
    head = describeHead(snapshot, SnapshotVersions.describeSnapshot(snapshot), assignment);
  }

  private static PublishedHead describeHead(
      Snapshot snapshot, SnapshotVersions versions, OwnerAssignment assignment) {
    return new PublishedHead(
        snapshot.getSnapshotId(),
        snapshot.getManifestName(),
        SnapshotLog.estimateHeapBytes(snapshot),
        versions,
        assignment.getVersion(),
        assignment.getBucketOwners(),
        assignment.getHints());
  }

  PublishedHead getHead() {
    return head;
  }

  /** {@code snapshot} is published. Gateways learn of it with the next {@link #answerPolls}. */
  void setHead(Snapshot snapshot, OwnerAssignment assignment) {
    SnapshotVersions versions =
        head.versions().hasManifest(snapshot.getManifestName())
            ? head.versions()
            : SnapshotVersions.describeSnapshot(snapshot);
    head = describeHead(snapshot, versions, assignment);
  }

  /** As {@link #setHead}, for a new snapshot. Its changes are encoded once for all gateways. */
  void pushSnapshot(Snapshot snapshot, List<ChangelogFile> files, OwnerAssignment assignment) {
    long snapshotId = snapshot.getSnapshotId();
    if (files.size() <= MAX_PUSHED_FILES_PER_OWNER * assignment.getBucketsByOwner().size()) {
      var changes =
          new CommitterProtocol.PublishedChanges(
              snapshotId,
              snapshot.getTimestampMillis(),
              snapshot.getDefinition().history().snapshotId(),
              SnapshotSummary.encodeChangelogFiles(files));
      changesBySnapshotId.put(snapshotId, ByteBuffer.wrap(RecordCodec.encodeRecord(changes)));
    }
    changesBySnapshotId.remove(snapshotId - PUSHED_SNAPSHOT_COUNT);
    setHead(snapshot, assignment);
  }

  List<ByteBuffer> listChangesAfter(long snapshotId) {
    return changesBySnapshotId.tailMap(snapshotId, false).values().stream()
        .map(ByteBuffer::duplicate)
        .toList();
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
