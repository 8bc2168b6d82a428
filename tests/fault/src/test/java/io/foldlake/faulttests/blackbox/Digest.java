package io.foldlake.faulttests.blackbox;

/** The count and the hash sum of a multiset of rows. Digests of disjoint parts add up. */
record Digest(long rowCount, long hashSum) {
  static final Digest EMPTY = new Digest(0, 0);

  /** Returns this digest with one more row, which consists of the given values. */
  Digest addRow(long... values) {
    long hash = 0;
    for (long value : values) {
      hash = Traffic.mixBits(hash + value);
    }
    return new Digest(rowCount + 1, hashSum + hash);
  }

  Digest addDigest(Digest other) {
    return new Digest(rowCount + other.rowCount, hashSum + other.hashSum);
  }
}
