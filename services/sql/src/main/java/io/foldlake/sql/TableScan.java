package io.foldlake.sql;

import io.foldlake.format.ColumnType;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One execution of a {@link RowSource} in the node, whose splits cursors claim one at a time. */
final class TableScan {
  /** Amortizes the round trip, and leaves room for one more chunk in a {@link SharedRegion}. */
  private static final int MESSAGE_BYTES = SharedRegion.SIZE_BYTES / 2;

  /** Bounds the time for which a selective filter delays the rows that it has found. */
  private static final int MAX_MESSAGE_BATCH_COUNT = 16;

  private final Scheduler scheduler;
  private final WorkClass workClass;
  private final Query query;
  private final List<ColumnType> types;
  private final List<RowSource.Split> allSplits;
  private final Queue<RowSource.Split> splits;
  private final Map<Integer, Cursor> cursors = new ConcurrentHashMap<>();

  TableScan(
      Scheduler scheduler, Query query, List<ColumnType> types, List<RowSource.Split> splits) {
    this.scheduler = scheduler;
    this.workClass = splits.isEmpty() ? WorkClass.BULK : splits.getFirst().getWorkClass();
    this.query = query;
    this.types = types;
    this.allSplits = splits;
    this.splits = new ConcurrentLinkedQueue<>(splits);
  }

  /** Appends the next chunks of a cursor to {@code output}, and returns whether more can follow. */
  boolean encodeRows(int cursorIndex, NativeBuffer output) {
    Cursor cursor = cursors.computeIfAbsent(cursorIndex, _ -> new Cursor());
    return workClass.isElastic()
        ? Futures.join(scheduler.submit(workClass, () -> cursor.encodeRows(output)))
        : cursor.encodeRows(output);
  }

  void closeSplits() {
    allSplits.forEach(RowSource.Split::closeSplit);
  }

  /** The position of one of DuckDB's tasks. */
  private final class Cursor {
    private Iterator<RowBatch> batches = Collections.emptyIterator();
    private RowBatch batch = new RowBatch(0, List.of());
    private int nextRow;

    synchronized boolean encodeRows(NativeBuffer output) {
      for (int batchCount = 0; output.getSizeBytes() < MESSAGE_BYTES; ) {
        if (workClass.isElastic()) {
          scheduler.getCommitGate().awaitTurn();
        }
        query.checkNotFailed();
        if (nextRow < batch.rowCount()) {
          nextRow += ChunkEncoder.encodeChunk(types, batch, nextRow, output);
        } else if (batchCount == MAX_MESSAGE_BATCH_COUNT) {
          break;
        } else if (batches.hasNext()) {
          batch = batches.next();
          batchCount++;
          nextRow = 0;
          query.getCatalog().getCounters().inputRows.add(batch.rowCount());
          if (batch.rowCount() == 0 && output.getSizeBytes() > 0) {
            break;
          }
        } else {
          RowSource.Split split = splits.poll();
          if (split == null) {
            return false;
          }
          batches = split.openSplit();
        }
      }
      return true;
    }
  }
}
