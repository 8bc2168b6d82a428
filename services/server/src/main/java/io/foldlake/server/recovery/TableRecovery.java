package io.foldlake.server.recovery;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.coordinator.TableState.ConsumerPosition;
import io.foldlake.server.ServerContext;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteAttempt;
import io.foldlake.table.retention.GarbageCollector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives a table's state from an earlier copy of it and the objects that exist.
 *
 * <p>A committer writes manifest N only on the published N - 1, and again only if its earlier
 * attempt was not published. So of the manifests of one snapshot id, only that of the last attempt
 * of the highest term can have been published, and every id but the highest certainly was.
 */
final class TableRecovery {
  private record Candidate(String manifestName, WriteAttempt attempt) {}

  private static final Comparator<WriteAttempt> ATTEMPT_ORDER =
      Comparator.comparingLong(WriteAttempt::snapshotId)
          .thenComparingLong(WriteAttempt::term)
          .thenComparingLong(WriteAttempt::number);

  private final TableState copy;
  private final ListedObjects objects;
  private final SnapshotLog log;
  private final GarbageCollector collector;
  private final List<String> notes = new ArrayList<>();

  TableRecovery(ServerContext context, TableState copy) {
    this.copy = copy;
    objects = new ListedObjects(context.store(), copy.tableId());
    log =
        new SnapshotLog(
            copy.tableId(),
            TableDefinition.decodeDefinition(copy.definition()),
            copy.createdAtMillis(),
            objects,
            context.scheduler());
    collector = new GarbageCollector(copy.tableId(), log, objects);
  }

  List<String> getNotes() {
    return notes;
  }

  long getTimestampMillis(TableState state) {
    return log.loadSnapshot(state.headManifest()).getTimestampMillis();
  }

  /** Throws DATA_UNAVAILABLE rather than return a head that is known to be outdated. */
  TableState computeState() {
    List<Candidate> candidates = listCandidates();
    Snapshot head = findHead(candidates);
    long headId = head.getSnapshotId();
    long snapshotFloor =
        findLowestId(copy.snapshotFloor(), headId, id -> isComplete(head, id, id, List.of()));
    long changelogFloor =
        findLowestId(
            copy.changelogFloor(),
            snapshotFloor,
            id -> isComplete(head, snapshotFloor, id, List.of()));
    SortedMap<String, Long> tags = new TreeMap<>();
    copy.tags()
        .forEach((name, snapshotId) -> {
          if (isComplete(head, headId, headId, List.of(snapshotId))) {
            tags.put(name, snapshotId);
          } else {
            notes.add("tag=%s is left out: snapshot_id=%d was deleted".formatted(name, snapshotId));
          }
        });
    return new TableState(
        copy.tableId(),
        copy.tableName(),
        copy.definition(),
        copy.createdAtMillis(),
        null,
        candidates.stream().mapToLong(each -> each.attempt().term()).reduce(copy.term(), Math::max)
            + 1,
        headId,
        head.getManifestName(),
        snapshotFloor,
        changelogFloor,
        objects.findMaxEpoch(copy.collectionEpoch()) + 1,
        copy.orphanFloor(),
        moveConsumers(changelogFloor),
        tags,
        copy.maxDroppedSnapshotId());
  }

  /**
   * The floor has passed a consumer's copied position only if the consumer had advanced or expired.
   */
  private SortedMap<String, ConsumerPosition> moveConsumers(long changelogFloor) {
    SortedMap<String, ConsumerPosition> consumers = new TreeMap<>(copy.consumers());
    consumers.replaceAll((name, position) -> {
      if (position.snapshotId() < copy.changelogFloor()
          || position.snapshotId() >= changelogFloor) {
        return position;
      }
      notes.add(
          "consumer=%s moves from snapshot_id=%d to %d: it had read that far, unless it had just passed consumer_max_lag"
              .formatted(name, position.snapshotId(), changelogFloor));
      return new ConsumerPosition(changelogFloor, position.updatedAtMillis(), position.version());
    });
    return consumers;
  }

  /** Returns the manifests that can have been published after the copy, the latest first. */
  private List<Candidate> listCandidates() {
    return objects.list(copy.tableId()).stream()
        .filter(name ->
            ObjectRef.parseName(name)
                .filter(object ->
                    object.kind() == ObjectRef.Kind.MANIFEST
                        && object.epoch() >= copy.orphanFloor())
                .isPresent())
        .map(name -> new Candidate(name, log.readAttempt(name)))
        .filter(candidate ->
            candidate.attempt().snapshotId() > copy.headSnapshotId()
                && candidate.attempt().term() >= copy.term())
        .sorted(Comparator.comparing(Candidate::attempt, ATTEMPT_ORDER).reversed())
        .toList();
  }

  private Snapshot findHead(List<Candidate> candidates) {
    long publishedId = copy.headSnapshotId();
    if (!candidates.isEmpty()) {
      Snapshot latest = loadCompleteSnapshot(candidates.getFirst().manifestName());
      if (latest != null) {
        return latest;
      }
      // Orphan collection can have deleted part of an attempt that was not published.
      publishedId = candidates.getFirst().attempt().snapshotId() - 1;
      notes.add(
          "snapshot_id=%d is left out: it lacks objects, so it was not published, or storage nodes are missing"
              .formatted(publishedId + 1));
    }
    long headId = publishedId;
    String manifestName =
        candidates.stream()
            .filter(candidate -> candidate.attempt().snapshotId() == headId)
            .findFirst()
            .map(Candidate::manifestName)
            .orElse(copy.headManifest());
    Snapshot head = loadCompleteSnapshot(manifestName);
    if (head == null || head.getSnapshotId() != headId) {
      throw new FoldlakeException(
          ErrorCode.DATA_UNAVAILABLE,
          "snapshot_id=%d of table=%s was published, but its objects are incomplete: the table was dropped, or storage nodes are missing"
              .formatted(headId, copy.tableName()));
    }
    return head;
  }

  private @Nullable Snapshot loadCompleteSnapshot(@Nullable String manifestName) {
    boolean isComplete =
        objects.hasAllObjects(() -> {
          Snapshot snapshot = log.loadSnapshot(manifestName);
          visitObjects(snapshot, snapshot.getSnapshotId(), snapshot.getSnapshotId(), List.of());
        });
    return isComplete ? log.loadSnapshot(manifestName) : null;
  }

  private boolean isComplete(
      Snapshot head, long snapshotFloor, long changelogFloor, List<Long> taggedIds) {
    return objects.hasAllObjects(
        () -> visitObjects(head, snapshotFloor, changelogFloor, taggedIds));
  }

  private void visitObjects(
      Snapshot head, long snapshotFloor, long changelogFloor, List<Long> taggedIds) {
    collector.visitLiveObjects(
        new GarbageCollector.Retention(head, snapshotFloor, changelogFloor, taggedIds),
        object -> objects.checkListed(object.getName(copy.tableId())));
  }

  /** {@code condition} holds for {@code maxId}, and for every id after one for which it holds. */
  private static long findLowestId(long minId, long maxId, LongPredicate condition) {
    if (condition.test(minId)) {
      return minId;
    }
    long failingId = minId;
    long passingId = maxId;
    while (passingId - failingId > 1) {
      long middleId = (failingId + passingId) >>> 1;
      if (condition.test(middleId)) {
        passingId = middleId;
      } else {
        failingId = middleId;
      }
    }
    return passingId;
  }
}
