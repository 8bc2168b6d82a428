package io.foldlake.faulttests.blackbox;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The restores of a history, and the earlier states that their replay needs. */
final class Restores {
  private final Map<Long, Event.Restored> restoreBySnapshotId = new HashMap<>();
  private final Set<Long> neededSnapshotIds = new HashSet<>();
  private final Map<Long, TableModel> stateBySnapshotId = new HashMap<>();

  Restores(List<Event> events) {
    for (Event.Restored restore : History.selectEvents(events, Event.Restored.class)) {
      restoreBySnapshotId.put(restore.snapshotId(), restore);
      neededSnapshotIds.addAll(List.of(restore.targetSnapshotId(), restore.baseSnapshotId()));
    }
  }

  /** Returns the events without the markers of earlier commits that a restore wrote again. */
  List<Event> removeRestoredMarkers(List<Event> events) {
    Map<Long, Long> firstSnapshotIdByCommitId = new HashMap<>();
    for (Event.Delivered delivery : History.selectEvents(events, Event.Delivered.class)) {
      for (long commitId : delivery.commitIds().values()) {
        firstSnapshotIdByCommitId.merge(commitId, delivery.snapshotId(), Math::min);
      }
    }
    return events.stream()
        .map(event -> {
          if (event instanceof Event.Delivered delivery
              && restoreBySnapshotId.containsKey(delivery.snapshotId())) {
            Event.Restored restore = restoreBySnapshotId.get(delivery.snapshotId());
            Map<Integer, Long> commitIds = new HashMap<>(delivery.commitIds());
            commitIds
                .values()
                .removeIf(commitId ->
                    requireNonNull(firstSnapshotIdByCommitId.get(commitId))
                        <= restore.targetSnapshotId());
            return new Event.Delivered(
                delivery.reader(),
                delivery.endMicros(),
                delivery.snapshotId(),
                delivery.digest(),
                commitIds);
          }
          return event;
        })
        .toList();
  }

  /** Keeps a copy of {@code model} if a restore refers to {@code snapshotId}. */
  void saveState(long snapshotId, TableModel model) {
    if (neededSnapshotIds.contains(snapshotId)) {
      stateBySnapshotId.put(snapshotId, model.copyModel());
    }
  }

  /** Returns the restore in {@code snapshotId}, once all earlier states are saved. */
  TableModel.@Nullable Restore findRestore(long snapshotId) {
    Event.Restored restore = restoreBySnapshotId.get(snapshotId);
    return restore == null
        ? null
        : new TableModel.Restore(
            requireNonNull(stateBySnapshotId.get(restore.targetSnapshotId())),
            requireNonNull(stateBySnapshotId.get(restore.baseSnapshotId())));
  }
}
