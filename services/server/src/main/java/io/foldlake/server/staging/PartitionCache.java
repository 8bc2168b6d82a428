package io.foldlake.server.staging;

import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Partitions the small commits of a round once, at its first fetch, so that each owner's rows are
 * gathered from one batch. The copy counts as staging memory until one of its commits is removed.
 * See journal/commit-gateways.md. Thread-safe.
 */
final class PartitionCache {
  // Outside these limits, the copy costs more than it saves.
  private static final int MIN_COMMIT_COUNT = 8;
  private static final int MIN_OWNER_COUNT = 4;
  private static final int MAX_COMMIT_ROWS_PER_OWNER = 32;

  /** Few owners read a smaller commit. The first commit is taken as a sample of all. */
  private static final int MIN_FIRST_COMMIT_ROW_COUNT = 16;

  /** Bounds the time for which other fetches wait. */
  private static final long MAX_ENTRY_BYTES = 4 << 20;

  /** What the cache needs of its {@link StagingArea}. */
  interface Source {
    /** Returns a registered commit, if all its rows are in one block in memory. */
    @Nullable SmallCommit findSmallCommit(long stageId);

    /** Reserves memory only if half of the staging memory stays free. */
    boolean tryReserveSpareMemory(long sizeBytes);
  }

  record SmallCommit(long stageId, TableDefinition definition, StagedBlock block, long sizeBytes) {}

  private record Entry(List<Long> stageIds, long sizeBytes) {}

  private record Member(Entry entry, PartitionedRows.Range range) {}

  private final Source source;
  private final Map<Long, Member> membersByStageId = new HashMap<>();

  PartitionCache(Source source) {
    this.source = source;
  }

  /** Returns the rows of each of {@code stageIds}, or null where they are not partitioned. */
  PartitionedRows.@Nullable Range[] partitionCommits(long[] stageIds, RowSelection selection) {
    PartitionedRows.@Nullable Range[] ranges = new PartitionedRows.Range[stageIds.length];
    if (stageIds.length < MIN_COMMIT_COUNT || !selection.acceptsRanges()) {
      return ranges;
    }
    synchronized (this) {
      addEntry(selectCommits(stageIds, selection.getBucketCount()));
      for (int index = 0; index < ranges.length; index++) {
        Member member = membersByStageId.get(stageIds[index]);
        ranges[index] = member == null ? null : member.range();
      }
    }
    return ranges;
  }

  /**
   * Drops the copy that has the commit, which the source must no longer find, and returns the bytes
   * to release.
   */
  synchronized long removeCommit(long stageId) {
    Member member = membersByStageId.get(stageId);
    if (member == null) {
      return 0;
    }
    member.entry().stageIds().forEach(membersByStageId::remove);
    return member.entry().sizeBytes();
  }

  private List<SmallCommit> selectCommits(long[] stageIds, int selectedBucketCount) {
    List<SmallCommit> commits = new ArrayList<>();
    long sizeBytes = 0;
    for (long stageId : stageIds) {
      SmallCommit commit =
          membersByStageId.containsKey(stageId) ? null : source.findSmallCommit(stageId);
      if (commit != null
          && commits.isEmpty()
          && commit.block().buckets().length < MIN_FIRST_COMMIT_ROW_COUNT) {
        break;
      }
      if (commit != null
          && isSparseSelection(commit, selectedBucketCount)
          && sizeBytes + commit.sizeBytes() <= MAX_ENTRY_BYTES
          && (commits.isEmpty() || hasSameLayout(commit, commits.getFirst()))) {
        commits.add(commit);
        sizeBytes += commit.sizeBytes();
      }
    }
    return commits;
  }

  private static boolean isSparseSelection(SmallCommit commit, int selectedBucketCount) {
    int ownerCount = commit.definition().bucketCount() / Math.max(1, selectedBucketCount);
    return ownerCount >= MIN_OWNER_COUNT
        && commit.block().buckets().length <= ownerCount * MAX_COMMIT_ROWS_PER_OWNER;
  }

  private static boolean hasSameLayout(SmallCommit first, SmallCommit second) {
    return first.definition().getSchemaSnapshotId() == second.definition().getSchemaSnapshotId()
        && first.definition().bucketCount() == second.definition().bucketCount();
  }

  private void addEntry(List<SmallCommit> commits) {
    List<StagedBlock> blocks = new ArrayList<>(commits.size());
    long sizeBytes = 0;
    for (SmallCommit commit : commits) {
      blocks.add(commit.block());
      sizeBytes += commit.sizeBytes() + (long) Integer.BYTES * commit.block().buckets().length;
    }
    if (commits.size() < MIN_COMMIT_COUNT || !source.tryReserveSpareMemory(sizeBytes)) {
      return;
    }
    var rows = new PartitionedRows(blocks, commits.getFirst().definition().bucketCount());
    var entry = new Entry(new ArrayList<>(commits.size()), sizeBytes);
    int from = 0;
    for (SmallCommit commit : commits) {
      int to = from + commit.block().buckets().length;
      entry.stageIds().add(commit.stageId());
      membersByStageId.put(
          commit.stageId(), new Member(entry, new PartitionedRows.Range(rows, from, to)));
      from = to;
    }
  }
}
