package io.foldlake.benchmarks.shapes;

import io.foldlake.benchmarks.driver.TaskGroup;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.workload.Hashing;
import io.foldlake.client.TableWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The writers of one shape, and what they measure. Times are relative to their start. */
final class ShapeTraffic {
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final ShapeTable table;
  private final Shape shape;
  private final Shape.Load load;
  private final int keyCount;
  private final long seed;
  private final RunClock clock = new RunClock(0, RunClock.getLocalMicros());
  private final AtomicLong nextChangeIndex = new AtomicLong();
  private final List<Sample> samples = Collections.synchronizedList(new ArrayList<>());
  private volatile boolean isStopping;

  /** An acknowledged commit. */
  record Sample(int writerIndex, int rowCount, long scheduledMicros, long acknowledgedMicros) {
    long getLatencyMicros() {
      return acknowledgedMicros - scheduledMicros;
    }
  }

  /** A bulk load ends after {@code keyCount} rows, and any other shape at {@link #stopWriters}. */
  ShapeTraffic(ShapeTable table, Shape shape, Shape.Load load, int keyCount, long seed) {
    this.table = table;
    this.shape = shape;
    this.load = load;
    this.keyCount = keyCount;
    this.seed = seed;
  }

  RunClock getClock() {
    return clock;
  }

  List<CompletableFuture<Void>> startWriters(TaskGroup tasks) {
    return IntStream.range(0, load.writerCount())
        .mapToObj(index -> tasks.startTask("writer-" + index, () -> runWriter(index)))
        .toList();
  }

  void stopWriters() {
    isStopping = true;
  }

  /** Returns the commits in the order of their acknowledgements. */
  List<Sample> getSamples() {
    return List.copyOf(samples).stream()
        .sorted(Comparator.comparingLong(Sample::acknowledgedMicros))
        .toList();
  }

  private void runWriter(int writerIndex) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(Hashing.mixBits(seed + writerIndex));
    Deque<CompletableFuture<?>> inFlight = new ArrayDeque<>();
    try (TableWriter writer = table.getTable().openWriter();
        VectorSchemaRoot batch = table.createBatch(load.maxRowCount())) {
      for (long commitIndex = writerIndex; !isStopping; commitIndex += load.writerCount()) {
        if (inFlight.size() == load.maxInFlightCount()) {
          inFlight.removeFirst().join();
        }
        int[] keys = generateKeys(random);
        if (keys.length == 0) {
          break;
        }
        long scheduledMicros =
            load.commitsPerSecond() == 0
                ? clock.getElapsedMicros()
                : commitIndex * MICROS_PER_SECOND / load.writerCount() / load.commitsPerSecond();
        clock.waitUntil(scheduledMicros);
        inFlight.addLast(
            table
                .commitKeys(writer, batch, keys)
                .thenAccept(localMicros ->
                    samples.add(
                        new Sample(
                            writerIndex,
                            keys.length,
                            scheduledMicros,
                            localMicros - clock.startLocalMicros()))));
      }
      inFlight.forEach(CompletableFuture::join);
    }
  }

  private int[] generateKeys(SplittableRandom random) {
    int rowCount = random.nextInt(load.minRowCount(), load.maxRowCount() + 1);
    long firstIndex = nextChangeIndex.getAndAdd(rowCount);
    int[] keys =
        new int
            [shape == Shape.BULK_LOAD ? Math.clamp(keyCount - firstIndex, 0, rowCount) : rowCount];
    Arrays.setAll(keys, index -> shape.generateKey(firstIndex + index, keyCount, random));
    return keys;
  }
}
