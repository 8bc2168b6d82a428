package io.foldlake.recovery;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.recovery.LostClusters.LostCluster;
import io.foldlake.server.PeriodicTask;
import io.foldlake.server.ServerContext;
import java.time.Duration;
import java.util.List;

/**
 * Revokes the root tokens that a lost cluster has revoked, if its storage nodes join after {@link
 * NewClusterGuard#inheritRevocations} has run. Only the first live gateway does so.
 */
public final class RevocationImporter implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final ServerContext context;
  private final LostClusterProbe probe;
  private final PeriodicTask task;
  private long importedGenerationVersion;

  /** Starts the periodic import. */
  public RevocationImporter(ServerContext context) {
    this.context = context;
    probe = new LostClusterProbe(context);
    task =
        new PeriodicTask(
            context.scheduler(), "import revocations", POLL_INTERVAL, this::importRevocations);
    task.start();
  }

  private void importRevocations() {
    ClusterView view = context.membership().getView();
    List<NodeInfo> gateways = view.listLiveNodes(NodeRole.GATEWAY);
    long generationVersion = view.placement().getCurrentGeneration().version();
    if (gateways.isEmpty()
        || !gateways.getFirst().nodeId().equals(context.getLocalNodeId())
        || generationVersion == importedGenerationVersion
        || !probe.hasLostCluster()) {
      return;
    }
    var lostClusters = new LostClusters(context, new StorageSurvey(context));
    List<LostCluster> clusters = lostClusters.readClusters(true);
    clusters.forEach(cluster -> new CatalogRecovery(context).importRevocations(cluster.catalog()));
    if (!clusters.isEmpty()
        && lostClusters.getLostCopyReports().isEmpty()
        && clusters.stream().allMatch(cluster -> cluster.missingNodeIds().isEmpty())) {
      importedGenerationVersion = generationVersion;
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
