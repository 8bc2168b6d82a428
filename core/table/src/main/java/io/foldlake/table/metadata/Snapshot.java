package io.foldlake.table.metadata;

import java.util.List;
import java.util.Optional;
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

  default long countLiveRows() {
    return getBuckets().stream().mapToLong(BucketState::getCountedRows).sum();
  }

  /** Returns whether a split is still being completed by compaction. */
  default boolean hasSharedSlices() {
    return getBuckets().stream().anyMatch(BucketState::hasSharedSlices);
  }

  /** Returns the size of one copy of the data files. */
  default long sumDataBytes() {
    return getBuckets().stream()
        .flatMap(bucket -> bucket.runs().stream())
        .flatMap(run -> run.slices().stream())
        .map(Slice::file)
        .distinct()
        .mapToLong(ObjectRef::sizeBytes)
        .sum();
  }

  /**
   * Returns the writer's last commits that are within {@code writer_retention} of this snapshot or
   * have a source position, oldest first. Can block on a read.
   */
  List<WriterCommit> getWriterCommits(String writerId);

  /** Returns whether a snapshot of {@code timestampMillis} would retain a commit of the writer. */
  boolean retainsWriterAt(String writerId, long timestampMillis);

  /**
   * Returns the first {@code maxCount} writer ids after {@code afterWriterId}, in order. They can
   * include writers whose commits have all expired. Can block on reads.
   */
  List<String> listWriterIds(String afterWriterId, int maxCount);

  /** Returns the last element of {@link #getWriterCommits}. */
  default Optional<WriterCommit> getLastWriterCommit(String writerId) {
    return getWriterCommits(writerId).reversed().stream().findFirst();
  }
}
