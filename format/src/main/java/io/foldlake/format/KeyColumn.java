package io.foldlake.format;

import org.jspecify.annotations.Nullable;

/**
 * Primary keys in the canonical encoding, whose unsigned byte order is the key order.
 *
 * @param prefixes the first 8 bytes of each encoding, big-endian and zero-padded, to compare
 *     unsigned
 * @param encodings the whole encodings; null when the key is one {@link LongColumn}, whose prefix
 *     is the whole key
 */
public record KeyColumn(int rowCount, long[] prefixes, @Nullable BytesColumn encodings) {
  /** Encodes {@code keyRows}, which holds the key columns of {@code schema} in key order. */
  public static KeyColumn encodeKeys(TableSchema schema, RowBatch keyRows) {
    throw new UnsupportedOperationException();
  }

  /** Returns the 64-bit hash of each key. */
  public long[] computeHashes() {
    throw new UnsupportedOperationException();
  }

  /** Returns the bucket of a key hash. */
  public static int getBucket(long hash, int bucketCount) {
    return (int) (((hash >>> 32) * bucketCount) >>> 32);
  }

  public int compareKey(int row, KeyColumn other, int otherRow) {
    throw new UnsupportedOperationException();
  }

  public int compareKey(int row, byte[] otherKey) {
    throw new UnsupportedOperationException();
  }

  public byte[] getKey(int row) {
    throw new UnsupportedOperationException();
  }

  /** Returns the row indexes ordered by bucket, then key, then row index. */
  public int[] sortRows(int[] buckets) {
    throw new UnsupportedOperationException();
  }
}
