package io.foldlake.monitoring;

import java.util.List;

/**
 * The recent pauses and slow calls of one node. All times are of that node's monotonic clock.
 *
 * @param address the transport address of the node
 * @param timeMillis when the sample was taken
 */
public record WaitSample(
    String address, long timeMillis, List<Interval> pauses, List<SlowCall> slowCalls) {
  record Interval(long startMillis, long endMillis) {
    long computeDurationMillis() {
      return endMillis - startMillis;
    }
  }

  /** One or more overlapping calls to the node at the transport {@code address}. */
  record SlowCall(String address, CommitStage stage, Interval interval) {}
}
