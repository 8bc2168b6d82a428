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
import java.util.concurrent.Semaphore;

/**
 * One execution of a {@link RowSource} in the node, whose splits cursors claim one at a time. A
 * query can have any number of unfinished scans, so only one that holds a permit keeps rows in the
 * node between two requests.
 */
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

  private final Semaphore readAheadPermits;
  private boolean hasPermit;

  TableScan(
      Scheduler scheduler,
      Query query,
      List<ColumnType> types,
      List<RowSource.Split> splits,
      Semaphore readAheadPermits) {
    this.readAheadPermits = readAheadPermits;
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
    boolean canKeepRows = tryAcquirePermit();
    boolean hasMore =
        workClass.isElastic()
            ? Futures.join(
                scheduler.submit(workClass, () -> cursor.encodeRows(output, canKeepRows)))
            : cursor.encodeRows(output, canKeepRows);
    if (!hasMore) {
      closeCursor(cursorIndex);
    } else if (!canKeepRows && output.getSizeBytes() > 0) {
      // After an empty answer, the next request follows at once.
      allSplits.forEach(RowSource.Split::stopReadAhead);
    }
    return hasMore;
  }

  private synchronized boolean tryAcquirePermit() {
    hasPermit = hasPermit || readAheadPermits.tryAcquire();
    return hasPermit;
  }

  /** DuckDB closes the cursors of a scan that {@code LIMIT} ends, but keeps the scan open. */
  synchronized void closeCursor(int cursorIndex) {
    if (cursors.remove(cursorIndex) != null && cursors.isEmpty()) {
      allSplits.forEach(RowSource.Split::stopReadAhead);
      if (hasPermit) {
        hasPermit = false;
        readAheadPermits.release();
      }
    }
  }

  void closeSplits() {
    allSplits.forEach(RowSource.Split::closeSplit);
    cursors.keySet().forEach(this::closeCursor);
  }

  /** The position of one of DuckDB's tasks. */
  private final class Cursor {
    private Iterator<RowBatch> batches = Collections.emptyIterator();
    private RowBatch batch = RowBatch.EMPTY;
    private int nextRow;

    private boolean isMessageComplete(NativeBuffer output, boolean canKeepRows) {
      return canKeepRows
          ? output.getSizeBytes() >= MESSAGE_BYTES
          : output.getSizeBytes() > 0 && batch.rowCount() == 0;
    }

    synchronized boolean encodeRows(NativeBuffer output, boolean canKeepRows) {
      for (int batchCount = 0; !isMessageComplete(output, canKeepRows); ) {
        if (workClass.isElastic()) {
          scheduler.getCommitGate().awaitTurn();
        }
        query.checkNotFailed();
        if (nextRow < batch.rowCount()) {
          nextRow += ChunkEncoder.encodeChunk(types, batch, nextRow, output);
          if (nextRow == batch.rowCount()) {
            batch = RowBatch.EMPTY;
          }
        } else if (batchCount == MAX_MESSAGE_BATCH_COUNT) {
          break;
        } else if (batches.hasNext()) {
          batch = batches.next();
          batchCount++;
          nextRow = 0;
          query.recordInputRows(batch.rowCount());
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
