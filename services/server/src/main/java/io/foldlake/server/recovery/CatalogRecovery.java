package io.foldlake.server.recovery;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.ClusterStatus;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.ServerContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Adds the tables that lost coordinators left in the object store to a new cluster's catalog. */
public final class CatalogRecovery {
  /** {@code timeMillis} is the latest cluster time that the table is known to have reached. */
  private record RecoveredTable(
      @Nullable TableState state, long timeMillis, RecoveryReport report) {}

  private final ServerContext context;

  public CatalogRecovery(ServerContext context) {
    this.context = context;
  }

  /** Can be repeated: it skips the tables that the cluster has, or has dropped. */
  public List<RecoveryReport> recoverTables(boolean isDryRun, boolean allowsMissingNodes) {
    ClusterStatus status = context.coordinator().getClusterStatus();
    checkPlacement(status);
    String clusterId = context.coordinator().getClusterId();
    List<CatalogCopy.Name> names =
        CatalogCopy.listCopies(context.store()).stream()
            .filter(name -> !name.clusterId().equals(clusterId))
            .toList();
    List<CatalogCopy> copies = readNewestCopies(names);
    if (copies.isEmpty() && status.view().tables().isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "the object store has no catalog of an earlier cluster; start all its storage nodes, of which storageNodeCount=%d are running",
          status.view().listLiveNodes(NodeRole.STORAGE).size());
    }
    if (!allowsMissingNodes && !copies.isEmpty()) {
      checkStorageNodes(copies.getFirst(), status.view());
    }
    Set<String> knownTableIds = new HashSet<>(status.view().tables().keySet());
    knownTableIds.addAll(context.coordinator().listDroppedTableIds());
    List<RecoveredTable> tables = new ArrayList<>();
    for (CatalogCopy copy : copies) {
      knownTableIds.addAll(copy.droppedTableIds());
      for (TableState table : copy.tables()) {
        if (knownTableIds.add(table.tableId())) {
          tables.add(recoverTable(table, copy));
        }
      }
    }
    if (!isDryRun && !tables.isEmpty()) {
      context
          .coordinator()
          .importClock(
              tables.stream().mapToLong(RecoveredTable::timeMillis).max().orElseThrow(),
              copies.getFirst().getClockSteps());
    }
    List<RecoveryReport> reports =
        tables.stream().map(table -> isDryRun ? table.report() : importTable(table)).toList();
    if (!isDryRun && reports.stream().allMatch(report -> report.error() == null)) {
      copies.forEach(copy ->
          copy.droppedTableIds()
              .forEach(tableId -> context.store().delete(context.store().list(tableId))));
      CatalogCopier.replaceCopy(context, context.coordinator().listTables());
      CatalogCopy.deleteCopies(context.store(), names);
    }
    return reports;
  }

  /** Returns the newest copy of each cluster, the most recent first. */
  private List<CatalogCopy> readNewestCopies(List<CatalogCopy.Name> names) {
    Map<String, CatalogCopy.Name> newestNames = new TreeMap<>();
    names.forEach(name -> newestNames.put(name.clusterId(), name));
    return newestNames.values().stream()
        .map(name -> CatalogCopy.readCopy(context.store(), name))
        .sorted(Comparator.comparingLong(CatalogCopy::getWallTimeMillis).reversed())
        .toList();
  }

  private RecoveredTable recoverTable(TableState copiedState, CatalogCopy copy) {
    try {
      var recovery = new TableRecovery(context, copiedState);
      TableState state = recovery.computeState();
      long headTimeMillis = recovery.getTimestampMillis(state);
      return new RecoveredTable(
          state,
          Math.max(copy.timeMillis(), headTimeMillis),
          new RecoveryReport(
              state.tableName(),
              null,
              copy.getWallTimeMillis(),
              state.headSnapshotId(),
              copy.getClockSteps().convertToWallTime(headTimeMillis),
              state.snapshotFloor(),
              state.changelogFloor(),
              recovery.getNotes()));
    } catch (FoldlakeException e) {
      return new RecoveredTable(
          null,
          copy.timeMillis(),
          reportFailure(copiedState.tableName(), copy.getWallTimeMillis(), e));
    }
  }

  private RecoveryReport importTable(RecoveredTable table) {
    try {
      if (table.state() != null) {
        context.coordinator().importTable(table.state());
      }
      return table.report();
    } catch (FoldlakeException e) {
      return reportFailure(table.report().tableName(), table.report().catalogTimeMillis(), e);
    }
  }

  private static RecoveryReport reportFailure(
      String tableName, long catalogTimeMillis, FoldlakeException failure) {
    return new RecoveryReport(
        tableName, failure.getMessage(), catalogTimeMillis, 0, 0, 0, 0, List.of());
  }

  /** A listing can miss a copy that is moving, and a read one that is not yet at its replicas. */
  private void checkPlacement(ClusterStatus status) {
    PlacementMap placement = status.view().placement();
    boolean isViewCurrent = context.membership().refreshView().placement().equals(placement);
    for (NodeInfo node : status.view().listLiveNodes(NodeRole.STORAGE)) {
      StorageStatus storage = status.storage().get(node.nodeId());
      if (!isViewCurrent
          || placement.generations().size() != 1
          || !(placement.containsNode(node.nodeId()) || node.isDraining())
          || storage == null
          || storage.repairedPlacementVersion() != placement.getCurrentGeneration().version()) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            "node=%s has not finished moving copies to their replicas; recover when it has"
                .formatted(node.nodeId()));
      }
    }
  }

  /** Every acknowledged object is on a majority of its replica count. */
  private static void checkStorageNodes(CatalogCopy copy, ClusterView view) {
    List<String> missingNodeIds =
        copy.storageNodeIds().stream()
            .filter(nodeId -> !view.isAlive(nodeId) || !view.placement().containsNode(nodeId))
            .toList();
    if (missingNodeIds.size() > copy.replicaCount() / 2) {
      throw FoldlakeException.invalidArgument(
          "storage nodes=%s of the lost cluster are not running, and may hold the only copies of the latest snapshots; start them, or accept that loss with --allow-missing-nodes",
          missingNodeIds);
    }
  }
}
