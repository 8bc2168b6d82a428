package io.foldlake.flink.source;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.foldlake.flink.rows.BinaryRows;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.RichSourceReaderContext;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.metrics.Counter;
import org.apache.flink.table.data.RowData;
import org.apache.flink.util.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/**
 * Emits what its {@link BucketFetcher} reads, and tracks the position of each bucket.
 *
 * <p>The changes of a snapshot are emitted in one call, so no checkpoint falls inside them. Changes
 * do not name their bucket, and a position inside a snapshot could not be divided on rescaling.
 */
final class BucketReader implements SourceReader<RowData, BucketSplit> {
  private static final int QUEUE_CAPACITY = 4;

  /** The rows of a scan between two opportunities for a checkpoint. */
  private static final int SCAN_STEP_ROW_COUNT = 256;

  /** How often a reader without changes lets its watermark generator detect idleness. */
  private static final long IDLE_CHECK_MILLIS = 200;

  private final FoldlakeSource source;
  private final SourceReaderContext context;
  private final Counter rowCounter;
  private final @Nullable SnapshotWatermarks watermarks;
  private final Map<Integer, BucketSplit> splits = new TreeMap<>();
  private final NavigableMap<Long, List<BucketSplit>> splitsByCheckpointId = new TreeMap<>();
  private final BlockingQueue<FetchedRows> queue = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private volatile CompletableFuture<Void> availability = new CompletableFuture<>();
  private @Nullable Thread fetcherThread;
  private FetchedRows.@Nullable ScanBatch scanBatch;
  private int scanRowIndex;

  BucketReader(FoldlakeSource source, SourceReaderContext context) {
    this.source = source;
    this.context = context;
    rowCounter = context.metricGroup().getIOMetricGroup().getNumRecordsInCounter();
    WatermarkStrategy<RowData> strategy = source.watermarkStrategy();
    watermarks = strategy == null ? null : new SnapshotWatermarks(strategy, context.metricGroup());
  }

  @Override
  public void start() {}

  @Override
  public void addSplits(List<BucketSplit> addedSplits) {
    addedSplits.forEach(split -> splits.put(split.bucket(), split));
  }

  /** The enumerator sends this once to each reader, when the reader has all its splits. */
  @Override
  public void notifyNoMoreSplits() {
    if (splits.isEmpty()) {
      queue.add(new FetchedRows.EndOfInput());
      availability.complete(null);
      return;
    }
    fetcherThread =
        new Thread(
            new BucketFetcher(source, List.copyOf(splits.values()), this::enqueueRows),
            "foldlake-source-" + context.getIndexOfSubtask());
    fetcherThread.start();
  }

  private void enqueueRows(FetchedRows rows) throws InterruptedException {
    queue.put(rows);
    availability.complete(null);
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    if (availability.isDone()) {
      availability = new CompletableFuture<>();
    }
    if (scanBatch != null || !queue.isEmpty()) {
      availability.complete(null);
    } else if (watermarks != null) {
      return availability.completeOnTimeout(null, IDLE_CHECK_MILLIS, TimeUnit.MILLISECONDS);
    }
    return availability;
  }

  @Override
  public InputStatus pollNext(ReaderOutput<RowData> output) throws Exception {
    if (source.hasIdleTimeout() && context.getIndexOfSubtask() > 0) {
      // The watermark of a finished subtask would end event time whenever subtask 0 is idle.
      output.markIdle();
      return InputStatus.NOTHING_AVAILABLE;
    }
    if (scanBatch != null) {
      emitScanStep(scanBatch, output);
      return InputStatus.MORE_AVAILABLE;
    }
    FetchedRows fetched = queue.poll();
    if (fetched == null) {
      emitWatermark(output);
      return InputStatus.NOTHING_AVAILABLE;
    }
    while (fetched instanceof FetchedRows.ChangeBatch changes) {
      output.markActive();
      emitRows(changes.rows(), 0, changes.rows().getRowCount(), output);
      fetched = queue.take();
    }
    if (fetched instanceof FetchedRows.SnapshotEnd end) {
      for (int bucket : end.buckets()) {
        splits.put(bucket, requireNonNull(splits.get(bucket)).completeSnapshot(end.snapshotId()));
      }
      emitWatermark(output);
    } else if (fetched instanceof FetchedRows.ScanBatch batch) {
      scanBatch = batch;
      scanRowIndex = batch.firstRowIndex();
    } else if (fetched instanceof FetchedRows.Failure failure) {
      ExceptionUtils.rethrowException(failure.error());
    } else if (splits.isEmpty() && !source.settings().isBatch()) {
      // Flink refuses to restore a changed chain of operators that has a finished subtask.
      output.emitWatermark(Watermark.MAX_WATERMARK);
    } else {
      return InputStatus.END_OF_INPUT;
    }
    return InputStatus.MORE_AVAILABLE;
  }

  /**
   * Flink takes the minimum over subtasks, so event time starts when all have finished the scan.
   */
  private void emitWatermark(ReaderOutput<RowData> output) {
    if (watermarks != null
        && fetcherThread != null
        && splits.values().stream().noneMatch(BucketSplit::isScanning)) {
      watermarks.emitWatermark(output);
    }
  }

  private void emitScanStep(FetchedRows.ScanBatch batch, ReaderOutput<RowData> output) {
    int rowCount = Math.min(SCAN_STEP_ROW_COUNT, batch.rows().getRowCount() - scanRowIndex);
    emitRows(batch.rows(), scanRowIndex, scanRowIndex + rowCount, output);
    splits.put(batch.bucket(), requireNonNull(splits.get(batch.bucket())).addScannedRows(rowCount));
    scanRowIndex += rowCount;
    if (scanRowIndex == batch.rows().getRowCount()) {
      scanBatch = null;
    }
  }

  private void emitRows(BinaryRows rows, int start, int end, ReaderOutput<RowData> output) {
    for (int index = start; index < end; index++) {
      RowData row = rows.getRow(index);
      if (watermarks != null) {
        watermarks.observeRow(row);
      }
      output.collect(row);
    }
    rowCounter.inc(end - start);
  }

  @Override
  public List<BucketSplit> snapshotState(long checkpointId) {
    List<BucketSplit> state = List.copyOf(splits.values());
    splitsByCheckpointId.put(checkpointId, state);
    return state;
  }

  @Override
  public void notifyCheckpointComplete(long checkpointId) throws IOException {
    List<BucketSplit> state = splitsByCheckpointId.get(checkpointId);
    splitsByCheckpointId.headMap(checkpointId, true).clear();
    if (state != null && !state.isEmpty() && !isStopIncomplete(state, checkpointId)) {
      boolean mayHaveInFlightRows =
          source.settings().consumer() != null
              && hasStopSnapshot(state)
              && PendingRows.isUnaligned(
                  getRuntimeContext(), source.table().tableId(), checkpointId);
      context.sendSourceEventToCoordinator(
          new BucketEnumerator.CheckpointedSplits(state, mayHaveInFlightRows));
    }
  }

  /** The consumer must not show the stop snapshot while rows wait in an asynchronous operator. */
  private boolean isStopIncomplete(List<BucketSplit> state, long checkpointId) throws IOException {
    return hasStopSnapshot(state)
        && PendingRows.hasPendingRows(getRuntimeContext(), source.table().tableId(), checkpointId);
  }

  private boolean hasStopSnapshot(List<BucketSplit> state) {
    Long stopSnapshotId = source.settings().stopSnapshotId();
    return stopSnapshotId != null
        && state.stream().anyMatch(split -> split.snapshotId() >= stopSnapshotId);
  }

  private RuntimeContext getRuntimeContext() {
    return ((RichSourceReaderContext) context).getRuntimeContext();
  }

  @Override
  public void notifyCheckpointAborted(long checkpointId) {
    splitsByCheckpointId.remove(checkpointId);
  }

  @Override
  public void close() {
    while (fetcherThread != null && fetcherThread.isAlive()) {
      fetcherThread.interrupt();
      Uninterruptibles.joinUninterruptibly(fetcherThread, Duration.ofMillis(100));
    }
  }
}
