package io.foldlake.format;

import io.foldlake.common.KeyHash;
import java.util.Arrays;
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
    return KeyEncoder.encodeKeys(schema, keyRows);
  }

  /** Returns the 64-bit hash of each key. */
  public long[] computeHashes() {
    long[] hashes = new long[rowCount];
    if (encodings == null) {
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = KeyHash.hashLong(prefixes[row] ^ Long.MIN_VALUE);
      }
    } else {
      int[] offsets = encodings.offsets();
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = KeyHash.hashBytes(encodings.data(), offsets[row], offsets[row + 1]);
      }
    }
    return hashes;
  }

  public int compareKey(int row, KeyColumn other, int otherRow) {
    int order = Long.compareUnsigned(prefixes[row], other.prefixes[otherRow]);
    if (order != 0 || encodings == null || other.encodings == null) {
      return order;
    }
    return encodings.compareValue(row, other.encodings, otherRow);
  }

  public int compareKey(int row, byte[] otherKey) {
    if (encodings == null) {
      int order =
          Long.compareUnsigned(prefixes[row], Bytes.getPrefix(otherKey, 0, otherKey.length));
      return order != 0 ? order : Integer.compare(Long.BYTES, otherKey.length);
    }
    int[] offsets = encodings.offsets();
    return Arrays.compareUnsigned(
        encodings.data(), offsets[row], offsets[row + 1], otherKey, 0, otherKey.length);
  }

  public byte[] getKey(int row) {
    if (encodings != null) {
      return encodings.getBytes(row);
    }
    byte[] key = new byte[Long.BYTES];
    Bytes.putBigEndianLong(key, 0, prefixes[row]);
    return key;
  }

  /** Returns the row indexes ordered by bucket, then key, then row index. */
  public int[] sortRows(int[] buckets) {
    return new KeySorter(this, buckets).sortRows();
  }

  /** Returns the keys {@code rowIndexes[from, to)}. */
  public KeyColumn selectRows(int[] rowIndexes, int from, int to) {
    return new KeyColumn(
        to - from,
        Columns.selectValues(prefixes, rowIndexes, from, to),
        encodings == null
            ? null
            : (BytesColumn) Columns.selectRows(encodings, rowIndexes, from, to));
  }

  /** Returns the keys that have the given canonical encodings. */
  public static KeyColumn wrapEncodings(BytesColumn encodings) {
    long[] prefixes = new long[encodings.rowCount()];
    int[] offsets = encodings.offsets();
    for (int row = 0; row < prefixes.length; row++) {
      prefixes[row] = Bytes.getPrefix(encodings.data(), offsets[row], offsets[row + 1]);
    }
    return new KeyColumn(prefixes.length, prefixes, encodings);
  }
}
