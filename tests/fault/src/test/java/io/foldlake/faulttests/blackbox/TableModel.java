package io.foldlake.faulttests.blackbox;

import static java.util.Objects.requireNonNull;

import io.foldlake.table.metadata.MergeOptions.Rule;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that a sequence of commits must produce, and the answers that it must give. */
final class TableModel {
  /** The states whose difference a restore commits. */
  record Restore(TableModel target, TableModel base) {}

  private final Traffic traffic;
  private final long[] versionByKey;

  /** Of a row, with null as 0; under the version rule also of the last delete. */
  private final long[] numberByKey;

  private ChangeDigester changes = new ChangeDigester();
  private UpdateListener updateListener = (_, _) -> {};

  /** Is told of the net effect of a commit on each key that has a row before and after it. */
  interface UpdateListener {
    void recordUpdate(long oldVersion, long newVersion);
  }

  TableModel(Traffic traffic) {
    this.traffic = traffic;
    this.versionByKey = new long[traffic.keyCount()];
    this.numberByKey = new long[traffic.keyCount()];
    Arrays.fill(numberByKey, -1);
  }

  void setUpdateListener(UpdateListener listener) {
    updateListener = listener;
  }

  TableModel copyModel() {
    TableModel copy = new TableModel(traffic);
    System.arraycopy(versionByKey, 0, copy.versionByKey, 0, versionByKey.length);
    System.arraycopy(numberByKey, 0, copy.numberByKey, 0, numberByKey.length);
    return copy;
  }

  /**
   * Applies the commits of a snapshot, keyed by commit index, and returns their changes. A restore
   * has the first index that no other commit has.
   */
  Digest applySnapshot(
      long snapshotId, SortedMap<Integer, Long> commitIds, @Nullable Restore restore) {
    SortedMap<Integer, Supplier<Map<Integer, Long>>> commits = new TreeMap<>();
    commitIds.forEach((index, commitId) -> commits.put(index, () -> applyCommit(commitId)));
    if (restore != null) {
      int index = 0;
      while (commits.containsKey(index)) {
        index++;
      }
      commits.put(index, () -> applyRestore(restore));
    }
    changes = new ChangeDigester();
    commits.forEach((commitIndex, commit) -> {
      commit
          .get()
          .forEach((key, before) -> {
            long after = getRowId(key);
            if (before != Traffic.ABSENT) {
              changes.addChange(
                  after == Traffic.ABSENT ? "-D" : "-U", key, before, snapshotId, commitIndex);
            }
            if (after != Traffic.ABSENT) {
              changes.addChange(
                  before == Traffic.ABSENT ? "+I" : "+U", key, after, snapshotId, commitIndex);
            }
          });
    });
    return changes.getDigest();
  }

  /** Returns the changes of {@code buckets} in the last applied snapshot. */
  Digest getChanges(List<Integer> buckets) {
    return changes.getDigest(buckets);
  }

  /** Returns the previous row id of each written key. */
  private Map<Integer, Long> applyCommit(long commitId) {
    Traffic.Commit commit = traffic.generateCommit(commitId);
    Map<Integer, Long> oldRowIds = new HashMap<>();
    Map<Integer, Long> oldVersions = new HashMap<>();
    for (int row = 0; row < commit.keys().length; row++) {
      if (!isIgnored(commit, row)) {
        oldVersions.putIfAbsent(commit.keys()[row], versionByKey[commit.keys()[row]]);
        oldRowIds.putIfAbsent(commit.keys()[row], getRowId(commit.keys()[row]));
        applyRow(commit, row);
      }
    }
    oldVersions.forEach((key, oldVersion) -> {
      if (oldVersion != Traffic.ABSENT && versionByKey[key] != Traffic.ABSENT) {
        updateListener.recordUpdate(oldVersion, versionByKey[key]);
      }
    });
    return oldRowIds;
  }

  /**
   * Returns the previous row id of each written key. The version rule also restores the delete
   * version of a key that has a row in neither snapshot, unless a commit after the base gave it
   * one.
   */
  private Map<Integer, Long> applyRestore(Restore restore) {
    Map<Integer, Long> oldRowIds = new HashMap<>();
    for (int key = 0; key < versionByKey.length; key++) {
      if (restore.target.getRowId(key) != restore.base.getRowId(key)
          || (traffic.rule() == Rule.VERSION
              && versionByKey[key] == Traffic.ABSENT
              && restore.target.numberByKey[key] != restore.base.numberByKey[key])) {
        oldRowIds.put(key, getRowId(key));
        versionByKey[key] = restore.target.versionByKey[key];
        numberByKey[key] = restore.target.numberByKey[key];
      }
    }
    return oldRowIds;
  }

  private boolean isIgnored(Traffic.Commit commit, int row) {
    int key = commit.keys()[row];
    boolean isLive = versionByKey[key] != Traffic.ABSENT;
    return switch (traffic.rule()) {
      case VERSION -> requireNonNull(commit.numbers())[row] < numberByKey[key] + (isLive ? 0 : 1);
      case FIRST_ROW -> isLive && commit.versions()[row] != Traffic.ABSENT;
      default -> false;
    };
  }

  private void applyRow(Traffic.Commit commit, int row) {
    int key = commit.keys()[row];
    long oldNumber = versionByKey[key] == Traffic.ABSENT ? 0 : numberByKey[key];
    numberByKey[key] =
        commit.numbers() == null
            ? oldNumber
            : commit.numbers()[row] + (traffic.rule() == Rule.AGGREGATION ? oldNumber : 0);
    versionByKey[key] = commit.versions()[row];
  }

  private long getRowId(int key) {
    return versionByKey[key] == Traffic.ABSENT
        ? Traffic.ABSENT
        : Traffic.identifyRow(versionByKey[key], numberByKey[key]);
  }

  Digest scanRows(int amountBound) {
    Digest digest = Digest.EMPTY;
    for (int key = 0; key < versionByKey.length; key++) {
      if (versionByKey[key] != Traffic.ABSENT
          && Traffic.getAmount(versionByKey[key]) < amountBound) {
        digest = digest.addRow(key, getRowId(key));
      }
    }
    return digest;
  }

  Digest lookUpRows(long lookupSeed) {
    int[] keys = traffic.generateLookupKeys(lookupSeed);
    Digest digest = Digest.EMPTY;
    for (int index = 0; index < keys.length; index++) {
      if (versionByKey[keys[index]] != Traffic.ABSENT) {
        digest = digest.addRow(index, keys[index], getRowId(keys[index]));
      }
    }
    return digest;
  }
}
