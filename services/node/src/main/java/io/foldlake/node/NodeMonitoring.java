package io.foldlake.node;

import io.foldlake.coordinator.ClusterMembership;
import io.foldlake.gateway.actions.QueryActions;
import io.foldlake.monitoring.ActivityCollector;
import io.foldlake.monitoring.ClusterInspector;
import io.foldlake.monitoring.ConsoleHandler;
import io.foldlake.monitoring.NodeHandler;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Scheduler;
import io.foldlake.security.Caller;
import io.foldlake.security.Right;
import io.foldlake.server.TableServer;
import io.foldlake.store.ObjectStore;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Connects the monitoring module to the HTTP port and the counters of a node. */
final class NodeMonitoring implements AutoCloseable {
  /** Has no objects, so its listing is one request. */
  private static final String EMPTY_NAMESPACE = "status";

  private final Scheduler scheduler;
  private final ClusterMembership membership;
  private final NodeStatistics statistics;
  private final HttpEndpoint http;
  private final ActivityCollector collector;

  NodeMonitoring(
      Scheduler scheduler,
      Transport transport,
      ClusterMembership membership,
      BooleanSupplier hasRecovered,
      NodeStatistics statistics,
      HttpEndpoint http) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.statistics = statistics;
    this.http = http;
    collector = new ActivityCollector(scheduler, transport, membership, statistics::createSample);
    http.addLazyHandler(
        List.of("/"), () -> new NodeHandler(membership, hasRecovered, statistics::createSample));
  }

  /** Adds the views of the whole cluster, which a gateway serves. */
  void startConsole(
      TableServer tableServer, ObjectStore store, NodeConfig config, QueryActions queries) {
    var inspector =
        new ClusterInspector(
            scheduler,
            membership,
            tableServer.getTableService(),
            collector,
            config.coordinatorAddresses(),
            config.objectStore() == null ? null : () -> store.list(EMPTY_NAMESPACE));
    statistics.addLatencies(tableServer::getLatencies);
    statistics.setDiagnosisSource(() -> inspector.diagnoseCluster(NodeMonitoring::isTableVisible));
    http.addLazyHandler(
        ConsoleHandler.PATH_PREFIXES,
        () -> new ConsoleHandler(inspector, NodeMonitoring::isTableVisible, queries::listQueries));
  }

  /** Returns whether the caller of the current request may see the table. */
  private static boolean isTableVisible(String tableName) {
    return Caller.getCurrent().hasRight(Right.MONITOR, tableName);
  }

  @Override
  public void close() {
    collector.close();
  }
}
