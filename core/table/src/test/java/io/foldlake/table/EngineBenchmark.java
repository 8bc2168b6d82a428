package io.foldlake.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.TableEngine.CompactionTask;
import io.foldlake.table.files.BucketPreloader;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures the engine on one thread, without a network or a disk. Arguments: row count, bucket
 * count, changes per snapshot, snapshot count, cache MiB, hot fraction, Zipf exponent,
 * max_sorted_runs, and optionally a directory for row files, which are read past the cache of the
 * operating system.
 */
public final class EngineBenchmark {
  private static final int LOAD_BATCH_ROW_COUNT = 400_000;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private final OffHeapStore store = new OffHeapStore();
  private final Map<String, Long> stageNanos = new LinkedHashMap<>();
  private final List<BucketState> buckets = new ArrayList<>();
  private final TableDefinition definition;
  private final TableEngine engine;
  private final TableMemory memory;
  private List<CompactionTask> tasks = List.of();
  private long snapshotId;
  private long runCountSum;
  private long allocatedBytes;
  private final BucketPreloader preloader;
  private int maxRunCount;

  private EngineBenchmark(int bucketCount, TableMemory memory, String maxSortedRuns) {
    this.memory = memory;
    definition =
        new TableDefinition(
            ShipmentTraffic.SCHEMA,
            bucketCount,
            TableOptions.parseOptions(Map.of("max_sorted_runs", maxSortedRuns)));
    engine = new TableEngine("benchmark", store, memory, new SeededScheduler(1));
    preloader = engine.createPreloader();
    IntStream.range(0, bucketCount)
        .forEach(bucket -> buckets.add(new BucketState(bucket, 0, 0, List.of())));
  }

  public static void main(String[] arguments) {
    long rowCount = Long.parseLong(arguments[0]);
    int changeCount = Integer.parseInt(arguments[2]);
    int snapshotCount = Integer.parseInt(arguments[3]);
    long cacheBytes = Long.parseLong(arguments[4]) << 20;
    try (var scheduler = new SystemScheduler()) {
      TableMemory memory =
          arguments.length > 8
              ? new TableMemory(cacheBytes, openUncachedDisk(Path.of(arguments[8])), scheduler)
              : new TableMemory(cacheBytes);
      var benchmark = new EngineBenchmark(Integer.parseInt(arguments[1]), memory, arguments[7]);
      var traffic =
          new ShipmentTraffic(
              rowCount, Double.parseDouble(arguments[5]), Double.parseDouble(arguments[6]));
      benchmark.measureCommits(
          "load", traffic, (int) (rowCount / LOAD_BATCH_ROW_COUNT), LOAD_BATCH_ROW_COUNT);
      benchmark.measureCommits("warm-up", traffic, snapshotCount / 4, changeCount);
      benchmark.measureCommits("traffic", traffic, snapshotCount, changeCount);
      benchmark.measureReads(traffic);
    }
  }

  private static Disk openUncachedDisk(Path directory) {
    Disk disk = new LocalDisk(directory);
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                method.getName().equals("getCacheableBytes")
                    ? (Object) 0L
                    : method.invoke(disk, arguments));
  }

  private void measureCommits(
      String phase, ShipmentTraffic traffic, int snapshotCount, int changeCount) {
    stageNanos.clear();
    store.writtenBytes.clear();
    store.putCount = 0;
    allocatedBytes = 0;
    runCountSum = 0;
    maxRunCount = 0;
    long startNanos = getOtherThreadNanos();
    for (int snapshot = 0; snapshot < snapshotCount; snapshot++) {
      commitChanges(traffic.generateChanges(changeCount, phase.equals("load")));
    }
    stageNanos.put("gc+jit", getOtherThreadNanos() - startNanos);
    long totalCount = (long) snapshotCount * changeCount;
    stageNanos.put("total", stageNanos.values().stream().mapToLong(Long::longValue).sum());
    stageNanos.replaceAll((stage, nanos) -> nanos / totalCount);
    store.writtenBytes.replaceAll((kind, sizeBytes) -> sizeBytes / totalCount);
    System.out.printf(
        "%s: ns/change %s bytes/change %s objects/snapshot %.1f runs mean %.1f max %d allocated/change %d %s%n",
        phase,
        stageNanos,
        store.writtenBytes,
        (double) store.putCount / snapshotCount,
        (double) runCountSum / snapshotCount / buckets.size(),
        maxRunCount,
        allocatedBytes / totalCount,
        memory.getCounters());
  }

  /**
   * Publishes one snapshot. A compaction is installed two snapshots after its plan, as under load.
   */
  private void commitChanges(ChangeBatch changes) {
    SortedMap<Integer, BucketState> states = new TreeMap<>();
    buckets.forEach(state -> states.put(state.bucket(), state));
    var base = new TableEngine.PrepareBase(definition, ++snapshotId, 0, states);
    var rows =
        List.of(
            new TableEngine.CommitRows(
                changes,
                IntStream.range(0, changes.rows().rowCount()).map(row -> row / 1000).toArray()));
    store.stage = "prepare";
    var chunk = measureStage("prepare", () -> engine.prepareChunk(base, rows));
    measureStage("finish", () -> engine.finishPrepare(base, List.of(chunk)))
        .buckets()
        .forEach(state -> buckets.set(state.bucket(), state));
    store.stage = "merge";
    for (CompactionTask task : tasks) {
      measureStage(
          task.isSmall() ? "small" : "large",
          () -> {
            task.runTask();
            return task;
          });
    }
    tasks =
        measureStage(
            "plan", () -> engine.planCompactions(definition, buckets, 0, 0, _ -> false, Set.of()));
    for (BucketState bucket : buckets) {
      runCountSum += bucket.runs().size();
      maxRunCount = Math.max(maxRunCount, bucket.runs().size());
    }
    if (snapshotId % 16 == 0) {
      store.deleteDeadObjects(buckets);
      preloader.preloadBuckets(definition.schema(), buckets);
    }
  }

  private void measureReads(ShipmentTraffic traffic) {
    long liveCount = buckets.stream().mapToLong(BucketState::liveRowCount).sum();
    long storedCount =
        buckets.stream()
            .flatMap(bucket -> bucket.runs().stream())
            .flatMap(run -> run.slices().stream())
            .mapToLong(Slice::rowCount)
            .sum();
    System.out.printf(
        "stored rows / live rows %.2f, stored bytes / live row %d%n",
        (double) storedCount / liveCount, store.getSizeBytes() / liveCount);
    for (int repetition = 0; repetition < 2; repetition++) {
      stageNanos.clear();
      for (List<Integer> columns :
          List.of(IntStream.range(0, 14).boxed().toList(), List.of(2, 10))) {
        AtomicLong scannedCount = new AtomicLong();
        for (BucketState bucket : buckets) {
          measureStage(
              "scan" + columns.size(),
              () -> {
                engine
                    .scanBucket(definition, bucket, columns, List.of())
                    .forEachRemaining(batch -> scannedCount.addAndGet(batch.rowCount()));
                return bucket;
              });
        }
        assertThat(scannedCount).hasValue(liveCount);
      }
      for (int batch = 0; batch < 500; batch++) {
        RowBatch keys =
            new RowBatch(
                1000,
                List.of(
                    new LongColumn(
                        1000,
                        LongStream.generate(traffic::chooseKey).limit(1000).toArray(),
                        null)));
        measureStage("lookup", () -> engine.lookUpRows(definition, buckets::get, keys));
      }
      stageNanos.replaceAll(
          (stage, nanos) -> (stage.equals("lookup") ? 500_000 : liveCount) * 1_000_000_000 / nanos);
      System.out.println("rows per CPU-second " + stageNanos);
    }
    assertThat(engine.verifyBucket(definition, buckets.getFirst())).isEmpty();
  }

  private <T> T measureStage(String stage, Supplier<T> action) {
    long startNanos = getThreadNanos() - store.putNanos;
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    T result = action.get();
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    stageNanos.merge(stage, getThreadNanos() - store.putNanos - startNanos, Long::sum);
    return result;
  }

  private static long getThreadNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  private static long getOtherThreadNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - getThreadNanos();
  }

  /** Keeps objects outside the heap, as a disk would, and accounts for the time of its writes. */
  private static final class OffHeapStore implements ObjectStore {
    private record StoredObject(Arena arena, ByteBuffer content, int sweepCount) {}

    private final Map<String, StoredObject> objects = new ConcurrentHashMap<>();
    private final Map<String, Long> writtenBytes = new TreeMap<>();
    private String stage = "";
    private long putNanos;
    private int putCount;
    private int sweepCount;

    @Override
    @SuppressWarnings("MustBeClosedChecker") // Closed by delete.
    public void put(String name, List<ByteBuffer> content) {
      long startNanos = getThreadNanos();
      int sizeBytes = content.stream().mapToInt(ByteBuffer::remaining).sum();
      String kind = name.substring(name.lastIndexOf('.') + 1);
      writtenBytes.merge(kind.equals("parquet") ? stage : kind, (long) sizeBytes, Long::sum);
      putCount++;
      Arena arena = Arena.ofShared();
      ByteBuffer copy = arena.allocate(sizeBytes).asByteBuffer();
      content.forEach(buffer -> copy.put(buffer.duplicate()));
      objects.put(name, new StoredObject(arena, copy.flip(), sweepCount));
      putNanos += getThreadNanos() - startNanos;
    }

    @Override
    public ByteBuffer readRange(String name, long offset, int length) {
      return ByteBuffer.allocate(length)
          .put(objects.get(name).content().slice((int) offset, length))
          .flip();
    }

    @Override
    public ByteBuffer readObject(String name) {
      return readRange(name, 0, objects.get(name).content().remaining());
    }

    @Override
    public void delete(Collection<String> names) {
      names.forEach(name -> objects.remove(name).arena().close());
    }

    @Override
    public List<String> list(String namespace) {
      return objects.keySet().stream().sorted().toList();
    }

    long getSizeBytes() {
      return objects.values().stream().mapToLong(object -> object.content().remaining()).sum();
    }

    /**
     * Spares the objects written since the last call, which can be outputs that await installation.
     */
    void deleteDeadObjects(List<BucketState> buckets) {
      Set<String> liveNames = new HashSet<>();
      for (SortedRun run : buckets.stream().flatMap(bucket -> bucket.runs().stream()).toList()) {
        run.slices().forEach(slice -> liveNames.add(slice.file().getName("benchmark")));
        run.positionLists().forEach(list -> liveNames.add(list.file().getName("benchmark")));
      }
      delete(
          objects.keySet().stream()
              .filter(
                  name -> !liveNames.contains(name) && objects.get(name).sweepCount() < sweepCount)
              .toList());
      sweepCount++;
    }
  }
}
