package io.foldlake.flink.source;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.Filter;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import io.foldlake.flink.UnrecoverableException;
import io.foldlake.flink.rows.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.flink.util.function.ThrowingConsumer;
import org.jspecify.annotations.Nullable;

/** Reads and converts the rows of one reader's buckets, on a thread that an interrupt ends. */
final class BucketFetcher implements Runnable {
  private final FoldlakeSource source;
  private final List<BucketSplit> splits;
  private final ThrowingConsumer<FetchedRows, InterruptedException> output;
  private final RowReader rowReader;
  private final List<Filter> filters;

  BucketFetcher(
      FoldlakeSource source,
      List<BucketSplit> splits,
      ThrowingConsumer<FetchedRows, InterruptedException> output) {
    this.source = source;
    this.splits = splits;
    this.output = output;
    rowReader = new RowReader(source.rowType());
    filters = source.filters().stream().map(ColumnFilter::toFilter).toList();
  }

  @Override
  public void run() {
    try {
      try (FoldlakeClient client = source.table().connection().connectClient()) {
        readBuckets(source.table().openTable(client));
      } catch (RuntimeException | Error e) {
        output.accept(new FetchedRows.Failure(classifyError(e)));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Throwable classifyError(Throwable error) {
    return error instanceof FoldlakeException failure
        ? UnrecoverableException.wrapIfPermanent(failure)
        : error;
  }

  private void readBuckets(Table table) throws InterruptedException {
    NavigableMap<Long, List<Integer>> bucketsByPosition = new TreeMap<>();
    for (BucketSplit split : splits) {
      bucketsByPosition
          .computeIfAbsent(split.snapshotId(), unused -> new ArrayList<>())
          .add(split.bucket());
    }
    Long stopSnapshotId = source.settings().stopSnapshotId();
    if (stopSnapshotId != null && bucketsByPosition.lastKey() > stopSnapshotId) {
      throw new UnrecoverableException(
          "The source of table=%s is at snapshot_id=%d, which is after scan.stop-snapshot-id=%d"
              .formatted(table.getName(), bucketsByPosition.lastKey(), stopSnapshotId));
    }
    for (BucketSplit split : splits) {
      if (split.isScanning()) {
        scanBucket(table, split);
      }
    }
    if (source.settings().isBatch()) {
      output.accept(new FetchedRows.EndOfInput());
      return;
    }
    // After rescaling, the buckets have different positions. Each group joins the stream when that
    // reaches its position.
    List<Integer> buckets = new ArrayList<>();
    for (Map.Entry<Long, List<Integer>> group : bucketsByPosition.entrySet()) {
      buckets.addAll(group.getValue());
      Long nextPosition = bucketsByPosition.higherKey(group.getKey());
      readChanges(
          table,
          buckets.stream().sorted().toList(),
          group.getKey(),
          nextPosition != null ? nextPosition : stopSnapshotId);
    }
  }

  /** The row order of a bucket in a snapshot is fixed, so a scan resumes by skipping rows. */
  private void scanBucket(Table table, BucketSplit split) throws InterruptedException {
    ScanRequest request =
        ScanRequest.ALL_ROWS
            .withSnapshot(table.createPosition(split.snapshotId()))
            .withSchemaSnapshotId(source.table().schemaSnapshotId())
            .withColumns(source.rowType().getFieldNames())
            .withFilters(filters)
            .withBuckets(List.of(split.bucket()));
    long skipRowCount = split.scannedRowCount();
    try (TableScanner scanner = table.openScanner(request)) {
      for (VectorSchemaRoot batch; (batch = scanner.readBatch()) != null; ) {
        int skippedCount = (int) Math.min(skipRowCount, batch.getRowCount());
        skipRowCount -= skippedCount;
        if (skippedCount < batch.getRowCount()) {
          output.accept(
              new FetchedRows.ScanBatch(split.bucket(), rowReader.readRows(batch), skippedCount));
        }
      }
    }
    output.accept(new FetchedRows.SnapshotEnd(List.of(split.bucket()), split.snapshotId()));
  }

  private void readChanges(
      Table table, List<Integer> buckets, long afterSnapshotId, @Nullable Long endSnapshotId)
      throws InterruptedException {
    ChangelogRequest request =
        ChangelogRequest.startAfter(table.createPosition(afterSnapshotId))
            .withSchemaSnapshotId(source.table().schemaSnapshotId())
            .withColumns(source.rowType().getFieldNames())
            .withFilters(filters)
            .withSkipUnchangedUpdates(source.settings().skipsUnchangedUpdates())
            .withBuckets(buckets);
    // The request has no end, since a stop snapshot need not exist yet.
    try (ChangelogReader reader = table.openChangelogReader(request)) {
      while (endSnapshotId == null || reader.getPosition() < endSnapshotId) {
        ChangelogBatch batch = requireNonNull(reader.readBatch());
        if (batch.rows().getRowCount() > 0) {
          output.accept(new FetchedRows.ChangeBatch(rowReader.readRows(batch.rows())));
        }
        if (batch.isEndOfSnapshot()) {
          output.accept(new FetchedRows.SnapshotEnd(buckets, batch.snapshotId()));
        }
      }
    }
  }
}
