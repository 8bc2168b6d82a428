package io.foldlake.faulttests.blackbox;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;

/** The state that a sequence of commits must produce, and the answers that it must give. */
final class TableModel {
  private final Traffic traffic;
  private final long[] versionByKey;

  TableModel(Traffic traffic) {
    this.traffic = traffic;
    this.versionByKey = new long[traffic.keyCount()];
  }

  /** Applies the commits of a snapshot, keyed by commit index, and returns their changes. */
  Digest applySnapshot(long snapshotId, SortedMap<Integer, Long> commitIds) {
    ChangeDigester changes = new ChangeDigester();
    commitIds.forEach((commitIndex, commitId) -> {
      Traffic.Commit commit = traffic.generateCommit(commitId);
      Map<Integer, Long> lastVersions = new HashMap<>();
      for (int row = 0; row < commit.keys().length; row++) {
        lastVersions.put(commit.keys()[row], commit.versions()[row]);
      }
      lastVersions.forEach((key, after) -> {
        long before = versionByKey[key];
        versionByKey[key] = after;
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

  Digest scanRows(int amountBound) {
    Digest digest = Digest.EMPTY;
    for (int key = 0; key < versionByKey.length; key++) {
      if (versionByKey[key] != Traffic.ABSENT
          && Traffic.getAmount(versionByKey[key]) < amountBound) {
        digest = digest.addRow(key, versionByKey[key]);
      }
    }
    return digest;
  }

  Digest lookUpRows(long lookupSeed) {
    int[] keys = traffic.generateLookupKeys(lookupSeed);
    Digest digest = Digest.EMPTY;
    for (int index = 0; index < keys.length; index++) {
      if (versionByKey[keys[index]] != Traffic.ABSENT) {
        digest = digest.addRow(index, keys[index], versionByKey[keys[index]]);
      }
    }
    return digest;
  }
}
