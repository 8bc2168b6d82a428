package io.foldlake.benchmarks.verification;

import java.util.HashMap;
import java.util.Map;

/**
 * An order-independent summary of a multiset of rows. Digests of disjoint sets add up, and a
 * retraction subtracts, so the digest of a snapshot plus that of a changelog is the digest of their
 * fold.
 *
 * @param hashSum the sum of the rows' 64-bit hashes, modulo 2^64
 * @param chargeCents the sum of the {@code charge} column, or 0 in a projection without it
 */
public record Digest(long rowCount, long hashSum, long chargeCents) {
  public static final Digest EMPTY = new Digest(0, 0, 0);

  public Digest addDigest(Digest other) {
    return new Digest(
        rowCount + other.rowCount, hashSum + other.hashSum, chargeCents + other.chargeCents);
  }

  /** Adds digests projection by projection. */
  public static Map<Projection, Digest> addDigests(
      Map<Projection, Digest> left, Map<Projection, Digest> right) {
    Map<Projection, Digest> sum = new HashMap<>();
    sum.putAll(left);
    right.forEach((projection, digest) -> sum.merge(projection, digest, Digest::addDigest));
    return sum;
  }
}
