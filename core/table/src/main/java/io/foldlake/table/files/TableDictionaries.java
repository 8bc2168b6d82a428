package io.foldlake.table.files;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.RowEncoder;
import io.foldlake.format.TableSchema;
import java.util.List;

/**
 * The dictionaries of one table's string columns, in the node's budget. Only commits create them.
 * Thread-safe. See journal/dictionary-codes.md.
 */
public final class TableDictionaries {
  private static final int COLUMN_OVERHEAD_BYTES = 16;

  /** A value of the node's cache. */
  public record Entry(TableSchema schema, RowEncoder encoder) {}

  private final BoundedCache<TableDictionaries, Entry> cache;
  private final SizeLimits limits;

  TableDictionaries(BoundedCache<TableDictionaries, Entry> cache, SizeLimits limits) {
    this.cache = cache;
    this.limits = limits;
  }

  /** Returns {@link RowEncoder#NONE} if the table has no dictionaries for {@code schema}. */
  public RowEncoder getEncoder(TableSchema schema) {
    Entry entry = cache.getValue(this);
    return entry != null && entry.schema().equals(schema) ? entry.encoder() : RowEncoder.NONE;
  }

  /** Returns the incoming {@code batches} of a chunk, with codes where possible. */
  public List<ChangeBatch> encodeBatches(TableSchema schema, List<ChangeBatch> batches) {
    long rowCount = batches.stream().mapToLong(batch -> batch.rows().rowCount()).sum();
    long maxBytes = cache.getCapacityBytes() / 2;
    RowEncoder existing = getEncoder(schema);
    boolean isNew = existing.equals(RowEncoder.NONE);
    if (isNew) {
      releaseMemory();
      // Tables that evicted each other's dictionaries would rebuild them in each chunk.
      if (rowCount < limits.getMinEncodedRowCount() || cache.getSizeBytes() >= maxBytes) {
        return batches;
      }
    }
    RowEncoder encoder = isNew ? new RowEncoder(schema) : existing;
    encoder.createDictionaries(rowCount);
    List<ChangeBatch> encoded =
        batches.stream()
            .map(batch -> new ChangeBatch(encoder.encodeRows(batch.rows()), batch.deletes()))
            .toList();
    cache.putValue(
        this,
        this,
        new Entry(schema, encoder),
        encoder.dropDictionaries(maxBytes)
            + (long) COLUMN_OVERHEAD_BYTES * schema.columns().size());
    return encoded;
  }

  void releaseMemory() {
    cache.removeValue(this);
  }
}
