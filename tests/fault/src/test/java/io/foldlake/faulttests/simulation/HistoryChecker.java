package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.changelog.ChangelogWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Replays the commits in their published order on a map, and compares everything that clients
 * received with it.
 */
final class HistoryChecker {
  private final History history;
  private final MergeModel mergeModel;
  private final List<Map<Long, String>> states = new ArrayList<>(List.of(Map.of()));
  private final Set<String> appliedNames = new HashSet<>();

  HistoryChecker(History history, MergeModel mergeModel) {
    this.mergeModel = mergeModel;
    this.history = history;
  }

  void checkHistory() {
    for (int snapshotId = 1; snapshotId < history.changesBySnapshot.size(); snapshotId++) {
      replaySnapshot(snapshotId, history.changesBySnapshot.get(snapshotId));
    }
    for (History.Commit commit : history.commits.values()) {
      assertThat(commit.result == null || appliedNames.contains(commit.name))
          .as("acknowledged commit=%s is in the changelog", commit.name)
          .isTrue();
      if (commit.comparedSnapshotId != null) {
        assertThat(appliedNames).as("the applied commits").doesNotContain(commit.name);
        assertThat(listChangedKeys(commit, states.get(commit.comparedSnapshotId.intValue())))
            .as("the changed keys of the conflicting commit=%s", commit.name)
            .isNotEmpty();
      }
    }
    for (History.ChangelogRead read : history.changelogReads) {
      assertThat(read.changes())
          .as("a second read of the changes of snapshotId=%d", read.snapshotId())
          .isEqualTo(history.changesBySnapshot.get((int) read.snapshotId()));
    }
    for (History.SnapshotRead read : history.snapshotReads) {
      assertThat(read.snapshotId())
          .as("the snapshot of a read after an acknowledgement")
          .isGreaterThanOrEqualTo(read.minimumSnapshotId());
      if (history.latestDefinition != null) {
        assertThat(read.schema())
            .as("the schema of snapshotId=%d", read.snapshotId())
            .isEqualTo(history.latestDefinition.revertColumnsTo(read.snapshotId()).schema());
      }
      Map<Long, String> expected = new TreeMap<>(states.get((int) read.snapshotId()));
      if (read.keys() != null) {
        expected.keySet().retainAll(read.keys());
      }
      assertThat(read.rows())
          .as("a read of snapshotId=%d with keys=%s", read.snapshotId(), read.keys())
          .isEqualTo(expected);
    }
  }

  private void replaySnapshot(long snapshotId, List<History.Change> changes) {
    List<History.Change> markers =
        changes.stream()
            .filter(change ->
                change.key() < 0
                    && (change.kind() == ChangelogWriter.INSERT
                        || change.kind() == ChangelogWriter.UPDATE_AFTER))
            .sorted(Comparator.comparingInt(History.Change::commitIndex))
            .toList();
    Map<Long, String> state = new TreeMap<>(states.getLast());
    List<History.Change> expected = new ArrayList<>();
    // A conflicting commit has an index but no changes.
    long commitCount =
        markers.size()
            + history.commits.values().stream()
                .filter(commit -> Objects.equals(commit.comparedSnapshotId, snapshotId - 1))
                .count();
    assertThat(markers.stream().map(History.Change::commitIndex))
        .as("the commit indexes of snapshotId=%d", snapshotId)
        .doesNotHaveDuplicates()
        .allMatch(index -> index >= 0 && index < commitCount);
    for (History.Change marker : markers) {
      int commitIndex = marker.commitIndex();
      History.Commit commit = history.commits.get(MergeModel.parseValue(marker.value()));
      if (commit.baseSnapshotId != null) {
        assertThat(listChangedKeys(commit, state))
            .as("the changed keys of the applied commit=%s", commit.name)
            .isEmpty();
      }
      assertThat(appliedNames.add(commit.name))
          .as("commit=%s is applied once", commit.name)
          .isTrue();
      assertThat(commit.mayBeApplied)
          .as("commit=%s, which is applied, was not refused", commit.name)
          .isTrue();
      assertThat(snapshotId)
          .as("the snapshot of commit=%s", commit.name)
          .isGreaterThan(commit.minimumSnapshotId);
      if (commit.result != null) {
        assertThat(List.of(commit.result.snapshotId(), (long) commit.result.commitIndex()))
            .as("the position of commit=%s", commit.name)
            .isEqualTo(List.of(snapshotId, (long) commitIndex));
      }
      applyCommit(commit, commitIndex, state, expected);
    }
    assertThat(groupByKey(changes))
        .as("the changes of snapshotId=%d", snapshotId)
        .isEqualTo(groupByKey(expected));
    for (int index = 0; index < changes.size(); index++) {
      if (changes.get(index).kind() == ChangelogWriter.UPDATE_BEFORE) {
        assertThat(changes.get(index + 1).key())
            .as("the key after a before-image")
            .isEqualTo(changes.get(index).key());
      }
    }
    states.add(state);
  }

  private List<Long> listChangedKeys(History.Commit commit, Map<Long, String> state) {
    Map<Long, String> base = states.get(commit.baseSnapshotId.intValue());
    return commit.operations.stream()
        .map(History.Operation::key)
        .filter(key -> !Objects.equals(base.get(key), state.get(key)))
        .toList();
  }

  private void applyCommit(
      History.Commit commit,
      int commitIndex,
      Map<Long, String> state,
      List<History.Change> changes) {
    Map<Long, String> netValues = mergeModel.applyOperations(commit.operations, state);
    netValues.forEach((key, value) -> {
      String oldValue = value == null ? state.remove(key) : state.put(key, value);
      if (oldValue != null) {
        changes.add(
            new History.Change(
                value == null ? ChangelogWriter.DELETE : ChangelogWriter.UPDATE_BEFORE,
                commitIndex,
                key,
                oldValue));
      }
      if (value != null) {
        changes.add(
            new History.Change(
                oldValue == null ? ChangelogWriter.INSERT : ChangelogWriter.UPDATE_AFTER,
                commitIndex,
                key,
                value));
      }
    });
  }

  private static Map<Long, List<History.Change>> groupByKey(List<History.Change> changes) {
    return changes.stream()
        .collect(Collectors.groupingBy(History.Change::key, TreeMap::new, Collectors.toList()));
  }
}
