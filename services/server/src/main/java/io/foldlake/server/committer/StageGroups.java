package io.foldlake.server.committer;

import io.foldlake.server.protocol.OwnerProtocol.StageGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The commits of an attempt by gateway. They are grouped once, because the last owner's prepare
 * starts only when the requests of all others are built.
 */
final class StageGroups {
  private record StagedCommit(int index, long stageId, BitSet buckets, boolean hasEarlierSchema) {}

  private final Map<String, List<StagedCommit>> commitsByGateway = new LinkedHashMap<>();

  StageGroups(List<PendingCommit> commits, long schemaSnapshotId) {
    for (int index = 0; index < commits.size(); index++) {
      PendingCommit commit = commits.get(index);
      commitsByGateway
          .computeIfAbsent(commit.getGatewayNodeId(), _ -> new ArrayList<>())
          .add(
              new StagedCommit(
                  index,
                  commit.getDescriptor().stageId(),
                  commit.getBuckets(),
                  commit.getDescriptor().schemaSnapshotId() != schemaSnapshotId));
    }
  }

  /** Returns the commits that have rows in {@code buckets}, in the order of each group's first. */
  List<StageGroup> selectGroups(BitSet buckets) {
    List<StageGroup> groups = new ArrayList<>();
    commitsByGateway.forEach((gatewayNodeId, commits) -> {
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
                gatewayNodeId,
                Arrays.copyOf(stageIds, commitCount),
                Arrays.copyOf(commitIndexes, commitCount),
                hasEarlierSchema));
      }
    });
    groups.sort(Comparator.comparingInt(group -> group.commitIndexes()[0]));
    return groups;
  }
}
