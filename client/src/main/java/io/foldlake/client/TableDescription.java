package io.foldlake.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.foldlake.common.ChangelogPosition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definition and the current state of a table.
 *
 * @param earliestSnapshotId the oldest snapshot that can be scanned
 * @param earliestAfterSnapshotId the oldest position from which the changelog can be read
 * @param maxSortedRunCount the sorted runs of the bucket that has the most
 * @param storedRowCount the rows in data files, deleted ones included
 * @param bucketCount the count at the table's creation, by which requests and {@code bucketOwners}
 *     number buckets
 * @param currentBucketCount the count after any {@link Table#rescaleTable}
 * @param schemaSnapshotId the snapshot that introduced {@code columns}
 * @param maxDroppedSnapshotId no former table of this name issued a higher snapshot id
 */
public record TableDescription(
    String table,
    String tableId,
    long snapshotId,
    long earliestSnapshotId,
    long earliestAfterSnapshotId,
    int maxSortedRunCount,
    long sortedRunCount,
    long rowCount,
    long storedRowCount,
    long dataBytes,
    int bucketCount,
    int currentBucketCount,
    List<String> primaryKey,
    List<ColumnDescription> columns,
    Map<String, String> options,
    @Nullable String committer,
    List<String> bucketOwners,
    long schemaSnapshotId,
    long maxDroppedSnapshotId,
    long renameCount) {

  /** Returns the position of {@code snapshotId}, the latest snapshot. */
  public ChangelogPosition toPosition() {
    return new ChangelogPosition(tableId, snapshotId);
  }

  /** One column of a table. */
  public record ColumnDescription(
      String name, String type, @JsonProperty("nullable") boolean isNullable, int fieldId) {}
}
