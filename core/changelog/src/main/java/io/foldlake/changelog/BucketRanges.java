package io.foldlake.changelog;

import java.util.Arrays;
import java.util.BitSet;

/** The ascending buckets of one changelog batch, and the number of consecutive rows of each. */
public record BucketRanges(int[] buckets, int[] rowCounts) {
  static BucketRanges parseRanges(String text) {
    String[] entries = text.split(",");
    BucketRanges ranges = new BucketRanges(new int[entries.length], new int[entries.length]);
    for (int index = 0; index < entries.length; index++) {
      String entry = entries[index];
      int separator = entry.indexOf(':');
      ranges.buckets[index] = Integer.parseInt(entry, 0, separator, 10);
      ranges.rowCounts[index] = Integer.parseInt(entry, separator + 1, entry.length(), 10);
    }
    return ranges;
  }

  /** Returns the number of rows in {@code selectedBuckets}. */
  public int countRows(BitSet selectedBuckets) {
    int rowCount = 0;
    for (int index = 0; index < buckets.length; index++) {
      rowCount += selectedBuckets.get(buckets[index]) ? rowCounts[index] : 0;
    }
    return rowCount;
  }

  /** Returns those of {@code selectedBuckets} that have rows. */
  public BitSet intersectBuckets(BitSet selectedBuckets) {
    BitSet intersection = new BitSet();
    for (int bucket : buckets) {
      intersection.set(bucket, selectedBuckets.get(bucket));
    }
    return intersection;
  }

  /** Sets in {@code rows} the indexes of the rows outside {@code selectedBuckets}. */
  void addUnselectedRows(BitSet selectedBuckets, BitSet rows) {
    for (int index = 0, start = 0; index < buckets.length; start += rowCounts[index++]) {
      if (!selectedBuckets.get(buckets[index])) {
        rows.set(start, start + rowCounts[index]);
      }
    }
  }

  /** Returns the ranges of the batch without {@code omittedRows}. */
  BucketRanges omitRows(BitSet omittedRows) {
    int[] keptBuckets = new int[buckets.length];
    int[] keptRowCounts = new int[buckets.length];
    int keptCount = 0;
    for (int index = 0, start = 0; index < buckets.length; start += rowCounts[index++]) {
      keptBuckets[keptCount] = buckets[index];
      keptRowCounts[keptCount] =
          rowCounts[index] - omittedRows.get(start, start + rowCounts[index]).cardinality();
      keptCount += keptRowCounts[keptCount] > 0 ? 1 : 0;
    }
    return new BucketRanges(
        Arrays.copyOf(keptBuckets, keptCount), Arrays.copyOf(keptRowCounts, keptCount));
  }

  /** Returns the indexes of the rows in {@code selectedBuckets}. */
  public int[] selectRows(BitSet selectedBuckets) {
    int[] rowIndexes = new int[countRows(selectedBuckets)];
    int selectedCount = 0;
    int start = 0;
    for (int index = 0; index < buckets.length; start += rowCounts[index++]) {
      if (selectedBuckets.get(buckets[index])) {
        for (int row = start; row < start + rowCounts[index]; row++) {
          rowIndexes[selectedCount++] = row;
        }
      }
    }
    return rowIndexes;
  }
}
