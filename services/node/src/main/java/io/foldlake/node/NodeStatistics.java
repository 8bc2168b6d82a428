package io.foldlake.node;

import io.foldlake.coordinator.ClusterMembership;
import io.foldlake.gateway.call.NodeDescriber;
import io.foldlake.monitoring.NodeSample;
import io.foldlake.monitoring.WaitRecorder;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.server.LatencyHistogram;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the counters of a node's components, and answers {@code describe_node}. Thread-safe. */
final class NodeStatistics implements NodeDescriber {
  private record Report(
      String nodeId,
      long pid,
      long cpuMillis,
      long residentBytes,
      SortedMap<String, Long> counters) {
    Map<String, Object> formatFields() {
      return new TreeMap<>(
          Map.of(
              "id",
              nodeId,
              "pid",
              pid,
              "cpu_ms",
              cpuMillis,
              "rss_bytes",
              residentBytes,
              "counters",
              counters));
    }
  }

  private static final RpcMethod<Empty, Report> DESCRIBE =
      new RpcMethod<>("node.describe", Empty.class, Report.class);
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(1);

  private final Transport transport;
  private final ClusterMembership membership;
  private final WaitRecorder waits;
  private final List<Supplier<? extends Map<String, Long>>> counterSources =
      new CopyOnWriteArrayList<>();
  private final List<Supplier<Map<String, LatencyHistogram.Counts>>> latencySources =
      new CopyOnWriteArrayList<>();
  private volatile @Nullable Supplier<Object> diagnosisSource;

  NodeStatistics(Transport transport, ClusterMembership membership, WaitRecorder waits) {
    this.waits = waits;
    addCounters(waits::getCounters);
    this.transport = transport;
    this.membership = membership;
    transport.register(DESCRIBE, _ -> createReport());
  }

  void addCounters(Supplier<? extends Map<String, Long>> source) {
    counterSources.add(source);
  }

  void addLatencies(Supplier<Map<String, LatencyHistogram.Counts>> source) {
    latencySources.add(source);
  }

  /** Called before a gateway takes requests. */
  void setDiagnosisSource(Supplier<Object> diagnosis) {
    diagnosisSource = diagnosis;
  }

  NodeSample createSample() {
    Report report = createReport();
    SortedMap<String, LatencyHistogram.Counts> latencies = new TreeMap<>();
    latencySources.forEach(source -> latencies.putAll(source.get()));
    return new NodeSample(
        report.pid(),
        report.cpuMillis(),
        report.residentBytes(),
        report.counters(),
        latencies,
        waits.createSample());
  }

  @Override
  public Object diagnoseCluster() {
    return Objects.requireNonNull(diagnosisSource).get();
  }

  private Report createReport() {
    SortedMap<String, Long> counters = new TreeMap<>(ProcessStatistics.getCounters());
    counterSources.forEach(source -> counters.putAll(source.get()));
    return new Report(
        getLocalNodeId(),
        ProcessHandle.current().pid(),
        ProcessStatistics.getCpuMillis(),
        ProcessStatistics.getResidentBytes(),
        counters);
  }

  @Override
  public String getLocalNodeId() {
    return membership.getLocalNode().nodeId();
  }

  @Override
  public boolean isConnected() {
    return membership.isConnectedWithin(CONNECTION_TIMEOUT);
  }

  @Override
  public Collection<String> getSuspectedNodeIds() {
    return membership.getView().suspectedNodeIds();
  }

  @Override
  public Map<String, Object> describeLocalNode() {
    return createReport().formatFields();
  }

  @Override
  public List<Map<String, Object>> describeAllNodes() {
    List<CompletableFuture<Optional<Report>>> calls =
        membership.getView().nodes().values().stream()
            .map(node ->
                transport
                    .call(node.address(), DESCRIBE, new Empty(), DESCRIBE_TIMEOUT)
                    .handle((report, _) -> Optional.ofNullable(report)))
            .toList();
    return calls.stream().flatMap(call -> call.join().stream()).map(Report::formatFields).toList();
  }
}
