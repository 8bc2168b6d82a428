package io.foldlake.sql;

import io.foldlake.format.ColumnType;
import io.foldlake.format.RowBatch;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One execution of a {@link RowSource}, whose splits DuckDB's threads claim one at a time. */
final class TableScan {
  private final Query query;
  private final List<ColumnType> types;
  private final Queue<RowSource.Split> splits;

  TableScan(Query query, List<ColumnType> types, List<RowSource.Split> splits) {
    this.query = query;
    this.types = types;
    this.splits = new ConcurrentLinkedQueue<>(splits);
  }

  Cursor createCursor() {
    return new Cursor();
  }

  /** The position of one thread. */
  final class Cursor {
    private Iterator<RowBatch> batches = Collections.emptyIterator();
    private RowBatch batch = new RowBatch(0, List.of());
    private int nextRow;

    Query getQuery() {
      return query;
    }

    /** Fills a data chunk, or leaves it empty at the end of the scan. */
    void writeChunk(long chunk) {
      while (nextRow == batch.rowCount()) {
        query.checkNotFailed();
        if (batches.hasNext()) {
          batch = batches.next();
          nextRow = 0;
          query.getCatalog().getCounters().inputRows.add(batch.rowCount());
        } else {
          RowSource.Split split = splits.poll();
          if (split == null) {
            return;
          }
          batches = split.openSplit();
        }
      }
      int rowCount =
          (int)
              Math.min(
                  batch.rowCount() - nextRow, DuckDb.getLong("data_chunk_get_capacity", chunk));
      for (int index = 0; index < types.size(); index++) {
        VectorWriter.writeRows(
            types.get(index),
            batch.columns().get(index),
            nextRow,
            rowCount,
            DuckDb.getLong("data_chunk_get_vector", chunk, index));
      }
      nextRow += rowCount;
    }
  }
}
