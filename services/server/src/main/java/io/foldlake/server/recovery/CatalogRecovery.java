package io.foldlake.server.recovery;

import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Catalog;
import io.foldlake.coordinator.ClusterStatus;
import io.foldlake.coordinator.TableState;
import io.foldlake.rpc.Empty;
import io.foldlake.server.ServerContext;
import io.foldlake.storage.ObjectStore;
import io.foldlake.storage.ServedClusters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds the tables that lost coordinators left in the object store to a new cluster's catalog. */
public final class CatalogRecovery {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** {@code missingNodeIds} are empty unless the object store can lack acknowledged objects. */
  private record LostCluster(
      Catalog catalog, CatalogCopy newestCopy, StorageQuorum quorum, List<String> missingNodeIds) {}

  /**
   * @param state null if the table cannot be recovered
   * @param timeMillis the latest cluster time that the table is known to have reached
   */
  private record RecoveredTable(
      @Nullable TableState state, long timeMillis, RecoveryReport report) {}

  private final ServerContext context;

  public CatalogRecovery(ServerContext context) {
    this.context = context;
  }

  /** Can be repeated: it skips the tables that the cluster has, or has dropped. */
  public List<RecoveryReport> recoverTables(boolean isDryRun, boolean allowsMissingNodes) {
    ClusterStatus status = context.coordinator().getClusterStatus();
    if (status.catalogProblem() != null && allowsMissingNodes && !isDryRun) {
      return CatalogChecker.restoreReachableChanges(context);
    }
    Set<String> knownTableIds = new HashSet<>(context.coordinator().listDroppedTableIds());
    context.coordinator().listTables().forEach(table -> knownTableIds.add(table.tableId()));
    checkPlacement(status);
    ObjectStore.Listing listing =
        StorageQuorum.listMovingObjects(context.store(), CatalogCopy.NAMESPACE);
    String clusterId = context.coordinator().getClusterId();
    List<CatalogCopy.Name> names =
        CatalogCopy.parseNames(listing.names()).stream()
            .filter(name -> !name.clusterId().equals(clusterId))
            .toList();
    if (names.isEmpty() && status.view().tables().isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "the object store has no catalog of an earlier cluster; start all its storage nodes, of which storageNodeCount=%d are running",
          status.view().listLiveNodes(NodeRole.STORAGE).size());
    }
    List<LostCluster> clusters;
    try {
      clusters = readLostClusters(names, listing, allowsMissingNodes);
    } catch (FoldlakeException e) {
      checkRepairIsDone(status, e.getCode() == ErrorCode.DATA_UNAVAILABLE);
      throw e;
    }
    List<RecoveredTable> tables = new ArrayList<>();
    for (LostCluster cluster : clusters) {
      knownTableIds.addAll(cluster.catalog().droppedTableIds());
      cluster.catalog().tables().stream()
          .filter(table -> knownTableIds.add(table.tableId()))
          .forEach(table -> tables.add(recoverTable(table, cluster)));
    }
    checkRepairIsDone(
        status, !allowsMissingNodes && tables.stream().anyMatch(table -> table.state() == null));
    if (isDryRun) {
      return tables.stream().map(RecoveredTable::report).toList();
    }
    if (!tables.isEmpty()) {
      context
          .coordinator()
          .importClock(
              tables.stream().mapToLong(RecoveredTable::timeMillis).max().orElseThrow(),
              clusters.getFirst().newestCopy().getClockSteps());
    }
    clusters.forEach(cluster -> importRemovals(cluster.catalog()));
    List<RecoveryReport> reports = tables.stream().map(this::importTable).toList();
    if (reports.stream().allMatch(report -> report.error() == null)) {
      clusters.stream()
          .flatMap(cluster -> cluster.catalog().droppedTableIds().stream())
          .forEach(tableId ->
              context.store().visitPages(tableId, page -> context.store().delete(page.names())));
      context.coordinator().copyCatalog(null);
      CatalogCopy.deleteCopies(context.store(), names);
    }
    return reports;
  }

  /** Issued tokens stay lost, but a root token is valid unless its revocation is recorded. */
  private void importRemovals(Catalog catalog) {
    context.coordinator().importDroppedNames(catalog.droppedNames());
    catalog.tokens().stream()
        .filter(token -> token.rights().isEmpty())
        .forEach(context.coordinator()::putToken);
  }

  /** Returns the most recent cluster first. */
  private List<LostCluster> readLostClusters(
      List<CatalogCopy.Name> names, ObjectStore.Listing listing, boolean allowsMissingNodes) {
    return (allowsMissingNodes ? CatalogCopy.filterReadable(context.store(), names) : names)
        .stream()
            .collect(
                Collectors.groupingBy(
                    CatalogCopy.Name::clusterId, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(clusterNames -> readLostCluster(clusterNames, listing, allowsMissingNodes))
            .sorted(Comparator.comparingLong(cluster -> -cluster.newestCopy().getWallTimeMillis()))
            .toList();
  }

  private LostCluster readLostCluster(
      List<CatalogCopy.Name> names, ObjectStore.Listing listing, boolean allowsMissingNodes) {
    CatalogCopy.Merged merged =
        CatalogCopy.mergeCopies(context.store(), Catalog.ofTables(0, List.of()), names);
    CatalogCopy copy = merged.newestCopy();
    var quorum =
        new StorageQuorum(
            copy.replicaCount(),
            copy.storageNodeIds(),
            findEmptyNodes(copy.storageNodeIds(), names.getFirst().clusterId()));
    List<String> missingNodeIds = quorum.findMissingNodes(listing);
    if (!missingNodeIds.isEmpty() && !allowsMissingNodes) {
      throw FoldlakeException.invalidArgument(
          "%s; start them with their disks, or accept that loss with --allow-missing-nodes",
          StorageQuorum.describeMissingNodes(missingNodeIds));
    }
    return new LostCluster(
        merged.catalog(),
        copy,
        missingNodeIds.isEmpty() ? quorum : StorageQuorum.NONE,
        missingNodeIds);
  }

  /** Returns the nodes that do not confirm that their disks were in use in that cluster. */
  private Set<String> findEmptyNodes(List<String> nodeIds, String clusterId) {
    Map<String, CompletableFuture<Boolean>> answers = new TreeMap<>();
    for (String nodeId : nodeIds) {
      answers.put(
          nodeId,
          context
              .callNode(nodeId, ServedClusters.GET_REPORT, new Empty(), CALL_TIMEOUT)
              .handle((report, _) -> report != null && report.includesCluster(clusterId)));
    }
    answers.values().removeIf(CompletableFuture::join);
    return new TreeSet<>(answers.keySet());
  }

  private RecoveredTable recoverTable(TableState copy, LostCluster cluster) {
    try {
      var recovery = new TableRecovery(context, copy, cluster.quorum());
      TableState state = recovery.computeState();
      return new RecoveredTable(
          state,
          Math.max(cluster.newestCopy().timeMillis(), recovery.getTimestampMillis(state)),
          recovery.createReport(state, cluster.newestCopy(), cluster.missingNodeIds()));
    } catch (FoldlakeException e) {
      return new RecoveredTable(
          null,
          cluster.newestCopy().timeMillis(),
          RecoveryReport.createFailure(
              copy.tableName(), e, cluster.newestCopy().getWallTimeMillis()));
    }
  }

  private RecoveryReport importTable(RecoveredTable table) {
    RecoveryReport report = table.report();
    try {
      if (table.state() != null) {
        context.coordinator().importTable(table.state());
      }
      return report;
    } catch (FoldlakeException e) {
      return RecoveryReport.createFailure(report.tableName(), e, report.catalogTimeMillis());
    }
  }

  /** A listing asks only the nodes in the placement map. */
  private void checkPlacement(ClusterStatus status) {
    PlacementMap placement = context.membership().refreshView().placement();
    for (NodeInfo node : status.view().listLiveNodes(NodeRole.STORAGE)) {
      if (!placement.containsNode(node.nodeId()) && !node.isDraining()) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            "node=%s is not yet in the placement map; recover when it is".formatted(node.nodeId()));
      }
    }
  }

  /** A read fails for an object that has not yet moved to its replicas in the new cluster. */
  private static void checkRepairIsDone(ClusterStatus status, boolean hasReadFailed) {
    long version = status.view().placement().getCurrentGeneration().version();
    for (NodeInfo node : status.view().listLiveNodes(NodeRole.STORAGE)) {
      StorageStatus storage = status.storage().get(node.nodeId());
      if (hasReadFailed && (storage == null || storage.repairedPlacementVersion() != version)) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            "an object is unavailable, and node=%s has not finished moving copies to their replicas; recover when it has, or without that object by --allow-missing-nodes"
                .formatted(node.nodeId()));
      }
    }
  }
}
