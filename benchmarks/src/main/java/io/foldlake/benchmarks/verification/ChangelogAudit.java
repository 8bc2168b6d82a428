package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.MergeRuleBatches;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * The checks that each subtask of one reader makes in addition to its digest: a keyed fold of the
 * sampled keys, which sees order and attribution to commits, and the digest that a scan must have
 * at each snapshot. Not thread-safe.
 */
public final class ChangelogAudit {
  /**
   * What one or more subtasks saw.
   *
   * @param events the state of a sampled key after each of its changes, in the order of arrival
   * @param scanChanges for each finished snapshot, the digest of all changes up to it in the scan
   *     projection
   */
  public record Findings(List<KeyEvent> events, Map<Long, Digest> scanChanges) {
    /** Combines subtasks with disjoint buckets, up to the last snapshot that all have finished. */
    public static Findings mergeFindings(List<Findings> parts) {
      Map<Long, Digest> sums = new HashMap<>();
      parts.forEach(part ->
          part.scanChanges.forEach(
              (snapshotId, digest) -> sums.merge(snapshotId, digest, Digest::addDigest)));
      parts.forEach(part -> sums.keySet().retainAll(part.scanChanges.keySet()));
      return new Findings(parts.stream().flatMap(part -> part.events.stream()).toList(), sums);
    }

    public long getFinishedSnapshotId() {
      return Collections.max(scanChanges.keySet());
    }
  }

  private final KeySample sample;
  private final Violations violations;
  private final RowHasher scanHasher;
  private final Map<Long, Long> baseVersions;
  private final Map<Long, Long> versions = new HashMap<>();
  private final List<KeyEvent> events = new ArrayList<>();
  private final Map<Long, Digest> scanDigests = new HashMap<>();
  private Digest scanDigest = Digest.EMPTY;

  /** Starts after {@code baseSnapshotId}, whose rows {@code base} summarizes. */
  public ChangelogAudit(
      KeySample sample,
      RowSummary base,
      long baseSnapshotId,
      Projection scanProjection,
      Violations violations) {
    this.sample = sample;
    this.violations = violations;
    scanHasher = new RowHasher(scanProjection);
    baseVersions = base.sampledVersions();
    scanDigests.put(baseSnapshotId, scanDigest);
  }

  /** Applies the next batch of the changelog. */
  public void applyChanges(VectorSchemaRoot batch) {
    scanDigest = scanDigest.addDigest(scanHasher.computeDigest(batch));
    BigIntVector keys = (BigIntVector) batch.getVector(ShipmentSchema.KEY);
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (sample.containsKey(keys.get(row))) {
        applyChange(batch, row, keys.get(row));
      }
    }
  }

  public void finishSnapshot(long snapshotId) {
    scanDigests.put(snapshotId, scanDigest);
  }

  public Findings getFindings() {
    return new Findings(events, scanDigests);
  }

  private void applyChange(VectorSchemaRoot batch, int row, long key) {
    boolean retraction = ((VarCharVector) batch.getVector("_kind")).get(row)[0] == '-';
    long version = MergeRuleBatches.readState(sample.mergeRule(), batch, row);
    long snapshotId = ((BaseIntVector) batch.getVector("_snapshot_id")).getValueAsLong(row);
    int commitIndex = (int) ((BaseIntVector) batch.getVector("_commit_index")).getValueAsLong(row);
    long foldedVersion =
        versions.getOrDefault(key, baseVersions.getOrDefault(key, KeyEvent.ABSENT));
    long beforeVersion = retraction ? version : KeyEvent.ABSENT;
    if (beforeVersion != foldedVersion) {
      violations.addViolation(
          "A before-image differs from the fold: key=%d snapshot_id=%d commit_index=%d expected=%d actual=%d"
              .formatted(key, snapshotId, commitIndex, foldedVersion, beforeVersion));
    }
    long afterVersion = retraction ? KeyEvent.ABSENT : version;
    versions.put(key, afterVersion);
    events.add(new KeyEvent(key, snapshotId, commitIndex, afterVersion));
  }
}
