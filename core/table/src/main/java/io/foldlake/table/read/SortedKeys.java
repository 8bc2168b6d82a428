package io.foldlake.table.read;

import io.foldlake.common.KeyHash;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.table.metadata.TableDefinition;
import java.util.Arrays;

/**
 * The distinct keys of a batch in (bucket, key) order, and the rows that have each key.
 *
 * @param buckets the bucket of each key
 * @param rowOrder the batch's rows by key, and in their original order within a key
 * @param groupStarts the rows of key {@code k} are {@code rowOrder[groupStarts[k], groupStarts[k +
 *     1])}
 * @param bucketStarts the index of the first key of each bucket that occurs, then the key count
 */
public record SortedKeys(
    KeyColumn keys,
    long[] hashes,
    int[] buckets,
    int[] rowOrder,
    int[] groupStarts,
    int[] bucketStarts) {
  /** Sorts {@code keyRows}, which holds the key columns in key order. */
  public static SortedKeys sortKeys(TableDefinition definition, RowBatch keyRows) {
    KeyColumn rowKeys = KeyColumn.encodeKeys(definition.schema(), keyRows);
    int rowCount = keyRows.rowCount();
    long[] rowHashes = rowKeys.computeHashes();
    int[] rowBuckets = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rowBuckets[row] = KeyHash.getBucket(rowHashes[row], definition.bucketCount());
    }
    int[] rowOrder = rowKeys.sortRows(rowBuckets);
    int[] groupStarts = new int[rowCount + 1];
    int[] firstRows = new int[rowCount];
    long[] hashes = new long[rowCount];
    int[] buckets = new int[rowCount];
    int[] bucketStarts = new int[Math.min(rowCount, definition.bucketCount()) + 1];
    int keyCount = 0;
    int bucketCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rowOrder[index];
      if (keyCount > 0
          && rowHashes[row] == hashes[keyCount - 1]
          && rowKeys.compareKey(row, rowKeys, firstRows[keyCount - 1]) == 0) {
        continue;
      }
      if (keyCount == 0 || rowBuckets[row] != buckets[keyCount - 1]) {
        bucketStarts[bucketCount++] = keyCount;
      }
      groupStarts[keyCount] = index;
      firstRows[keyCount] = row;
      hashes[keyCount] = rowHashes[row];
      buckets[keyCount++] = rowBuckets[row];
    }
    groupStarts[keyCount] = rowCount;
    bucketStarts[bucketCount] = keyCount;
    return new SortedKeys(
        rowKeys.selectRows(firstRows, 0, keyCount),
        hashes,
        buckets,
        rowOrder,
        groupStarts,
        Arrays.copyOf(bucketStarts, bucketCount + 1));
  }

  public int getKeyCount() {
    return keys.rowCount();
  }

  /** Returns the number of buckets that occur. */
  public int getBucketCount() {
    return bucketStarts.length - 1;
  }

  /** Returns the bucket that is number {@code bucketIndex} among those that occur. */
  public int getBucket(int bucketIndex) {
    return buckets[bucketStarts[bucketIndex]];
  }
}
