package io.foldlake.client;

import io.foldlake.common.ChangelogPosition;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the rows of one snapshot as inserts, and then every later change, each once. The rows of
 * a bucket and the changes of a snapshot have a fixed order, so a row count is a position in them.
 * Not thread-safe.
 */
public final class TableFollower implements AutoCloseable {
  private static final int MAX_START_ATTEMPT_COUNT = 5;

  /** The buckets that their owners read and send while an earlier one is delivered. */
  private static final int OPEN_BUCKET_COUNT = 3;

  private record BucketScan(int bucket, TableScanner scanner) {}

  private final Table table;
  private final FollowRequest request;
  private final Deque<Integer> unopenedBuckets = new ArrayDeque<>();
  private final Deque<BucketScan> scans = new ArrayDeque<>();
  private final InsertColumns insertColumns;
  private FollowPosition position;

  /** The rows of the current bucket or snapshot that were received, delivered or not. */
  private long receivedCount;

  /** A received batch stays here for the next call if memory is exhausted before its delivery. */
  private @Nullable VectorSchemaRoot pendingRows;

  private @Nullable ChangelogBatch pendingChanges;
  private @Nullable ChangelogReader reader;
  private @Nullable VectorSchemaRoot noRows;
  private boolean isClosed;

  TableFollower(Table table, FollowRequest request) {
    this.table = table;
    this.request = request;
    List<Integer> buckets =
        request.buckets() != null
            ? request.buckets()
            : IntStream.range(0, table.getBucketCount()).boxed().toList();
    if (buckets.stream().anyMatch(bucket -> bucket < 0 || bucket >= table.getBucketCount())) {
      throw FoldlakeException.invalidArgument(
          "buckets=%s are not from 0 to %d", buckets, table.getBucketCount() - 1);
    }
    if (request.position() == null) {
      position = keepLatestSnapshot();
    } else {
      position = FollowPosition.parsePosition(request.position());
      table.checkPosition(new ChangelogPosition(position.tableId(), position.getSnapshotId()));
      savePosition();
    }
    long firstBucket = position.section();
    buckets.stream()
        .filter(bucket -> bucket >= firstBucket)
        .sorted()
        .distinct()
        .forEach(unopenedBuckets::add);
    insertColumns = new InsertColumns(table.getAllocator());
  }

  /** A scan of no buckets validates the request before the consumer moves. */
  private FollowPosition keepLatestSnapshot() {
    for (int attemptCount = 1; ; attemptCount++) {
      try (TableScanner scanner = openScanner(null, List.of())) {
        table.setConsumer(request.consumer(), scanner.getSnapshotId(), true);
        return new FollowPosition(table.getTableId(), scanner.getSnapshotId(), true, 0, 0);
      } catch (FoldlakeException e) {
        if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED || attemptCount == MAX_START_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private TableScanner openScanner(@Nullable Long snapshotId, List<Integer> buckets) {
    return table.openScanner(
        new ScanRequest(
            snapshotId == null ? null : table.createPosition(snapshotId),
            request.columns(),
            request.filters(),
            buckets,
            1,
            null));
  }

  /** Waits for the next batch. */
  public FollowBatch readBatch() {
    while (true) {
      FollowBatch batch = readBatch(Duration.ofDays(1));
      if (batch != null) {
        return batch;
      }
    }
  }

  /** Returns null if no change arrives within {@code timeout}, which does not apply to the scan. */
  public @Nullable FollowBatch readBatch(Duration timeout) {
    if (isClosed) {
      throw new IllegalStateException("The follower is closed");
    }
    return position.isScanning() ? readScannedRows() : readChanges(timeout);
  }

  private FollowBatch readScannedRows() {
    long snapshotId = position.scanSnapshotId();
    for (BucketScan scan = openScans(); scan != null; scan = openScans()) {
      if (scan.bucket() != position.section()) {
        position = position.startBucket(scan.bucket());
      }
      if (pendingRows == null) {
        pendingRows = scan.scanner().readBatch();
      }
      if (pendingRows == null) {
        scans.removeFirst().scanner().close();
        receivedCount = 0;
        continue;
      }
      dropDeliveredRows(pendingRows);
      VectorSchemaRoot inserts = insertColumns.appendColumns(pendingRows, snapshotId);
      pendingRows = null;
      if (advancePosition(inserts)) {
        return new FollowBatch(inserts, getPosition(), snapshotId, false, false);
      }
    }
    VectorSchemaRoot rows = VectorSchemaRoot.create(getReader().getSchema(), table.getAllocator());
    noRows = rows;
    position = position.completeSnapshot(snapshotId);
    return new FollowBatch(rows, getPosition(), snapshotId, true, false);
  }

  /** Returns the scan of the current bucket, or null after the last. */
  private @Nullable BucketScan openScans() {
    while (scans.size() < OPEN_BUCKET_COUNT && !unopenedBuckets.isEmpty()) {
      int bucket = unopenedBuckets.getFirst();
      scans.addLast(
          new BucketScan(bucket, openScanner(position.scanSnapshotId(), List.of(bucket))));
      unopenedBuckets.removeFirst();
    }
    return scans.peekFirst();
  }

  private @Nullable FollowBatch readChanges(Duration timeout) {
    while (pendingChanges != null || (pendingChanges = getReader().readBatch(timeout)) != null) {
      ChangelogBatch batch = pendingChanges;
      dropDeliveredRows(batch.rows());
      pendingChanges = null;
      boolean hasRows = advancePosition(batch.rows());
      if (batch.isEndOfSnapshot()) {
        position = position.completeSnapshot(batch.snapshotId());
        receivedCount = 0;
      }
      if (hasRows || batch.isEndOfSnapshot()) {
        return new FollowBatch(
            batch.rows(),
            getPosition(),
            batch.snapshotId(),
            batch.isEndOfSnapshot(),
            batch.isSchemaChange());
      }
    }
    return null;
  }

  private ChangelogReader getReader() {
    if (reader == null) {
      reader =
          table.openChangelogReader(
              ChangelogRequest.startAfter(table.createPosition(position.getSnapshotId()))
                  .withColumns(request.columns())
                  .withBuckets(request.buckets())
                  .withFilters(request.filters())
                  .withSkipUnchangedUpdates(request.skipsUnchangedUpdates())
                  .withSchemaSnapshotId(position.scanSnapshotId()));
    }
    return reader;
  }

  /** Removes the rows before the position. Repeating it removes no more. */
  private void dropDeliveredRows(VectorSchemaRoot rows) {
    int deliveredCount = (int) Math.min(rows.getRowCount(), position.rowCount() - receivedCount);
    if (deliveredCount > 0) {
      BatchLoader.dropLeadingRows(rows, deliveredCount, table.getAllocator());
      receivedCount += deliveredCount;
    }
  }

  /** Moves the position past rows whose delivery cannot fail, and returns if there are any. */
  private boolean advancePosition(VectorSchemaRoot rows) {
    receivedCount += rows.getRowCount();
    position = position.addRows(rows.getRowCount());
    return rows.getRowCount() > 0;
  }

  /** Returns the position after the last batch. */
  public String getPosition() {
    return position.toString();
  }

  /**
   * Moves the consumer to {@link #getPosition}, so that what precedes it can expire. Call it only
   * once that position is stored durably.
   */
  public void savePosition() {
    table.setConsumer(request.consumer(), position.getSnapshotId(), position.isScanning());
  }

  @Override
  public void close() {
    isClosed = true;
    while (!scans.isEmpty()) {
      scans.removeFirst().scanner().close();
    }
    insertColumns.close();
    if (noRows != null) {
      noRows.close();
    }
    if (reader != null) {
      reader.close();
    }
  }
}
