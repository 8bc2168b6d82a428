package io.foldlake.server.api;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableAlteration;
import io.foldlake.table.metadata.TableDefinition;
import org.jspecify.annotations.Nullable;

/**
 * Raises a table's bucket count by doubling it, and waits after each step until compaction has
 * replaced the shared slices. So a slice is read for at most two buckets. All progress is in the
 * snapshots, and any number of calls can run or be repeated. See journal/rescaling.md.
 */
public final class TableRescale {
  private TableRescale() {}

  /**
   * Returns the first snapshot that it sees with at least {@code bucketCount} buckets and no shared
   * slice.
   *
   * @param tableName if set, the name that the table must have at each step
   */
  public static Snapshot rescaleTable(
      TableHandle table, int bucketCount, @Nullable String tableName) {
    Snapshot head = table.readHead().snapshot();
    checkBucketCount(table.getTableName(), head.getDefinition().bucketCount(), bucketCount);
    boolean hasSplit = false;
    try {
      while (true) {
        int currentCount = head.getDefinition().bucketCount();
        if (head.hasSharedSlices()) {
          var _ = Futures.join(table.awaitSnapshotAfter(head.getSnapshotId()));
        } else if (currentCount < bucketCount) {
          var _ =
              Futures.join(
                  table.alterTable(TableAlteration.createSplit(currentCount), null, tableName));
          hasSplit = true;
        } else {
          return head;
        }
        head = table.readHead().snapshot();
      }
    } catch (FoldlakeException e) {
      throw hasSplit ? e.convertAfterEffect("the rescale has doubled the buckets") : e;
    }
  }

  private static void checkBucketCount(String tableName, int currentCount, int bucketCount) {
    if (bucketCount > TableDefinition.MAX_BUCKET_COUNT
        || bucketCount < currentCount
        || bucketCount % currentCount != 0
        || Integer.bitCount(bucketCount / currentCount) != 1) {
      throw FoldlakeException.invalidArgument(
          "bucket_count=%d of table=%s must be current_bucket_count=%d times a power of two, and at most %d",
          bucketCount, tableName, currentCount, TableDefinition.MAX_BUCKET_COUNT);
    }
  }
}
