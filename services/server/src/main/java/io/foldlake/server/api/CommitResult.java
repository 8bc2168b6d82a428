package io.foldlake.server.api;

import io.foldlake.table.condition.Vote;
import org.jspecify.annotations.Nullable;

/**
 * The position of a published commit; {@code isDuplicate} is set when an earlier request had
 * published it.
 *
 * @param conflict set only between committer and gateway, which throws {@link
 *     CommitConflictException}
 */
public record CommitResult(
    long snapshotId, int commitIndex, boolean isDuplicate, Vote.@Nullable ChangedKeys conflict) {
  public CommitResult(long snapshotId, int commitIndex, boolean isDuplicate) {
    this(snapshotId, commitIndex, isDuplicate, null);
  }
}
