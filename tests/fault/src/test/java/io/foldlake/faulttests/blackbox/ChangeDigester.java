package io.foldlake.faulttests.blackbox;

import java.util.HashMap;
import java.util.Map;

/**
 * Digests the changes of one snapshot. The result depends on the order of each key's changes and on
 * whether {@code +U} directly follows its {@code -U}, but not on the order among keys.
 */
final class ChangeDigester {
  private final Map<Long, Integer> changeCountByKey = new HashMap<>();
  private final Map<Integer, Long> commitIdByIndex = new HashMap<>();
  private Digest digest = Digest.EMPTY;
  private long previousKey = -1;

  void addChange(String kind, long key, long version, long snapshotId, int commitIndex) {
    int ordinal = changeCountByKey.merge(key, 1, Integer::sum);
    long pairedKey = kind.equals("+U") ? previousKey : -1;
    digest =
        digest.addRow(kind.hashCode(), key, version, snapshotId, commitIndex, ordinal, pairedKey);
    previousKey = key;
    if (key < Traffic.MARKER_KEY_COUNT && kind.startsWith("+")) {
      commitIdByIndex.put(commitIndex, Traffic.getCommitId(version));
    }
  }

  Digest getDigest() {
    return digest;
  }

  /** Returns the commits whose markers were seen, by commit index. */
  Map<Integer, Long> getCommitIds() {
    return commitIdByIndex;
  }
}
