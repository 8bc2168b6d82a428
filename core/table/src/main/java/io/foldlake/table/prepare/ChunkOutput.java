package io.foldlake.table.prepare;

import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.positions.DeletedPositions;
import java.util.List;

/**
 * What one chunk adds to a snapshot.
 *
 * @param uploads the writes of its files, which may be deferred or running
 */
public record ChunkOutput(
    List<BucketChange> buckets, List<ChangelogFile> changelogFiles, UploadQueue uploads) {
  /**
   * The new rows of one bucket.
   *
   * @param baseVersion the version of the state whose rows {@code positions} marks
   * @param positions the superseded rows and the new tombstones
   * @param runIndex orders the runs that the snapshot adds to the bucket
   */
  public record BucketChange(
      int bucket,
      long baseVersion,
      List<Slice> slices,
      DeletedPositions positions,
      int liveRowCountChange,
      int runIndex) {}
}
