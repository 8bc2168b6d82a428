package io.foldlake.server.committer;

import io.foldlake.rpc.Empty;
import io.foldlake.table.metadata.BucketState;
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

  /** Returns the buckets that any of {@code requests} still waits for. */
  static BitSet collectRemainingBuckets(List<FullCompaction> requests) {
    BitSet buckets = new BitSet();
    requests.forEach(request -> buckets.or(request.remainingBuckets));
    return buckets;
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
      if ((state.isFullyMerged(start.getDefinition())
              || (writtenBuckets.get(bucket)
                  && Collections.disjoint(
                      listRunIds(state), listRunIds(start.getBuckets().get(bucket)))))
          && !state.hasOutdatedSlices(start.getDefinition())) {
        remainingBuckets.clear(bucket);
      }
    }
    return remainingBuckets.isEmpty() && completion.complete(new Empty());
  }

  private static List<Long> listRunIds(BucketState state) {
    return state.runs().stream().map(SortedRun::runId).toList();
  }
}
