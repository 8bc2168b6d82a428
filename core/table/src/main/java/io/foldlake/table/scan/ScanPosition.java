package io.foldlake.table.scan;

/**
 * A position in a list of buckets of one snapshot. It means the same on every node.
 *
 * @param storedRow see {@code BucketScan.getStoredRow}
 */
public record ScanPosition(int bucketIndex, long storedRow) {
  public static final ScanPosition START = new ScanPosition(0, 0);
}
