package io.foldlake.gateway.changes;

import io.foldlake.changelog.ChangeColumns;
import io.foldlake.changelog.arrow.BatchCompressor;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.NonBlocking;
import io.foldlake.server.api.CommitTimes;
import io.foldlake.server.api.TableHandle;
import java.util.ArrayList;
import java.util.List;

/** Appends {@code _commit_time} to the batches of one stream. Methods can block. */
final class CommitTimeColumn {
  private final TableHandle table;
  private long lastSnapshotId = -1;
  private long lastTimeMillis;

  CommitTimeColumn(TableHandle table) {
    this.table = table;
  }

  /** Reads the time of a snapshot, after which appending it waits for nothing. */
  void loadTime(long snapshotId) {
    if (snapshotId != lastSnapshotId) {
      NonBlocking.checkBlockingAllowed();
      lastTimeMillis = CommitTimes.getCommitMillis(table, snapshotId);
      lastSnapshotId = snapshotId;
    }
  }

  RowBatch appendColumn(RowBatch rows, long snapshotId) {
    NonBlocking.checkBlockingAllowed();
    loadTime(snapshotId);
    return ChangeColumns.insertCommitTime(rows, rows.columns().size(), lastTimeMillis);
  }

  /** Keeps the buffers of {@code compressed}, which must be a compressed batch. */
  EncodedBatch appendColumn(EncodedBatch compressed, long snapshotId) {
    RowBatch times = appendColumn(new RowBatch(compressed.rowCount(), List.of()), snapshotId);
    List<EncodedColumn> columns = new ArrayList<>(compressed.columns());
    columns.addAll(
        BatchCompressor.compressBatch(List.of(ChangeColumns.COMMIT_TIME), times).columns());
    return new EncodedBatch(compressed.rowCount(), columns, true);
  }
}
