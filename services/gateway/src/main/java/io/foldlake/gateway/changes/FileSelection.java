package io.foldlake.gateway.changes;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.foldlake.common.BucketNumbers;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.gateway.filter.KeyFilters;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The changelog files that one stream reads, and their buckets and columns that it needs.
 *
 * @param bucketCount the count among which {@code buckets} are numbered, as {@code
 *     firstBucketCount} is for {@code firstBuckets}
 * @param firstBuckets for one partition of a reader, the first buckets of its files; else null.
 *     Disjoint sets divide the files of every snapshot, whoever owned their buckets at the time
 * @param isByKey whether a filter on the key has excluded buckets
 * @param acceptsMasks whether batches can include the skipped rows of an early file
 */
record FileSelection(
    BitSet buckets,
    int bucketCount,
    @Nullable BitSet firstBuckets,
    int firstBucketCount,
    Set<Integer> fieldIds,
    boolean isByKey,
    boolean acceptsMasks) {
  static FileSelection parseSelection(
      JsonRequest request,
      TableDefinition latest,
      long afterSnapshotId,
      List<ColumnDefinition> columns,
      boolean acceptsMasks) {
    // A file cannot be divided into more buckets than its snapshot has.
    int bucketCount = request.getBucketCount("bucket_count", latest, afterSnapshotId);
    int firstBucketCount = request.getBucketCount("first_bucket_count", latest, Long.MAX_VALUE);
    List<Integer> firstBuckets = request.findBuckets("first_buckets", firstBucketCount);
    return new FileSelection(
        toBitSet(request.getBuckets(bucketCount)),
        bucketCount,
        firstBuckets == null ? null : toBitSet(firstBuckets),
        firstBucketCount,
        getFieldIds(columns),
        false,
        acceptsMasks);
  }

  static FileSelection selectAllFiles(int bucketCount, List<ColumnDefinition> columns) {
    BitSet buckets = new BitSet();
    buckets.set(0, bucketCount);
    return new FileSelection(
        buckets, bucketCount, null, bucketCount, getFieldIds(columns), false, false);
  }

  /** Keeps the buckets that can have rows that match {@code filters}. */
  FileSelection restrictToKeys(TableDefinition definition, List<ColumnFilter> filters) {
    BitSet matching = KeyFilters.findBuckets(definition, filters);
    if (matching.cardinality() == definition.bucketCount()) {
      return this;
    }
    matching.and(convertBuckets(definition.bucketCount()).buckets);
    return new FileSelection(
        matching,
        definition.bucketCount(),
        firstBuckets,
        firstBucketCount,
        fieldIds,
        true,
        acceptsMasks);
  }

  /** Returns the selection for the files of a snapshot that has {@code newCount} buckets. */
  FileSelection convertBuckets(int newCount) {
    return newCount == bucketCount
        ? this
        : new FileSelection(
            BucketNumbers.convertBuckets(buckets, bucketCount, newCount),
            newCount,
            firstBuckets,
            firstBucketCount,
            fieldIds,
            isByKey,
            acceptsMasks);
  }

  /** Returns the first bucket of a file of {@link #bucketCount}, as the reader numbers it. */
  int getFirstBucket(ChangelogFile file) {
    return BucketNumbers.convertBucket(file.getFirstBucket(), bucketCount, firstBucketCount);
  }

  boolean isPartition() {
    return firstBuckets != null;
  }

  boolean includesFile(ChangelogFile file) {
    return (firstBuckets == null || firstBuckets.get(getFirstBucket(file)))
        && buckets.intersects(file.buckets());
  }

  boolean includesBuckets(BitSet others) {
    BitSet excluded = (BitSet) others.clone();
    excluded.andNot(buckets);
    return excluded.isEmpty();
  }

  BitSet selectBuckets(ChangelogFile file) {
    BitSet selected = buckets.get(0, file.getLastBucket() + 1);
    selected.and(file.buckets());
    return selected;
  }

  List<ColumnDefinition> selectColumns(List<ColumnDefinition> columns) {
    return columns.stream().filter(column -> fieldIds.contains(column.fieldId())).toList();
  }

  private static Set<Integer> getFieldIds(List<ColumnDefinition> columns) {
    return columns.stream().map(ColumnDefinition::fieldId).collect(toUnmodifiableSet());
  }

  private static BitSet toBitSet(List<Integer> buckets) {
    BitSet bits = new BitSet();
    buckets.forEach(bits::set);
    return bits;
  }
}
