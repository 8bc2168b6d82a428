package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.MergeRuleBatches;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.CommitResult;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * One open-loop writer. Its commits have a fixed size and fixed send times, staggered among the
 * writers. A commit that the client's in-flight limit delays keeps its scheduled time, and commits
 * that are still unsent when the run ends are never generated.
 */
final class ChangeWriter {
  private static final double COMMIT_INTERVAL_SECONDS = 0.05;
  private static final int MAX_COMMIT_ROW_COUNT = 4096;

  /**
   * The writes of a commit to sampled keys.
   *
   * @param earlierSnapshotId a snapshot that was published before the commit was sent
   */
  private record SentCommit(long earlierSnapshotId, List<Map.Entry<Long, Long>> sampledVersions) {}

  /** The commits of all writers of one driver. Thread-safe. */
  static final class Statistics {
    final LatencySeries latencies = new LatencySeries();
    private final long[] changeCounts;
    private final long[] gapMicros;
    private final List<KeyEvent> sampledWrites = new ArrayList<>();
    private final Set<SentCommit> unacknowledgedCommits =
        Collections.newSetFromMap(new IdentityHashMap<>());

    /** The last element of each array stands for the time after the run. */
    Statistics(int totalSeconds) {
      changeCounts = new long[totalSeconds + 1];
      gapMicros = new long[totalSeconds + 1];
    }

    synchronized long[] getChangeCounts() {
      return changeCounts.clone();
    }

    /**
     * Returns by second the longest time between two acknowledgements of one writer that ended in
     * it.
     */
    synchronized long[] getGapMicros() {
      return gapMicros.clone();
    }

    synchronized List<KeyEvent> getSampledWrites() {
      return List.copyOf(sampledWrites);
    }

    /**
     * Returns for each sampled key of a commit without an acknowledgement the last snapshot that
     * certainly lacks that commit. A later snapshot may or may not contain it.
     */
    synchronized Map<Long, Long> getLastKnownSnapshotIds() {
      Map<Long, Long> snapshotIds = new HashMap<>();
      for (SentCommit commit : unacknowledgedCommits) {
        commit.sampledVersions.forEach(
            write -> snapshotIds.merge(write.getKey(), commit.earlierSnapshotId, Math::min));
      }
      return snapshotIds;
    }

    private synchronized void recordSend(SentCommit commit) {
      unacknowledgedCommits.add(commit);
    }

    private synchronized void recordCommit(
        long nowMicros, long previousMicros, int rowCount, CommitResult result, SentCommit commit) {
      unacknowledgedCommits.remove(commit);
      int second = Math.clamp(nowMicros / 1_000_000, 0, changeCounts.length - 1);
      changeCounts[second] += rowCount;
      gapMicros[second] = Math.max(gapMicros[second], nowMicros - previousMicros);
      commit.sampledVersions.forEach(write ->
          sampledWrites.add(
              new KeyEvent(
                  write.getKey(), result.snapshotId(), result.commitIndex(), write.getValue())));
    }
  }

  private final TrafficContext context;
  private final Statistics statistics;
  private final int writerIndex;
  private final int commitRowCount;
  private final double microsPerChange;
  private final LongArrayList scheduledMicros = new LongArrayList();
  private final LongArrayList snapshotIds = new LongArrayList();
  private long acknowledgedMicros;
  private long sentCount;
  private volatile long endMicros;

  ChangeWriter(TrafficContext context, Statistics statistics, int writerIndex) {
    this.context = context;
    this.statistics = statistics;
    this.writerIndex = writerIndex;
    double changesPerSecond =
        (double) context.workload().traffic().changesPerSecond() / context.workload().writerCount();
    commitRowCount =
        Math.clamp(Math.round(changesPerSecond * COMMIT_INTERVAL_SECONDS), 1, MAX_COMMIT_ROW_COUNT);
    microsPerChange = 1e6 / changesPerSecond;
    endMicros = context.workload().schedule().getTotalMicros();
  }

  /** Moves the end of the writer's schedule. Called from any thread. */
  void setEndMicros(long elapsedMicros) {
    endMicros = elapsedMicros;
  }

  /** Returns when the schedule has ended and every sent commit is acknowledged. */
  void writeChanges(Table table, BufferAllocator allocator, RunClock clock)
      throws InterruptedException, ExecutionException {
    Workload workload = context.workload();
    ChangeGenerator generator = context.createGenerator(writerIndex);
    KeySample sample = workload.createKeySample();
    Deque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
    try (TableWriter writer = table.openWriter();
        ShipmentBatchBuilder builder =
            new ShipmentBatchBuilder(allocator, workload.traffic().seed(), commitRowCount)) {
      for (;
          Math.max(getSendMicros(sentCount), clock.getElapsedMicros()) < endMicros;
          sentCount++) {
        long sendMicros = getSendMicros(sentCount);
        List<Map.Entry<Long, Long>> sampledVersions = new ArrayList<>();
        for (int laterCount = commitRowCount - 1; laterCount >= 0; laterCount--) {
          generator.generateChange();
          long version =
              clock.startEpochMicros() + sendMicros - (long) (laterCount * microsPerChange);
          builder.appendChange(generator.getKey(), version, generator.isDelete());
          if (sample.containsKey(generator.getKey())) {
            sampledVersions.add(
                Map.entry(
                    generator.getKey(),
                    sample
                        .mergeRule()
                        .encodeWrite(
                            workload.traffic().seed(),
                            generator.getKey(),
                            version,
                            generator.isDelete())));
          }
        }
        VectorSchemaRoot batch =
            MergeRuleBatches.selectSentColumns(sample.mergeRule(), builder.buildBatch());
        clock.waitUntil(sendMicros);
        SentCommit sent = new SentCommit(context.acknowledgedSnapshotId().get(), sampledVersions);
        statistics.recordSend(sent);
        inFlight.addLast(
            writer
                .commitRowsAsync(batch)
                .thenAccept(
                    result -> recordCommit(sendMicros, clock.getElapsedMicros(), result, sent)));
        while (!inFlight.isEmpty() && inFlight.getFirst().isDone()) {
          inFlight.removeFirst().get();
        }
      }
      for (CompletableFuture<Void> commit : inFlight) {
        commit.get();
      }
    }
  }

  private long getSendMicros(long commitIndex) {
    double commitPosition =
        (double) commitIndex + (double) writerIndex / context.workload().writerCount();
    return (long) (commitPosition * commitRowCount * microsPerChange);
  }

  /**
   * Records a lower bound for each scheduled commit that was never sent, so that overload cannot
   * improve a percentile. Call it after the writer has stopped.
   */
  synchronized void recordUnsentCommits(LatencySeries latencies) {
    for (long index = sentCount; getSendMicros(index) < endMicros; index++) {
      latencies.recordLatency(
          getSendMicros(index), Math.max(endMicros, acknowledgedMicros) - getSendMicros(index));
    }
  }

  private synchronized void recordCommit(
      long sendMicros, long nowMicros, CommitResult result, SentCommit commit) {
    scheduledMicros.add(sendMicros);
    snapshotIds.add(result.snapshotId());
    context.acknowledgedSnapshotId().accumulate(result.snapshotId());
    statistics.latencies.recordLatency(sendMicros, nowMicros - sendMicros);
    statistics.recordCommit(nowMicros, acknowledgedMicros, commitRowCount, result, commit);
    acknowledgedMicros = nowMicros;
  }

  /**
   * Records for each acknowledged commit the time from its scheduled send to the delivery of its
   * snapshot.
   *
   * @param deliveredMicros by snapshot after the base snapshot, when the slowest reader had decoded
   *     it
   */
  synchronized void recordDeliveries(long[] deliveredMicros, LatencySeries deliveries) {
    for (int i = 0; i < snapshotIds.size(); i++) {
      int snapshotIndex = (int) (snapshotIds.getLong(i) - context.baseSnapshotId() - 1);
      if (snapshotIndex < deliveredMicros.length) {
        deliveries.recordLatency(
            scheduledMicros.getLong(i),
            deliveredMicros[snapshotIndex] - scheduledMicros.getLong(i));
      }
    }
    if (deliveredMicros.length > 0) {
      recordUnsentCommits(deliveries);
    }
  }
}
