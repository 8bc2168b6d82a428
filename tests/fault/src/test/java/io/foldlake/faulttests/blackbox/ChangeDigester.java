package io.foldlake.faulttests.blackbox;

import io.foldlake.common.KeyHash;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Digests the changes of one snapshot. The result depends on the order of each key's changes and on
 * whether {@code +U} directly follows its {@code -U}, but not on the order among keys.
 */
final class ChangeDigester {
  private final Map<Long, Integer> changeCountByKey = new HashMap<>();
  private final Map<Integer, Long> commitIdByIndex = new HashMap<>();
  private final Map<Integer, Digest> digestByBucket = new HashMap<>();
  private long previousKey = -1;

  void addChange(String kind, long key, long version, long snapshotId, int commitIndex) {
    int ordinal = changeCountByKey.merge(key, 1, Integer::sum);
    long pairedKey = kind.equals("+U") ? previousKey : -1;
    digestByBucket.merge(
        getBucket(key),
        Digest.EMPTY.addRow(
            kind.hashCode(), key, version, snapshotId, commitIndex, ordinal, pairedKey),
        Digest::addDigest);
    previousKey = key;
    if (key < Traffic.MARKER_KEY_COUNT && kind.startsWith("+")) {
      commitIdByIndex.put(commitIndex, Traffic.getCommitId(version));
    }
  }

  Digest getDigest() {
    return getDigest(digestByBucket.keySet());
  }

  Digest getDigest(Collection<Integer> buckets) {
    return buckets.stream()
        .map(bucket -> digestByBucket.getOrDefault(bucket, Digest.EMPTY))
        .reduce(Digest.EMPTY, Digest::addDigest);
  }

  static int getBucket(long key) {
    return KeyHash.getBucket(KeyHash.hashLong(key), Workload.BUCKET_COUNT);
  }

  /** Returns the commits whose markers were seen, by commit index. */
  Map<Integer, Long> getCommitIds() {
    return commitIdByIndex;
  }
}
