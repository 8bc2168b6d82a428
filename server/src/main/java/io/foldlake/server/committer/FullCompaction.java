package io.foldlake.server.committer;

import io.foldlake.rpc.Empty;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.SortedRun;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A request to merge what each bucket holds now into one run. Only the committer's task updates it.
 */
final class FullCompaction {
  private final Snapshot start;
  private final CompletableFuture<Empty> completion;
  private final BitSet remainingBuckets = new BitSet();
  private final BitSet writtenBuckets = new BitSet();

  FullCompaction(Snapshot start, CompletableFuture<Empty> completion) {
    this.start = start;
    this.completion = completion;
    remainingBuckets.set(0, start.getBuckets().size());
  }

  void recordCommits(BitSet buckets) {
    writtenBuckets.or(buckets);
  }

  /** Completes the request, and returns true, once every bucket has been compacted. */
  boolean completeIfDone(Snapshot head) {
    for (int bucket : remainingBuckets.stream().toArray()) {
      BucketState state = head.getBuckets().get(bucket);
      // A bucket that takes commits may never have a single run, so it is enough that its earlier
      // runs are gone.
      if (isCompact(state)
          || (writtenBuckets.get(bucket)
              && Collections.disjoint(
                  listRunIds(state), listRunIds(start.getBuckets().get(bucket))))) {
        remainingBuckets.clear(bucket);
      }
    }
    return remainingBuckets.isEmpty() && completion.complete(new Empty());
  }

  private static boolean isCompact(BucketState state) {
    return state.runs().size() <= 1
        && state.runs().stream()
                .flatMap(run -> run.slices().stream())
                .mapToLong(Slice::rowCount)
                .sum()
            == state.liveRowCount();
  }

  private static List<Long> listRunIds(BucketState state) {
    return state.runs().stream().map(SortedRun::runId).toList();
  }
}
