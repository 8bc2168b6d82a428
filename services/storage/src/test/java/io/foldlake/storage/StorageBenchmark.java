package io.foldlake.storage;

import com.sun.management.OperatingSystemMXBean;
import io.foldlake.store.ObjectStore;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Prints the process CPU time of puts and reads, for all nodes together, with one replica and with
 * three of four nodes. The argument is an empty directory on the disk to measure.
 */
final class StorageBenchmark {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final int LARGE_BYTES = 64 << 20;

  private StorageBenchmark() {}

  public static void main(String[] arguments) {
    for (int replicaCount : new int[] {1, 3}) {
      Path root = Path.of(arguments[0], "replicas-" + replicaCount);
      try (var cluster = new StorageTestCluster(root, replicaCount == 1 ? 1 : 4, replicaCount)) {
        cluster.nodes.values().forEach(node -> node.disk.tracksUnsyncedWrites = false);
        // The first two rounds warm up the JIT compiler.
        for (int round = 0; round < 5; round++) {
          System.out.printf("replicaCount=%d round=%d%n", replicaCount, round);
          for (int sizeBytes : new int[] {4096, 256 << 10, 4 << 20, LARGE_BYTES}) {
            measurePuts(cluster.getNode("n0").store, "r" + round + "-" + sizeBytes, sizeBytes);
          }
          measureReads(cluster, "t/0/r" + round, replicaCount > 1);
        }
      }
    }
  }

  private static void measurePuts(ObjectStore store, String prefix, int sizeBytes) {
    List<ByteBuffer> content = List.of(StorageTestCluster.createContent(prefix, sizeBytes));
    List<String> names = new ArrayList<>();
    measureOperations(
        "put",
        sizeBytes,
        Math.min(1500, (512 << 20) / sizeBytes),
        index -> {
          names.add("t/" + store.chooseLocalPlacementKey("t") + "/" + prefix + "-" + index);
          store.put(names.getLast(), content);
          // Expiry deletes as many objects as are written, in batches.
          if (names.size() == 100) {
            store.delete(names);
            names.clear();
          }
        });
    store.delete(names);
  }

  private static void measureReads(
      StorageTestCluster cluster, String name, boolean includesRemote) {
    ObjectStore local = cluster.getReplicas(name).getFirst().store;
    local.put(name, List.of(StorageTestCluster.createContent(name, LARGE_BYTES)));
    SplittableRandom random = new SplittableRandom(1);
    measureOperations(
        "local read",
        256,
        400_000,
        _ -> local.readRange(name, random.nextInt(LARGE_BYTES - 256), 256));
    measureOperations(
        "local read", 1 << 20, 2000, index -> local.readRange(name, (index % 64L) << 20, 1 << 20));
    if (includesRemote) {
      ObjectStore remote = cluster.getNonReplica(name).store;
      measureOperations(
          "remote read",
          256,
          8000,
          _ -> remote.readRange(name, random.nextInt(LARGE_BYTES - 256), 256));
      measureOperations(
          "remote read",
          1 << 20,
          500,
          index -> remote.readRange(name, (index % 64L) << 20, 1 << 20));
    }
    local.delete(List.of(name));
  }

  private static void measureOperations(
      String label, int sizeBytes, int count, IntConsumer operation) {
    long startCpuNanos = SYSTEM.getProcessCpuTime();
    long startNanos = System.nanoTime();
    IntStream.range(0, count).forEach(operation);
    double cpuNanos = (double) (SYSTEM.getProcessCpuTime() - startCpuNanos) / count;
    System.out.printf(
        "%-12s %9d bytes: %10.1f us CPU, %7.2f ns a byte, %10.1f us elapsed%n",
        label,
        sizeBytes,
        cpuNanos / 1e3,
        cpuNanos / sizeBytes,
        (System.nanoTime() - startNanos) / 1e3 / count);
  }
}
