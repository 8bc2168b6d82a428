package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.ChangelogReader;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The table of a simulation, and the conversions between its batches and the history's records. */
final class SimulatedTable {
  static final String NAME = "shipments";
  static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false),
          new ColumnDefinition(2, "value", ColumnType.of(ColumnType.Kind.STRING), true));

  private SimulatedTable() {}

  static void appendOperations(
      CommitBuilder builder, List<History.Operation> operations, int batchRowCount) {
    for (int from = 0; from < operations.size(); from += batchRowCount) {
      RowBatchBuilder rows = new RowBatchBuilder(COLUMNS);
      BitSet deletes = new BitSet();
      for (int index = from; index < Math.min(operations.size(), from + batchRowCount); index++) {
        rows.addRow(
            operations.get(index).key(),
            Objects.requireNonNullElse(operations.get(index).value(), ""));
        deletes.set(index - from, operations.get(index).value() == null);
      }
      builder.appendChanges(new ChangeBatch(rows.buildBatch(), deletes));
    }
  }

  static List<History.Change> readChanges(TableHandle table, long snapshotId) {
    List<History.Change> changes = new ArrayList<>();
    for (ChangelogFile file : table.getChangelogFiles(snapshotId)) {
      ChangelogReader reader =
          new ChangelogReader(table.openChangelogFile(snapshotId, file), file.file().sizeBytes());
      assertThat(reader.getSnapshotId()).isEqualTo(snapshotId);
      for (int batchIndex = 0; batchIndex < reader.getBatchCount(); batchIndex++) {
        ChangelogBatch batch = reader.readBatch(batchIndex);
        List<List<Object>> rows = ColumnValues.getRows(COLUMNS, batch.decodeRows(COLUMNS));
        byte[] kinds = batch.decodeKinds();
        int[] commitIndexes = batch.decodeCommitIndexes();
        for (int row = 0; row < rows.size(); row++) {
          changes.add(
              new History.Change(
                  kinds[row],
                  commitIndexes[row],
                  (Long) rows.get(row).get(0),
                  (String) rows.get(row).get(1)));
        }
      }
    }
    return changes;
  }

  static Map<Long, String> scanRows(SnapshotReader reader) {
    Map<Long, String> rows = new TreeMap<>();
    for (BucketState bucket : reader.getSnapshot().getBuckets()) {
      assertThat(bucket.runs())
          .as("the sorted runs of a bucket")
          .hasSizeLessThanOrEqualTo(reader.getSnapshot().getDefinition().options().maxSortedRuns());
      reader
          .scanBucket(bucket.bucket(), List.of(0, 1), List.of())
          .forEachRemaining(batch -> addRows(rows, batch));
    }
    return rows;
  }

  static void addRows(Map<Long, String> rows, RowBatch batch) {
    for (List<Object> row : ColumnValues.getRows(COLUMNS, batch)) {
      assertThat(rows.put((Long) row.get(0), (String) row.get(1)))
          .as("another row of key=%s", row.get(0))
          .isNull();
    }
  }
}
