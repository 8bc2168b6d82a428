package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.workload.MergeRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The generator's own record of the sampled keys: their initial versions and every acknowledged
 * write, ordered by {@code (snapshot_id, commit_index)}. Nothing in it was read from the table.
 */
public final class KeyHistory {
  private final Map<Long, Long> baseVersions;
  private final Map<Long, List<KeyEvent>> transitions;
  private final Map<Long, Long> lastKnownSnapshotIds;
  private final Violations violations;

  /**
   * Takes the writes of {@link MergeRule#encodeWrite}: commits in any order, each in its own.
   *
   * @param lastKnownSnapshotIds by key, the snapshot after which an unacknowledged commit may have
   *     changed it; later states of that key are not checked
   */
  public KeyHistory(
      Map<Long, Long> baseVersions,
      List<KeyEvent> writes,
      Map<Long, Long> lastKnownSnapshotIds,
      MergeRule rule,
      Violations violations) {
    this.lastKnownSnapshotIds = lastKnownSnapshotIds;
    this.baseVersions = baseVersions;
    this.violations = violations;
    Map<Long, Long> states = new HashMap<>(baseVersions);
    List<KeyEvent> results = new ArrayList<>();
    for (KeyEvent write : writes.stream().sorted(KeyEvent.COMMIT_ORDER).toList()) {
      long state =
          rule.applyWrite(states.getOrDefault(write.key(), KeyEvent.ABSENT), write.version());
      states.put(write.key(), state);
      results.add(
          new KeyEvent(
              write.key(),
              write.snapshotId(),
              write.commitIndex(),
              Math.max(state, KeyEvent.ABSENT)));
    }
    transitions = computeTransitions(results);
  }

  /**
   * Checks that a reader saw each commit's net change to each sampled key, in order, and no other,
   * up to {@code endSnapshotId}.
   */
  public void checkChangelog(List<KeyEvent> events, long endSnapshotId) {
    Map<Long, List<KeyEvent>> observed = computeTransitions(events);
    for (long key : unionKeys(transitions, observed)) {
      List<KeyEvent> expected = selectKnownEvents(transitions, key, endSnapshotId);
      List<KeyEvent> actual = selectKnownEvents(observed, key, endSnapshotId);
      int index = Arrays.mismatch(expected.toArray(), actual.toArray());
      if (index >= 0) {
        violations.checkEqual(
            "The changelog differs from the acknowledged writes",
            index < expected.size() ? expected.get(index) : null,
            index < actual.size() ? actual.get(index) : null);
      }
    }
  }

  /** Checks lookup results, each at the snapshot that it read. */
  public void checkLookups(List<KeyEvent> results) {
    for (KeyEvent result : results) {
      if (isKnown(result.key(), result.snapshotId())
          && result.version() != getVersion(result.key(), result.snapshotId())) {
        violations.checkEqual(
            "A lookup differs from the acknowledged writes, " + result,
            getVersion(result.key(), result.snapshotId()),
            result.version());
      }
    }
  }

  /** Checks the sampled keys of the table after all writes. */
  public void checkFinalVersions(Map<Long, Long> versions) {
    Set<Long> keys = unionKeys(baseVersions, transitions);
    keys.addAll(versions.keySet());
    keys.removeAll(lastKnownSnapshotIds.keySet());
    for (long key : keys) {
      violations.checkEqual(
          "The final snapshot differs from the acknowledged writes, key=" + key,
          getVersion(key, Long.MAX_VALUE),
          versions.getOrDefault(key, KeyEvent.ABSENT));
    }
  }

  private boolean isKnown(long key, long snapshotId) {
    return snapshotId <= lastKnownSnapshotIds.getOrDefault(key, Long.MAX_VALUE);
  }

  private List<KeyEvent> selectKnownEvents(
      Map<Long, List<KeyEvent>> events, long key, long endSnapshotId) {
    return events.getOrDefault(key, List.of()).stream()
        .filter(event -> event.snapshotId() <= endSnapshotId && isKnown(key, event.snapshotId()))
        .toList();
  }

  private long getVersion(long key, long snapshotId) {
    List<KeyEvent> events = transitions.getOrDefault(key, List.of());
    KeyEvent position = new KeyEvent(key, snapshotId, KeyEvent.END_OF_SNAPSHOT, 0);
    int earlierCount = -Collections.binarySearch(events, position, KeyEvent.COMMIT_ORDER) - 1;
    return earlierCount == 0
        ? baseVersions.getOrDefault(key, KeyEvent.ABSENT)
        : events.get(earlierCount - 1).version();
  }

  /** Groups events by key, keeping a commit's last event if it changes the key's version. */
  private Map<Long, List<KeyEvent>> computeTransitions(List<KeyEvent> events) {
    Map<Long, List<KeyEvent>> result = new HashMap<>();
    for (KeyEvent event : events) {
      List<KeyEvent> kept = result.computeIfAbsent(event.key(), _ -> new ArrayList<>());
      if (!kept.isEmpty() && KeyEvent.COMMIT_ORDER.compare(kept.getLast(), event) == 0) {
        kept.removeLast();
      }
      long previousVersion =
          kept.isEmpty()
              ? baseVersions.getOrDefault(event.key(), KeyEvent.ABSENT)
              : kept.getLast().version();
      if (event.version() != previousVersion) {
        kept.add(event);
      }
    }
    return result;
  }

  private static Set<Long> unionKeys(Map<Long, ?> left, Map<Long, ?> right) {
    Set<Long> keys = new HashSet<>(left.keySet());
    keys.addAll(right.keySet());
    return keys;
  }
}
