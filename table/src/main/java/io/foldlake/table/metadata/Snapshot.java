package io.foldlake.table.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable state of a table at one snapshot id. */
public interface Snapshot {
  /** The number of commits of each writer that can be repeated. */
  int WRITER_HISTORY_LENGTH = 64;

  long getSnapshotId();

  long getTimestampMillis();

  /** Returns the unique name of the manifest, which identifies the attempt; null for snapshot 0. */
  @Nullable String getManifestName();

  TableDefinition getDefinition();

  /** Returns the states, indexed by bucket. */
  List<BucketState> getBuckets();

  /** Returns the writer's last commits, oldest first; none for an unknown writer. */
  List<WriterCommit> getWriterCommits(String writerId);
}
