package io.foldlake.gateway.changes;

import static java.util.stream.Collectors.toUnmodifiableSet;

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
 * @param firstBuckets for one partition of a reader, the first buckets of its files; else null.
 *     Disjoint sets divide the files of every snapshot, whoever owned their buckets at the time
 * @param isByKey whether a filter on the key has excluded buckets
 * @param acceptsMasks whether batches can include the skipped rows of an early file
 */
record FileSelection(
    BitSet buckets,
    @Nullable BitSet firstBuckets,
    Set<Integer> fieldIds,
    boolean isByKey,
    boolean acceptsMasks) {
  static FileSelection parseSelection(
      JsonRequest request, int bucketCount, List<ColumnDefinition> columns, boolean acceptsMasks) {
    List<Integer> firstBuckets = request.findBuckets("first_buckets", bucketCount);
    return new FileSelection(
        toBitSet(request.getBuckets(bucketCount)),
        firstBuckets == null ? null : toBitSet(firstBuckets),
        getFieldIds(columns),
        false,
        acceptsMasks);
  }

  static FileSelection selectAllFiles(List<ColumnDefinition> columns) {
    BitSet buckets = new BitSet();
    buckets.set(0, TableDefinition.MAX_BUCKET_COUNT);
    return new FileSelection(buckets, null, getFieldIds(columns), false, false);
  }

  /** Keeps the buckets that can have rows that match {@code filters}. */
  FileSelection restrictToKeys(TableDefinition definition, List<ColumnFilter> filters) {
    BitSet matching = KeyFilters.findBuckets(definition, filters);
    if (matching.cardinality() == definition.bucketCount()) {
      return this;
    }
    matching.and(buckets);
    return new FileSelection(matching, firstBuckets, fieldIds, true, acceptsMasks);
  }

  boolean isPartition() {
    return firstBuckets != null;
  }

  boolean includesFile(ChangelogFile file) {
    return (firstBuckets == null || firstBuckets.get(file.getFirstBucket()))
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
