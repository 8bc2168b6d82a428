package io.foldlake.gateway.changes;

import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.runtime.LoadingCache;
import org.jspecify.annotations.Nullable;

/**
 * Lets the streams that cannot send stored buffers, because they filter rows or buckets, decode
 * each column of a batch once among them. See journal/stream-filters.md. Thread-safe.
 */
final class DecodedColumnCache {
  private static final int MAX_BYTES = 32 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  /** Batches are compared by identity; readers share them through {@link ChangelogCache}. */
  private record Key(ChangelogBatch batch, ColumnDefinition column) {}

  private final long maxBytes;
  private int readerCount;

  /** Null while there is no second reader, so that nothing is kept on the heap in vain. */
  private volatile @Nullable LoadingCache<Key, Column> columns;

  DecodedColumnCache(long maxBytes) {
    this.maxBytes = Math.min(maxBytes, MAX_BYTES);
  }

  synchronized void addReaders(int count) {
    readerCount += count;
    if (readerCount < 2) {
      columns = null;
    } else if (columns == null) {
      columns =
          new LoadingCache<>(maxBytes, column -> column.getSizeBytes() + ENTRY_OVERHEAD_BYTES);
    }
  }

  /** Blocks while another reader decodes the column. */
  Column decodeColumn(ChangelogBatch batch, ColumnDefinition column) {
    LoadingCache<Key, Column> shared = columns;
    return shared == null || batch.estimateDecodedBytes(column) > maxBytes
        ? batch.decodeColumn(column)
        : shared.getValue(new Key(batch, column), () -> batch.decodeColumn(column));
  }
}
