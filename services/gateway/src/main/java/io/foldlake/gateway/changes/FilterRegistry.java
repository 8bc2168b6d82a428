package io.foldlake.gateway.changes;

import io.foldlake.changelog.ChangeFilter;
import io.foldlake.format.ColumnDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the open streams of each selection of rows and columns. Only a filter with several streams
 * has its results in {@link ChangelogCache}, where those of thousands of distinct filters would
 * evict the files. Thread-safe.
 */
final class FilterRegistry {
  /**
   * Streams with equal keys select equal changes.
   *
   * @param filterText the request's conjuncts, whose names resolve to the end of {@code
   *     usedColumns}
   */
  record Key(
      String filterText,
      List<ColumnDefinition> usedColumns,
      boolean skipsUnchangedUpdates,
      BitSet buckets) {
    Key(String filterText, ChangeFilter filter, FileSelection files) {
      this(filterText, filter.listUsedColumns(), filter.skipsUnchangedUpdates(), files.buckets());
    }
  }

  private final Map<Key, Integer> streamCounts = new ConcurrentHashMap<>();

  void addStreams(Key key, int addedCount) {
    streamCounts.merge(
        key, addedCount, (count, added) -> count + added == 0 ? null : count + added);
  }

  boolean isShared(Key key) {
    return streamCounts.getOrDefault(key, 0) > 1;
  }
}
