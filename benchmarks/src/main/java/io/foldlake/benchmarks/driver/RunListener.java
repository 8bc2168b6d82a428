package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.client.Table;
import java.io.IOException;

/** Follows a run's progress. Methods are called from several threads. */
public interface RunListener {
  /**
   * The state of one driver's traffic.
   *
   * @param readerSnapshotId the last snapshot that the slowest live reader has finished
   * @param fold that reader's fold
   */
  record Progress(
      Table table,
      int second,
      long changeCount,
      long snapshotId,
      long readerSnapshotId,
      Digest fold) {}

  void reportStep(String message);

  /** Is called once a second during the traffic. */
  void reportProgress(Progress progress) throws IOException;
}
