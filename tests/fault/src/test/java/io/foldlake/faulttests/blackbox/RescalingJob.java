package io.foldlake.faulttests.blackbox;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.SubtaskAssignment;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * A parallel streaming job that keeps a position for each bucket, as the Flink source does. Its
 * subtasks crash inside snapshots. At random times it restarts with another parallelism and the
 * current owners, so that a subtask gets buckets with different positions.
 */
final class RescalingJob {
  static final String NAME = "rescaling";

  private static final int MAX_RUN_MICROS = 6_000_000;
  private static final int MEAN_BATCH_COUNT_BEFORE_CRASH = 50;

  private final ClientContext context;
  private final SplittableRandom random;
  private final AtomicLongArray positions = new AtomicLongArray(Workload.BUCKET_COUNT);
  private volatile long rescaleMicros;

  RescalingJob(ClientContext context) {
    this.context = context;
    this.random = context.createRandom(NAME);
    context.table.setConsumer(NAME, 0);
  }

  void runJob() {
    List<Integer> buckets = IntStream.range(0, positions.length()).boxed().toList();
    while (getLeastPosition(buckets) < context.getFinalSnapshotId()) {
      context.tryOperation(
          NAME,
          () -> {
            runSubtasks();
            context.table.setConsumer(NAME, getLeastPosition(buckets));
          });
    }
  }

  private void runSubtasks() {
    SubtaskAssignment assignment = SubtaskAssignment.readAssignment(context.table);
    int parallelism = random.nextInt(1, Workload.BUCKET_COUNT + 1);
    rescaleMicros = context.history.getTimeMicros() + random.nextInt(MAX_RUN_MICROS);
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelism)) {
      for (List<Integer> buckets : assignment.divideBuckets(parallelism)) {
        SplittableRandom subtaskRandom = random.split();
        threads.execute(() -> {
          while (isRunning(getLeastPosition(buckets))) {
            context.tryOperation(NAME, () -> readUntilCrash(buckets, subtaskRandom));
          }
        });
      }
    }
  }

  private long getLeastPosition(List<Integer> buckets) {
    return buckets.stream().mapToLong(positions::get).min().orElseThrow();
  }

  private boolean isRunning(long position) {
    return position < context.getFinalSnapshotId()
        && context.history.getTimeMicros() < rescaleMicros;
  }

  private List<Integer> listSlowestBuckets(List<Integer> buckets) {
    long position = getLeastPosition(buckets);
    return buckets.stream().filter(bucket -> positions.get(bucket) == position).toList();
  }

  /** Reads the buckets with the least position, at most until they reach that of another. */
  private void readUntilCrash(List<Integer> assignedBuckets, SplittableRandom subtaskRandom) {
    List<Integer> buckets = listSlowestBuckets(assignedBuckets);
    boolean isProjected = subtaskRandom.nextBoolean();
    ChangelogRequest request =
        ChangelogRequest.startAfter(getLeastPosition(buckets))
            .withColumns(isProjected ? ArrowRows.PROJECTION : null)
            .withBuckets(buckets);
    try (ChangelogReader reader = context.table.openChangelogReader(request)) {
      ChangeDigester digester = new ChangeDigester();
      while (isRunning(reader.getPosition())
          && buckets.equals(listSlowestBuckets(assignedBuckets))) {
        ChangelogBatch batch = reader.readBatch(Duration.ofMillis(200));
        if (batch == null) {
          continue;
        }
        if (subtaskRandom.nextInt(MEAN_BATCH_COUNT_BEFORE_CRASH) == 0) {
          return;
        }
        StreamClient.digestBatch(
            batch, isProjected, digester, context.inheritedValues::recordValue);
        if (batch.isEndOfSnapshot()) {
          context.history.recordEvent(
              new Event.BucketsDelivered(
                  buckets,
                  context.history.getTimeMicros(),
                  batch.snapshotId(),
                  digester.getDigest()));
          buckets.forEach(bucket -> positions.set(bucket, batch.snapshotId()));
          digester = new ChangeDigester();
        }
      }
    }
  }
}
