package io.foldlake.server.api;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.Columns;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the rows of the commits that a server makes itself. */
final class KeyBatches {
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private KeyBatches() {}

  /** Returns the memory of one delete, which has a null in every column that is no key. */
  static long estimateDeleteBytes(TableSchema schema) {
    return Long.BYTES
        * schema.columns().stream().mapToLong(column -> column.type().countRowSlots()).sum();
  }

  /**
   * Appends deletes of the first columns of {@code keys}, with {@code versions} in the column
   * {@code versionIndex}, in batches of bounded size.
   */
  static void appendDeletes(
      CommitBuilder commit,
      TableSchema schema,
      RowBatch keys,
      int versionIndex,
      @Nullable Column versions) {
    int batchRowCount =
        Math.clamp(MAX_BATCH_BYTES / estimateDeleteBytes(schema), 1, Math.max(1, keys.rowCount()));
    for (int from = 0; from < keys.rowCount(); from += batchRowCount) {
      int to = Math.min(keys.rowCount(), from + batchRowCount);
      commit.appendChanges(
          createDeletes(
              schema,
              keys.sliceRows(from, to),
              versionIndex,
              versions == null ? null : Columns.sliceRows(versions, from, to)));
    }
  }

  private static ChangeBatch createDeletes(
      TableSchema schema, RowBatch keys, int versionIndex, @Nullable Column versions) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < schema.columns().size(); index++) {
      int keyIndex = schema.keyIndexes().indexOf(index);
      columns.add(
          keyIndex >= 0
              ? keys.columns().get(keyIndex)
              : Columns.createNulls(schema.columns().get(index).type(), keys.rowCount()));
    }
    if (versions != null) {
      columns.set(versionIndex, versions);
    }
    BitSet deletes = new BitSet();
    deletes.set(0, keys.rowCount());
    return new ChangeBatch(new RowBatch(keys.rowCount(), columns), deletes);
  }
}
