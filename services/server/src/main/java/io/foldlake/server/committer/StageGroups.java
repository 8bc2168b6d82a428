package io.foldlake.server.committer;

import io.foldlake.server.protocol.OwnerProtocol.StageGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The commits of an attempt, in consecutive ranges of one gateway. They are grouped once, because
 * the last owner's prepare starts only when the requests of all others are built.
 */
final class StageGroups {
  private record StagedCommit(int index, long stageId, BitSet buckets, boolean hasEarlierSchema) {}

  private record CommitRange(String gatewayNodeId, List<StagedCommit> commits) {}

  private final List<CommitRange> ranges = new ArrayList<>();

  StageGroups(List<PendingCommit> commits, long schemaSnapshotId) {
    for (int index = 0; index < commits.size(); index++) {
      PendingCommit commit = commits.get(index);
      if (ranges.isEmpty() || !ranges.getLast().gatewayNodeId().equals(commit.getGatewayNodeId())) {
        ranges.add(new CommitRange(commit.getGatewayNodeId(), new ArrayList<>()));
      }
      ranges
          .getLast()
          .commits()
          .add(
              new StagedCommit(
                  index,
                  commit.getDescriptor().stageId(),
                  commit.getBuckets(),
                  commit.getDescriptor().schemaSnapshotId() != schemaSnapshotId));
    }
  }

  /** Returns the commits that have rows in {@code buckets}, in commit order. */
  List<StageGroup> selectGroups(BitSet buckets) {
    List<StageGroup> groups = new ArrayList<>();
    for (CommitRange range : ranges) {
      List<StagedCommit> commits = range.commits();
      long[] stageIds = new long[commits.size()];
      int[] commitIndexes = new int[commits.size()];
      int commitCount = 0;
      boolean hasEarlierSchema = false;
      for (StagedCommit commit : commits) {
        if (commit.buckets.intersects(buckets)) {
          stageIds[commitCount] = commit.stageId;
          commitIndexes[commitCount++] = commit.index;
          hasEarlierSchema |= commit.hasEarlierSchema;
        }
      }
      if (commitCount > 0) {
        groups.add(
            new StageGroup(
                range.gatewayNodeId(),
                Arrays.copyOf(stageIds, commitCount),
                Arrays.copyOf(commitIndexes, commitCount),
                hasEarlierSchema));
      }
    }
    return groups;
  }
}
