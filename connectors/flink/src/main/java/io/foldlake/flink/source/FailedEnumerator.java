package io.foldlake.flink.source;

import java.util.List;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.jspecify.annotations.Nullable;

/**
 * Fails the job with the error of a restore, and starts no reader. While a job is being submitted,
 * Flink only logs an exception of {@code restoreEnumerator}, and runs the job nevertheless.
 */
record FailedEnumerator(RuntimeException error)
    implements SplitEnumerator<BucketSplit, EnumeratorState> {

  @Override
  public void start() {
    throw error;
  }

  @Override
  public EnumeratorState snapshotState(long checkpointId) {
    throw error;
  }

  @Override
  public void addReader(int subtaskId) {}

  @Override
  public void handleSplitRequest(int subtaskId, @Nullable String requesterHostname) {}

  @Override
  public void addSplitsBack(List<BucketSplit> splits, int subtaskId) {}

  @Override
  public void close() {}
}
