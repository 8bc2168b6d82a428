package io.foldlake.benchmarks.peers;

import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.benchmarks.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongToIntFunction;

/**
 * Generates a workload's changes on schedule and queues them for a peer's writers, each of which
 * owns whole buckets. It stands in for a stream job's source and shuffle, whose CPU time is not
 * charged to the peer.
 */
public final class ChangeRouter {
  private static final long TICK_MICROS = 10_000;

  /** 30 seconds of ticks, after which a slow writer blocks the router. */
  private static final int QUEUE_CAPACITY = 3000;

  /** Follows the last changes of every queue. The router queues no other empty array. */
  public static final long[] END = new long[0];

  private final Workload workload;
  private final LongToIntFunction findWriterIndex;
  private final List<BlockingQueue<long[]>> queues = new ArrayList<>();
  private final Map<Long, Long> sampledVersions = new HashMap<>();
  private volatile long cpuNanos;

  /** {@code findWriterIndex} maps a key to a writer, and is called by one thread. */
  public ChangeRouter(Workload workload, int writerCount, LongToIntFunction findWriterIndex) {
    this.workload = workload;
    this.findWriterIndex = findWriterIndex;
    for (int i = 0; i < writerCount; i++) {
      queues.add(new LinkedBlockingQueue<>(QUEUE_CAPACITY));
    }
  }

  /**
   * Returns a writer's queue. Each element holds pairs of a key and a version, which is negated for
   * a delete.
   */
  public BlockingQueue<long[]> getQueue(int writerIndex) {
    return queues.get(writerIndex);
  }

  /** Runs until the schedule ends. */
  public void routeChanges(RunClock clock) throws InterruptedException {
    Traffic traffic = workload.traffic();
    KeySample sample = workload.createKeySample();
    ChangeGenerator generator = new ChangeGenerator(traffic, traffic.rowCount(), 0, 1);
    List<LongArrayList> pending = queues.stream().map(_ -> new LongArrayList()).toList();
    long endMicros = workload.schedule().getTotalMicros();
    long changeIndex = 0;
    for (long tickMicros = TICK_MICROS;
        tickMicros <= endMicros && clock.getElapsedMicros() < endMicros;
        tickMicros += TICK_MICROS) {
      clock.waitUntil(tickMicros);
      for (; changeIndex < traffic.changesPerSecond() * tickMicros / 1_000_000; changeIndex++) {
        generator.generateChange();
        long key = generator.getKey();
        long version =
            clock.startEpochMicros() + changeIndex * 1_000_000 / traffic.changesPerSecond();
        LongArrayList changes = pending.get(findWriterIndex.applyAsInt(key));
        changes.add(key);
        changes.add(generator.isDelete() ? -version : version);
        if (sample.containsKey(key)) {
          sampledVersions.put(key, generator.isDelete() ? KeyEvent.ABSENT : version);
        }
      }
      for (int i = 0; i < queues.size(); i++) {
        if (!pending.get(i).isEmpty()) {
          queues.get(i).put(pending.get(i).toLongArray());
          pending.get(i).clear();
        }
      }
      cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
    for (BlockingQueue<long[]> queue : queues) {
      queue.put(END);
    }
  }

  public double getCpuSeconds() {
    return (double) cpuNanos / 1e9;
  }

  /**
   * Returns the last version of each sampled key that was written. Valid after {@link
   * #routeChanges}.
   */
  public Map<Long, Long> getSampledVersions() {
    return sampledVersions;
  }

  /** Adds a violation for each of {@link #getSampledVersions} that {@code actual} lacks. */
  public void checkVersions(String source, Map<Long, Long> actual, Violations violations) {
    sampledVersions.forEach((key, version) ->
        violations.checkEqual(
            "The last version of key=%d in %s".formatted(key, source),
            version,
            actual.getOrDefault(key, KeyEvent.ABSENT)));
  }
}
