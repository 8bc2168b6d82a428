package io.foldlake.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.NettyTransport;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.SystemScheduler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures three coordinator processes on loopback.
 *
 * <p>Arguments: an empty directory, the first of ten free ports, and {@code latency}, {@code
 * failover}, {@code faults} or {@code scale}.
 */
public final class CoordinatorBenchmark implements AutoCloseable {
  private static final RpcMethod<ReadTask, Latencies> READ_TABLE =
      new RpcMethod<>("benchmark.readTable", ReadTask.class, Latencies.class);

  record ReadTask(String tableId, int readCount) {}

  record Latencies(double medianMillis, double p99Millis, double maxMillis) {
    static Latencies summarizeNanos(LongStream nanos) {
      long[] sorted = nanos.sorted().toArray();
      return new Latencies(
          sorted[sorted.length / 2] / 1e6,
          sorted[sorted.length * 99 / 100] / 1e6,
          sorted[sorted.length - 1] / 1e6);
    }
  }

  private final Path root;
  private final int firstPort;
  private final Process[] processes = new Process[3];
  private final SystemScheduler scheduler = new SystemScheduler();
  private final NettyTransport transport;
  private final CoordinatorClient client;
  private final ClusterMembership membership;

  private CoordinatorBenchmark(Path root, int firstPort, int nodeIndex) {
    this.root = root;
    this.firstPort = firstPort;
    transport = new NettyTransport("127.0.0.1", firstPort + nodeIndex, scheduler);
    client = new CoordinatorClient(transport, scheduler, listAddresses());
    membership = startMembership(client, "n" + nodeIndex, transport);
    transport.register(
        READ_TABLE, task -> measureCalls(task.readCount(), _ -> client.getTable(task.tableId())));
  }

  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    int firstPort = Integer.parseInt(arguments[1]);
    int nodeIndex = arguments[2].equals("member") ? Integer.parseInt(arguments[3]) : 3;
    try (CoordinatorBenchmark node = new CoordinatorBenchmark(root, firstPort, nodeIndex)) {
      switch (arguments[2]) {
        case "member" -> {
          CoordinatorServer.start(
              node.transport,
              node.scheduler,
              root.resolve("n" + nodeIndex),
              "n" + nodeIndex,
              node.listAddresses(),
              3);
          // Runs until the parent process ends and so closes this stream.
          System.in.transferTo(System.out);
        }
        case "latency" -> node.measureLatency(node.startGroup());
        case "failover" -> node.measureFailover(node.startGroup());
        case "faults" -> node.checkFaults(node.startGroup());
        case "scale" -> node.measureScale(node.startGroup());
        default -> throw new IllegalArgumentException("Unknown mode=" + arguments[2]);
      }
    }
  }

  private static ClusterMembership startMembership(
      CoordinatorClient client, String nodeId, Transport transport) {
    ClusterMembership membership =
        ClusterMembership.start(
            client,
            new NodeInfo(
                nodeId,
                transport.getLocalAddress(),
                null,
                List.of(NodeRole.STORAGE),
                nodeId,
                false));
    membership.setStorageStatus(
        new StorageStatus(
            1L << 41, 1L << 32, 1L << 40, 1L << 30, 1_000, 0, 0, false, 0, 0, false, false, 0,
            false));
    return membership;
  }

  private List<String> listAddresses() {
    return IntStream.range(0, 3).mapToObj(index -> "127.0.0.1:" + (firstPort + index)).toList();
  }

  private void startMember(int index) throws IOException {
    processes[index] =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx512m",
                "-XX:ActiveProcessorCount=4",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                root.toString(),
                "" + firstPort,
                "member",
                "" + index)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  private String startGroup() throws IOException {
    long startNanos = System.nanoTime();
    for (int index = 0; index < 3; index++) {
      startMember(index);
    }
    TestNetwork.waitUntil(
        "4 nodes are alive",
        () -> membership.getView().listLiveNodes(NodeRole.STORAGE).size() == 4);
    System.out.printf("formation: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    return client.createTable("orders", new byte[1_000]).tableId();
  }

  private int findLeaderIndex() {
    return Integer.parseInt(client.getClusterStatus().leaderNodeId().substring(1));
  }

  private long getCpuNanos(int index) {
    return index < 3
        ? processes[index].info().totalCpuDuration().orElseThrow().toNanos()
        : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private long getTotalCpuNanos() {
    return IntStream.range(0, 4).mapToLong(this::getCpuNanos).sum();
  }

  private static Latencies measureCalls(int callCount, IntConsumer makeCall) {
    return Latencies.summarizeNanos(
        IntStream.range(0, callCount)
            .mapToLong(index -> {
              long startNanos = System.nanoTime();
              makeCall.accept(index);
              return System.nanoTime() - startNanos;
            }));
  }

  private void printMeasurement(String name, int callCount, Supplier<Latencies> measure) {
    long startCpuNanos = getTotalCpuNanos();
    Latencies latencies = measure.get();
    System.out.printf(
        "%s: %s, %d us of CPU each%n",
        name, latencies, (getTotalCpuNanos() - startCpuNanos) / callCount / 1_000);
  }

  private void measureLatency(String tableId) {
    for (int round = 0; round < 4; round++) {
      int head = round * 2_000;
      printMeasurement(
          "updateHead",
          2_000,
          () ->
              measureCalls(
                  2_000, index -> client.updateHead(tableId, 0, head + index + 1, "manifest", 0)));
      int leaderIndex = findLeaderIndex();
      new TreeMap<>(
              Map.of("leader", leaderIndex, "follower", (leaderIndex + 1) % 3, "other node", 3))
          .forEach((role, index) ->
              printMeasurement(
                  "getTable on " + role,
                  20_000,
                  () ->
                      transport
                          .call(
                              "127.0.0.1:" + (firstPort + index),
                              READ_TABLE,
                              new ReadTask(tableId, 20_000),
                              Duration.ofMinutes(5))
                          .join()));
    }
    scheduler.sleep(Duration.ofSeconds(5));
    long startCpuNanos = getTotalCpuNanos();
    scheduler.sleep(Duration.ofSeconds(15));
    System.out.printf(
        "idle: %.1f%% of one core in 4 processes%n", (getTotalCpuNanos() - startCpuNanos) / 15e7);
  }

  private void measureFailover(String tableId) throws IOException, InterruptedException {
    for (int trial = 0; trial < 20; trial++) {
      String signal = trial % 2 == 0 ? "KILL" : "STOP";
      boolean isLeader = trial < 16;
      TestNetwork.waitUntil(
          "no node is suspected",
          () -> client.getClusterStatus().view().suspectedNodeIds().isEmpty());
      scheduler.sleep(Duration.ofSeconds(3));
      int index = (findLeaderIndex() + (isLeader ? 0 : 1)) % 3;
      sendSignal(signal, index);
      long startNanos = System.nanoTime();
      client.updateHead(tableId, 0, trial + 1, "manifest", 0);
      long commitNanos = System.nanoTime() - startNanos;
      TestNetwork.waitUntil(
          "the node is suspected", () -> !membership.getView().isAlive("n" + index));
      System.out.printf(
          "%s %s: commit after %d ms, suspected=%s after %d ms%n",
          signal,
          isLeader ? "leader" : "follower",
          commitNanos / 1_000_000,
          membership.getView().suspectedNodeIds(),
          (System.nanoTime() - startNanos) / 1_000_000);
      if (signal.equals("KILL")) {
        processes[index].waitFor();
        startMember(index);
      } else {
        sendSignal("CONT", index);
      }
    }
  }

  /** Pauses, kills and empties members while 4 tables commit, and checks every commit and read. */
  private void checkFaults(String tableId) throws IOException, InterruptedException {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    AtomicLong maxGapNanos = new AtomicLong();
    List<CompletableFuture<Long>> writers =
        IntStream.range(0, 4)
            .mapToObj(index ->
                scheduler.submit(() -> commitAndVerify("table-" + index, isRunning, maxGapNanos)))
            .toList();
    SplittableRandom random = new SplittableRandom(firstPort);
    for (int trial = 0; trial < 20; trial++) {
      scheduler.sleep(Duration.ofSeconds(1));
      String fault = List.of("pause", "pause", "pause", "kill", "empty").get(random.nextInt(5));
      int leaderIndex = findLeaderIndex();
      int index = (leaderIndex + (random.nextInt(4) == 0 ? 1 : 0)) % 3;
      maxGapNanos.set(0);
      sendSignal(fault.equals("pause") ? "STOP" : "KILL", index);
      scheduler.sleep(Duration.ofMillis(random.nextInt(300, 5_000)));
      client.updateHead(tableId, 0, trial + 1, "manifest", 0);
      if (fault.equals("pause")) {
        sendSignal("CONT", index);
      } else {
        processes[index].waitFor();
        if (fault.equals("empty")) {
          Files.move(root.resolve("n" + index), root.resolve("removed-" + trial));
        }
        startMember(index);
        String address = listAddresses().get(index);
        TestNetwork.waitUntil(
            "the member votes again",
            () ->
                transport
                    .call(address, ReplicatedLog.REPORT_TERM, new Empty(), Duration.ofSeconds(1))
                    .handle((report, _) -> report != null)
                    .join());
        // With 3 members, the next fault stops the group unless this member has caught up.
        scheduler.sleep(Duration.ofSeconds(3));
      }
      scheduler.sleep(Duration.ofSeconds(1));
      System.out.printf(
          "%s %s: longest commit %d ms%n",
          fault, index == leaderIndex ? "leader" : "follower", maxGapNanos.get() / 1_000_000);
    }
    isRunning.set(false);
    System.out.printf(
        "verified %d commits%n", writers.stream().mapToLong(CompletableFuture::join).sum());
  }

  private long commitAndVerify(String tableName, AtomicBoolean isRunning, AtomicLong maxGapNanos) {
    String tableId = client.createTable(tableName, new byte[0]).tableId();
    long snapshotId = 0;
    while (isRunning.get()) {
      long startNanos = System.nanoTime();
      assertThat(client.updateHead(tableId, 0, ++snapshotId, "manifest", 0).headSnapshotId())
          .isEqualTo(snapshotId);
      assertThat(client.getTable(tableId).headSnapshotId()).isEqualTo(snapshotId);
      maxGapNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
    }
    return snapshotId;
  }

  private void sendSignal(String signal, int index) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes[index].pid())
        .start()
        .waitFor();
  }

  /**
   * 1,000 nodes, each with its own connection, send heartbeats while 100 tables commit ten times a
   * second.
   */
  private void measureScale(String tableId) throws IOException, InterruptedException {
    List<CoordinatorClient> clients = new ArrayList<>();
    for (int index = 4; index < 1_000; index++) {
      NettyTransport nodeTransport = new NettyTransport("127.0.0.1", 0, scheduler);
      clients.add(new CoordinatorClient(nodeTransport, scheduler, listAddresses()));
      startMembership(clients.getLast(), "n" + index, nodeTransport);
    }
    TestNetwork.waitUntil(
        "1,000 nodes are alive",
        () -> membership.getView().listLiveNodes(NodeRole.STORAGE).size() == 1_000);
    AtomicInteger maxSuspectedCount = new AtomicInteger();
    membership.addViewListener(
        view -> maxSuspectedCount.accumulateAndGet(view.suspectedNodeIds().size(), Math::max));
    for (int round = 0; round < 3; round++) {
      String namePrefix = "table-" + round + "-";
      maxSuspectedCount.set(0);
      int leaderIndex = findLeaderIndex();
      long startCpuNanos = getCpuNanos(leaderIndex);
      long startNanos = System.nanoTime();
      List<CompletableFuture<long[]>> tables =
          IntStream.range(0, 100)
              .mapToObj(index ->
                  scheduler.submit(
                      () -> commitPeriodically(clients.get(index), namePrefix + index)))
              .toList();
      Latencies latencies =
          Latencies.summarizeNanos(
              tables.stream().flatMapToLong(table -> Arrays.stream(table.join())));
      double elapsedNanos = (double) (System.nanoTime() - startNanos);
      System.out.printf(
          "leader: %.2f cores at %.0f commits/s, %s, at most %d nodes suspected%n",
          (getCpuNanos(leaderIndex) - startCpuNanos) / elapsedNanos,
          15_000e9 / elapsedNanos,
          latencies,
          maxSuspectedCount.get());
    }
    sendSignal("KILL", findLeaderIndex());
    Latencies failover = measureCalls(1, _ -> client.updateHead(tableId, 0, 1, "manifest", 0));
    scheduler.sleep(Duration.ofSeconds(3));
    System.out.printf(
        "KILL leader: commit after %.0f ms, at most %d nodes suspected%n",
        failover.maxMillis(), maxSuspectedCount.get());
  }

  private long[] commitPeriodically(CoordinatorClient committer, String tableName) {
    String tableId = committer.createTable(tableName, new byte[1_000]).tableId();
    long[] nanos = new long[150];
    for (int index = 0; index < nanos.length; index++) {
      long startNanos = System.nanoTime();
      committer.updateHead(tableId, 0, index + 1, "manifest", 0);
      nanos[index] = System.nanoTime() - startNanos;
      scheduler.sleep(
          Duration.ofNanos(
              Math.max(
                  0,
                  ThreadLocalRandom.current().nextLong(80_000_000, 120_000_000) - nanos[index])));
    }
    return nanos;
  }

  @Override
  public void close() {
    Arrays.stream(processes).filter(Objects::nonNull).forEach(Process::destroyForcibly);
    scheduler.close();
    transport.close();
  }
}
