package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.MergeRuleBatches;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * What verification needs of a table's rows, or of a part of them.
 *
 * @param sampledVersions the version of each sampled key that is present
 */
public record RowSummary(
    Map<Projection, Digest> digests, Map<Long, Long> sampledVersions, long maxKey) {
  /** Combines the summaries of disjoint parts. */
  public static RowSummary mergeSummaries(List<RowSummary> parts) {
    Map<Projection, Digest> digests = Map.of();
    Map<Long, Long> sampledVersions = new HashMap<>();
    long maxKey = -1;
    for (RowSummary part : parts) {
      digests = Digest.addDigests(digests, part.digests);
      sampledVersions.putAll(part.sampledVersions);
      maxKey = Math.max(maxKey, part.maxKey);
    }
    return new RowSummary(digests, sampledVersions, maxKey);
  }

  public Digest getDigest(Projection projection) {
    return digests.getOrDefault(projection, Digest.EMPTY);
  }

  /** Accumulates batches of full rows. Not thread-safe. */
  public static final class Builder {
    private final KeySample sample;
    private final Map<Projection, RowHasher> hashers = new HashMap<>();
    private final Map<Projection, Digest> digests = new HashMap<>();
    private final Map<Long, Long> sampledVersions = new HashMap<>();
    private long maxKey = -1;

    public Builder(KeySample sample, Set<Projection> projections) {
      this.sample = sample;
      projections.forEach(projection -> hashers.put(projection, new RowHasher(projection)));
    }

    public void addBatch(VectorSchemaRoot batch) {
      hashers.forEach((projection, hasher) ->
          digests.merge(projection, hasher.computeDigest(batch), Digest::addDigest));
      BigIntVector keys = (BigIntVector) batch.getVector(ShipmentSchema.KEY);

      for (int row = 0; row < batch.getRowCount(); row++) {
        long key = keys.get(row);
        maxKey = Math.max(maxKey, key);
        if (sample.containsKey(key)) {
          sampledVersions.put(key, MergeRuleBatches.readState(sample.mergeRule(), batch, row));
        }
      }
    }

    public RowSummary buildSummary() {
      return new RowSummary(digests, sampledVersions, maxKey);
    }
  }
}
