package io.foldlake.client;

import io.foldlake.common.ChangelogPosition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a changelog reader reads. A null component selects no end, every column or every bucket.
 *
 * @param start the last snapshot that the caller has processed
 * @param endSnapshotId the last snapshot to read, inclusive
 * @param filters conditions that all hold; a row that enters them arrives as an insert, and one
 *     that leaves them as a delete
 * @param skipsUnchangedUpdates whether to omit updates that change no selected column
 * @param schemaSnapshotId the snapshot whose column names the request uses, and to whose schema
 *     earlier changes are converted; null for the schema of the table handle, or of an earlier end
 *     snapshot
 * @param includesCommitTime whether rows end with the column {@code _commit_time}
 */
public record ChangelogRequest(
    ChangelogPosition start,
    @Nullable Long endSnapshotId,
    @Nullable List<String> columns,
    @Nullable List<Integer> buckets,
    List<Filter> filters,
    boolean skipsUnchangedUpdates,
    @Nullable Long schemaSnapshotId,
    boolean includesCommitTime) {
  /**
   * Returns a request that follows every change after the snapshot. It is refused if a dropped
   * table of the same name can have issued that id.
   */
  public static ChangelogRequest startAfter(long snapshotId) {
    return startAfter(ChangelogPosition.ofUnknownTable(snapshotId));
  }

  /** Returns a request that follows every change after the position. */
  public static ChangelogRequest startAfter(ChangelogPosition position) {
    return new ChangelogRequest(position, null, null, null, List.of(), false, null, false);
  }

  public long afterSnapshotId() {
    return start.snapshotId();
  }

  public ChangelogRequest withEndSnapshotId(@Nullable Long endSnapshotId) {
    return copyRequest(copy -> copy.endSnapshotId = endSnapshotId);
  }

  public ChangelogRequest withColumns(@Nullable List<String> columns) {
    return copyRequest(copy -> copy.columns = columns);
  }

  public ChangelogRequest withBuckets(@Nullable List<Integer> buckets) {
    return copyRequest(copy -> copy.buckets = buckets);
  }

  public ChangelogRequest withFilters(List<Filter> filters) {
    return copyRequest(copy -> copy.filters = filters);
  }

  public ChangelogRequest withSkipUnchangedUpdates(boolean skipsUnchangedUpdates) {
    return copyRequest(copy -> copy.skipsUnchangedUpdates = skipsUnchangedUpdates);
  }

  public ChangelogRequest withSchemaSnapshotId(@Nullable Long schemaSnapshotId) {
    return copyRequest(copy -> copy.schemaSnapshotId = schemaSnapshotId);
  }

  public ChangelogRequest withCommitTime(boolean includesCommitTime) {
    return copyRequest(copy -> copy.includesCommitTime = includesCommitTime);
  }

  private ChangelogRequest copyRequest(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy();
    change.accept(copy);
    return new ChangelogRequest(
        start,
        copy.endSnapshotId,
        copy.columns,
        copy.buckets,
        copy.filters,
        copy.skipsUnchangedUpdates,
        copy.schemaSnapshotId,
        copy.includesCommitTime);
  }

  /** The components that the copy methods can replace, initialized from the enclosing request. */
  private final class MutableCopy {
    @Nullable Long endSnapshotId = endSnapshotId();
    @Nullable List<String> columns = columns();
    @Nullable List<Integer> buckets = buckets();
    List<Filter> filters = filters();
    boolean skipsUnchangedUpdates = skipsUnchangedUpdates();
    @Nullable Long schemaSnapshotId = schemaSnapshotId();
    boolean includesCommitTime = includesCommitTime();
  }
}
