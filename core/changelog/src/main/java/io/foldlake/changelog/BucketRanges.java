package io.foldlake.changelog;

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
