package io.foldlake.table.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one snapshot adds to its predecessor.
 *
 * @param timestampMillis at least that of the predecessor
 * @param writerCommits in commit order
 */
public record SnapshotDelta(
    long timestampMillis,
    List<BucketDelta> buckets,
    List<ChangelogFile> changelogFiles,
    List<WriterCommit> writerCommits,
    @Nullable TableDefinition newDefinition) {
  /** Creates a delta that keeps the definition. */
  public SnapshotDelta(
      long timestampMillis,
      List<BucketDelta> buckets,
      List<ChangelogFile> changelogFiles,
      List<WriterCommit> writerCommits) {
    this(timestampMillis, buckets, changelogFiles, writerCommits, null);
  }
}
