package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.Empty;
import io.foldlake.table.compaction.SparseFiles;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A request to merge what each bucket holds now into one run, after which no file of the head has a
 * row that was deleted or superseded before the request. Only the committer's task updates it.
 *
 * <p>A merged slice stays in its file while other buckets use that file. So once every bucket is
 * merged, the live slices of such files are moved to new ones. A checkpoint then replaces the
 * manifests that have the key ranges of the former slices.
 */
final class FullCompaction {
  /** What the requests wait for: the buckets to merge, and the ids of the files to vacate. */
  record RemainingWork(BitSet buckets, SortedSet<Long> fileIds) {}

  private Snapshot start;
  private final CompletableFuture<Empty> completion;
  private final SortedMap<Integer, StartRuns> remainingBuckets = new TreeMap<>();
  private final Set<Long> remainingFileIds = new HashSet<>();
  private final LongConsumer requestCheckpoint;

  /** The first head whose files needed no more work. */
  private @Nullable Long mergedSnapshotId;

  FullCompaction(
      Snapshot start, CompletableFuture<Empty> completion, LongConsumer requestCheckpoint) {
    this.requestCheckpoint = requestCheckpoint;
    this.completion = completion;
    this.start = start;
    listStartRuns();
  }

  private void listStartRuns() {
    remainingFileIds.clear();
    start.getBuckets().forEach(state -> remainingBuckets.put(state.bucket(), new StartRuns(state)));
  }

  static RemainingWork collectRemainingWork(List<FullCompaction> requests) {
    RemainingWork work = new RemainingWork(new BitSet(), new TreeSet<>());
    for (FullCompaction request : requests) {
      request.remainingBuckets.keySet().forEach(work.buckets()::set);
      work.fileIds().addAll(request.remainingFileIds);
    }
    return work;
  }

  void recordCommits(BitSet buckets) {
    remainingBuckets.forEach((bucket, runs) -> {
      if (buckets.get(bucket)) {
        runs.recordCommit();
      }
    });
  }

  /** Completes the request, and returns true, once no work remains. */
  boolean completeIfDone(Snapshot head) {
    if (mergedSnapshotId == null) {
      if (!followMerges(head)) {
        return false;
      }
      mergedSnapshotId = head.getSnapshotId();
    }
    if (SnapshotLog.describesRemovedRuns(head, mergedSnapshotId)) {
      requestCheckpoint.accept(mergedSnapshotId);
      return false;
    }
    return completion.complete(new Empty());
  }

  /** Returns whether the request waits only for a snapshot, which can be empty. */
  boolean needsCheckpoint() {
    return mergedSnapshotId != null;
  }

  /** Returns whether the files of {@code head} need no more work. */
  private boolean followMerges(Snapshot head) {
    if (head.getBuckets().size() != start.getBuckets().size()) {
      start = head;
      listStartRuns();
    }
    boolean wasMerging = !remainingBuckets.isEmpty();
    remainingBuckets.forEach((bucket, runs) -> runs.followState(head.getBuckets().get(bucket)));
    remainingBuckets
        .entrySet()
        .removeIf(entry -> isCompacted(head.getBuckets().get(entry.getKey()), entry.getValue()));
    if (!remainingBuckets.isEmpty()) {
      return false;
    }
    Set<Long> partlyLiveFileIds = SparseFiles.findPartlyLiveFileIds(head.getBuckets());
    if (wasMerging) {
      // Younger runs are of later commits, which leave partly live files without end.
      head.getBuckets().stream()
          .flatMap(state -> state.runs().stream().limit(1))
          .flatMap(run -> run.slices().stream())
          .forEach(slice -> remainingFileIds.add(slice.file().id()));
    }
    remainingFileIds.retainAll(partlyLiveFileIds);
    return remainingFileIds.isEmpty();
  }

  void failForDiskSpace() {
    completion.completeExceptionally(
        new FoldlakeException(
            ErrorCode.BACKPRESSURE,
            "the merge of a bucket has filled the disks, and waits for some minutes; free or add the space for a copy of its rows"));
  }

  private boolean isCompacted(BucketState state, StartRuns runs) {
    return (state.isFullyMerged(start.getDefinition()) || runs.isMergedBesideCommits())
        && !state.hasOutdatedSlices(start.getDefinition());
  }
}
