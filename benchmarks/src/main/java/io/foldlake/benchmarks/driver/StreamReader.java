package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.ClientCpuMeter;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.BucketChecker;
import io.foldlake.benchmarks.verification.ChangelogAudit;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowHasher;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.Table;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Folds the changelog of one subtask into a digest, and notes when it has decoded each snapshot.
 */
final class StreamReader {
  private static final Duration END_CHECK_INTERVAL = Duration.ofMillis(200);

  /**
   * A driver has many more subtasks than cores. If all of them hashed a backlog at once, they would
   * starve the JIT compiler of a new process. See journal/cold-readers.md.
   */
  private static final Semaphore HASHING_PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors());

  /**
   * The state of a subtask. The folds of the subtasks of one reader add up to the table.
   *
   * @param snapshotId the last snapshot that it has finished
   * @param fold the digest of its changes up to that one. With bucket 0, it includes the whole base
   *     snapshot
   */
  record Position(int readerIndex, Projection projection, long snapshotId, Digest fold) {}

  private final TrafficContext context;
  private final @Nullable List<Integer> buckets;
  private final @Nullable ChangelogAudit audit;
  private final LongArrayList decodedMicros = new LongArrayList();
  private volatile Position position;
  private volatile long endSnapshotId = Long.MAX_VALUE;

  StreamReader(TrafficContext context, Subtask subtask, @Nullable ChangelogAudit audit) {
    this.context = context;
    this.audit = audit;
    buckets = subtask.buckets();
    position =
        new Position(
            subtask.readerIndex(),
            subtask.projection(),
            context.baseSnapshotId(),
            buckets == null || buckets.contains(0)
                ? context.base().getDigest(subtask.projection())
                : Digest.EMPTY);
  }

  /** Returns once the snapshot given to {@link #setEndSnapshotId} is finished. */
  void readChanges(Table table, RunClock clock) {
    Projection projection = position.projection();
    RowHasher hasher = new RowHasher(projection);
    BucketChecker bucketChecker =
        buckets == null
            ? null
            : new BucketChecker(buckets, table.getBucketCount(), context.violations());
    Digest fold = position.fold();
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(table.createPosition(context.baseSnapshotId()))
                .withColumns(projection.columns())
                .withBuckets(buckets))) {
      while (reader.getPosition() < endSnapshotId) {
        ChangelogBatch batch =
            ClientCpuMeter.INSTANCE.measureCall(() -> reader.readBatch(END_CHECK_INTERVAL));
        if (batch == null) {
          continue;
        }
        if (batch.isEndOfSnapshot()) {
          recordDecoding(clock.getElapsedMicros());
        }
        HASHING_PERMITS.acquireUninterruptibly();
        try {
          fold = fold.addDigest(hasher.computeDigest(batch.rows()));
          if (bucketChecker != null) {
            bucketChecker.checkKeys(batch.rows());
          }
          if (audit != null) {
            audit.applyChanges(batch.rows());
          }
        } finally {
          HASHING_PERMITS.release();
        }
        if (batch.isEndOfSnapshot()) {
          if (audit != null) {
            audit.finishSnapshot(batch.snapshotId());
          }
          position = new Position(position.readerIndex(), projection, batch.snapshotId(), fold);
        }
      }
    }
  }

  void setEndSnapshotId(long snapshotId) {
    endSnapshotId = snapshotId;
  }

  Position getPosition() {
    return position;
  }

  private synchronized void recordDecoding(long nowMicros) {
    decodedMicros.add(nowMicros);
  }

  /**
   * Returns when the snapshot with that index after the base snapshot was decoded, or {@code
   * defaultMicros} if it was not.
   */
  synchronized long getDecodedMicros(int snapshotIndex, long defaultMicros) {
    return snapshotIndex < decodedMicros.size()
        ? decodedMicros.getLong(snapshotIndex)
        : defaultMicros;
  }
}
