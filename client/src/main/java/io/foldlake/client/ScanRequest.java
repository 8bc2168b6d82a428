package io.foldlake.client;

import io.foldlake.common.ChangelogPosition;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a scan reads. A null component selects the latest snapshot, every column or every bucket.
 *
 * @param filters conditions joined by AND
 * @param parallelism the number of bucket splits that are read concurrently; each owner of the
 *     buckets has at least one split
 * @param schemaSnapshotId the snapshot whose column names the request uses, and to whose schema the
 *     rows are converted if it is later; null for the scanned one
 */
public record ScanRequest(
    @Nullable ChangelogPosition snapshot,
    @Nullable List<String> columns,
    List<Filter> filters,
    @Nullable List<Integer> buckets,
    int parallelism,
    @Nullable Long schemaSnapshotId) {
  /** Every row and column of the latest snapshot. */
  public static final ScanRequest ALL_ROWS = new ScanRequest(null, null, List.of(), null, 4, null);

  public ScanRequest {
    if (parallelism < 1) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT, "parallelism=" + parallelism + " must be at least 1");
    }
  }

  public @Nullable Long snapshotId() {
    return snapshot == null ? null : snapshot.snapshotId();
  }

  /** The scan is refused if a former table of the same name can have issued {@code snapshotId}. */
  public ScanRequest withSnapshotId(@Nullable Long snapshotId) {
    return withSnapshot(snapshotId == null ? null : ChangelogPosition.ofUnknownTable(snapshotId));
  }

  public ScanRequest withSnapshot(@Nullable ChangelogPosition snapshot) {
    return new ScanRequest(snapshot, columns, filters, buckets, parallelism, schemaSnapshotId);
  }

  public ScanRequest withColumns(@Nullable List<String> columns) {
    return new ScanRequest(snapshot, columns, filters, buckets, parallelism, schemaSnapshotId);
  }

  public ScanRequest withFilters(List<Filter> filters) {
    return new ScanRequest(snapshot, columns, filters, buckets, parallelism, schemaSnapshotId);
  }

  public ScanRequest withBuckets(@Nullable List<Integer> buckets) {
    return new ScanRequest(snapshot, columns, filters, buckets, parallelism, schemaSnapshotId);
  }

  public ScanRequest withParallelism(int parallelism) {
    return new ScanRequest(snapshot, columns, filters, buckets, parallelism, schemaSnapshotId);
  }

  public ScanRequest withSchemaSnapshotId(@Nullable Long schemaSnapshotId) {
    return new ScanRequest(snapshot, columns, filters, buckets, parallelism, schemaSnapshotId);
  }
}
