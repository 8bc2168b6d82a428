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
  private KeyBatches() {}

  /**
   * Returns deletes of the first columns of {@code keys}, with {@code versions} in the column
   * {@code versionIndex}.
   */
  static ChangeBatch createDeletes(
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
