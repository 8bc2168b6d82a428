package io.foldlake.table.metadata;

/**
 * A changelog file with {@code changeCount} rows, of buckets from {@code firstBucket} to {@code
 * lastBucket} inclusive.
 */
public record ChangelogFile(ObjectRef file, int firstBucket, int lastBucket, int changeCount) {}
