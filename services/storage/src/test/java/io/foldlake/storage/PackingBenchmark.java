package io.foldlake.storage;

import com.sun.management.OperatingSystemMXBean;
import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Measures one storage node with small objects. The arguments are an empty directory and either
 * {@code rounds SECONDS}, for the objects of a busy table, or {@code count OBJECT_COUNT}.
 */
final class PackingBenchmark {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final String NAMESPACE = "0123456789abcdef";
  private static final int ROUNDS_PER_SECOND = 5;
  private static final int OBJECTS_PER_ROUND = 9;

  private PackingBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path root = Path.of(arguments[0]);
    if (arguments[1].equals("rounds")) {
      measureRounds(root, Integer.parseInt(arguments[2]));
    } else {
      measureListing(root, Integer.parseInt(arguments[2]));
    }
  }

  /**
   * A third of the objects are changelog files, which stay. Of the others, 2% stay, and the rest
   * are deleted after 30 to 120 s. The figures cover the second half of the time.
   */
  private static void measureRounds(Path root, int seconds) throws IOException {
    try (var cluster = new StorageTestCluster(root, 1, 1)) {
      TestNode node = cluster.getNode("n0");
      node.disk.tracksUnsyncedWrites = false;
      var random = new SplittableRandom(1);
      ByteBuffer content = StorageTestCluster.createContent("", 400_000);
      NavigableMap<Integer, List<String>> namesByExpiryRound = new TreeMap<>();
      int roundCount = seconds * ROUNDS_PER_SECOND;
      long startNanos = System.nanoTime();
      long cpuNanos = 0;
      long writtenBytes = 0;
      long putBytes = 0;
      long putNanos = 0;
      for (int round = 0; round < roundCount; round++) {
        if (round == roundCount / 2) {
          cpuNanos = -SYSTEM.getProcessCpuTime();
          writtenBytes = -readWrittenBytes();
          putBytes = 0;
          putNanos = 0;
          node.disk.syncCount.set(0);
        }
        List<CompletableFuture<Long>> puts = new ArrayList<>();
        for (int index = 0; index < OBJECTS_PER_ROUND; index++) {
          String name = createName(random, index % 3 == 0 ? "changelog" : "parquet");
          ByteBuffer part = content.slice(0, (int) (20_000 * Math.pow(20, random.nextDouble())));
          putBytes += part.remaining();
          if (index % 3 != 0 && random.nextInt(50) != 0) {
            namesByExpiryRound
                .computeIfAbsent(
                    round + ROUNDS_PER_SECOND * random.nextInt(30, 120), _ -> new ArrayList<>())
                .add(name);
          }
          // Three owners each send three objects at once.
          node.scheduler.sleep(Duration.ofMillis(index % 3 == 0 ? random.nextInt(20) : 0));
          puts.add(node.scheduler.submit(() -> timePut(node.store, name, part)));
        }
        putNanos += puts.stream().mapToLong(CompletableFuture::join).sum();
        if (round % (4 * ROUNDS_PER_SECOND) == 0) {
          var expired = namesByExpiryRound.headMap(round);
          node.store.delete(expired.values().stream().flatMap(List::stream).toList());
          expired.clear();
        }
        long dueNanos = startNanos + (round + 1) * 1_000_000_000L / ROUNDS_PER_SECOND;
        node.scheduler.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
      }
      double putCount = (roundCount - roundCount / 2) * (double) OBJECTS_PER_ROUND;
      System.out.printf(
          "per put: %.0f us CPU, %.0f us elapsed, %.2f syncs; written/put bytes %.3f; %d MB live, %d MB in files%n",
          (cpuNanos + SYSTEM.getProcessCpuTime()) / putCount / 1e3,
          putNanos / putCount / 1e3,
          node.disk.syncCount.get() / putCount,
          (double) (writtenBytes + readWrittenBytes()) / putBytes,
          node.storage.getStatus().usedBytes() / 1_000_000,
          sumFileBytes(root) / 1_000_000);
    }
  }

  private static long timePut(ObjectStore store, String name, ByteBuffer content) {
    long startNanos = System.nanoTime();
    store.put(name, List.of(content));
    return System.nanoTime() - startNanos;
  }

  private static long readWrittenBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("write_bytes"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static long sumFileBytes(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }

  private static String createName(SplittableRandom random, String extension) {
    return "%s/%d/1-%016x.%s"
        .formatted(NAMESPACE, random.nextInt(256), random.nextLong(), extension);
  }

  private static void measureListing(Path root, int count) throws IOException {
    long startNanos = System.nanoTime();
    fillDirectory(root.resolve("n0"), count, 400);
    startNanos = printStep("fill", startNanos, root);
    try (var cluster = new StorageTestCluster(root, 1, 1)) {
      TestNode node = cluster.getNode("n0");
      startNanos = printStep("start", startNanos, root);
      StorageTestCluster.waitUntil(
          "the first repair pass", () -> !node.storage.getStatus().isCountOutdated());
      startNanos = printStep("repair pass", startNanos, root);
      var listedCount = new AtomicLong();
      node.store.visitPages(NAMESPACE, page -> listedCount.addAndGet(page.names().size()));
      startNanos = printStep("list " + listedCount, startNanos, root);
      node.store.visitPages(NAMESPACE, page -> node.store.delete(page.names()));
      node.runMaintenance();
      var _ = printStep("delete", startNanos, root);
    }
  }

  private static long printStep(String label, long startNanos, Path root) throws IOException {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.gc();
    System.out.printf(
        "%-14s %6.1f s, %4d MB of heap, %d kB in files%n",
        label,
        seconds,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
        sumFileBytes(root) / 1000);
    return System.nanoTime();
  }

  /** Stores the same {@code count} objects on every call, without a sync for each. */
  static void fillDirectory(Path directory, int count, int sizeBytes) throws IOException {
    var random = new SplittableRandom(1);
    try (var scheduler = new SystemScheduler()) {
      var objects =
          new LocalObjects(
              scheduler,
              new LocalDisk(directory),
              new LocalObjects.Listeners(() -> {}, () -> {}, _ -> {}));
      Map<String, List<ByteBuffer>> bodies = new HashMap<>();
      for (int index = 1; index <= count; index++) {
        String name = createName(random, "changelog");
        RemoteFiles.Content file =
            new EncodedObject(name, List.of(ByteBuffer.allocate(sizeBytes))).getFileContent();
        bodies.put(name, List.of(ByteBuffer.wrap(file.encodeRange(0, file.getSizeBytes()))));
        if (bodies.size() == 1000 || index == count) {
          objects.packBodies(bodies);
          bodies.clear();
        }
      }
      objects.closeFiles();
    }
  }
}
