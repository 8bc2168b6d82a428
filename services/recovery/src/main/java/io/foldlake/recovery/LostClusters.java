package io.foldlake.recovery;

import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Catalog;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.ServerContext;
import io.foldlake.server.api.RecoveryReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Reads the catalogs of the other clusters that have used the object store and await recovery. */
final class LostClusters {
  /** {@code missingNodeIds} are empty unless the object store can lack acknowledged objects. */
  record LostCluster(
      String clusterId,
      Catalog catalog,
      CatalogCopy newestCopy,
      StorageQuorum quorum,
      List<String> missingNodeIds) {}

  private final ServerContext context;
  private final StorageSurvey survey;
  private final String localClusterId;

  /** Why the catalog of a cluster that can have had tables was not read, by cluster id. */
  private final NavigableMap<String, String> unreadCauses = new TreeMap<>();

  private final List<RecoveryReport> lostCopyReports = new ArrayList<>();

  LostClusters(ServerContext context, StorageSurvey survey) {
    this.context = context;
    this.survey = survey;
    localClusterId = context.coordinator().getClusterId();
  }

  /** Returns the clusters that {@link #readClusters} has read, or has found without a catalog. */
  List<String> listReadClusterIds() {
    return listClusterIds().stream().filter(id -> !unreadCauses.containsKey(id)).toList();
  }

  /** Throws INVALID_ARGUMENT if {@link #readClusters} has left out a catalog. */
  void checkAllWereRead() {
    var unread = unreadCauses.firstEntry();
    if (unread != null) {
      throw FoldlakeException.invalidArgument(
          "no catalog of cluster_id=%s can be read: %s%s",
          unread.getKey(),
          unread.getValue(),
          describeReusedNodes(unread.getKey())
              .orElse(
                  ". To start anew without its tables, empty the data directories of all nodes"));
    }
  }

  /** Returns a further remedy if only nodes that had left the cluster's map know of it. */
  private Optional<String> describeReusedNodes(String clusterId) {
    List<String> nodeIds = survey.listFormerMembers(clusterId);
    return survey
        .findLatestPlacement(clusterId)
        .filter(map ->
            survey.listCopies(clusterId).isEmpty() && nodeIds.stream().noneMatch(map::containsNode))
        .map(_ ->
            ". Only nodes that were drained from that cluster know of it. If its tables do not belong here, empty the data directories of nodes=%s; drain them first if this cluster has tables"
                .formatted(nodeIds));
  }

  /** Returns the damaged copies that {@link #readClusters} has left out. */
  List<RecoveryReport> getLostCopyReports() {
    return lostCopyReports;
  }

  /** Returns whether an operator has already recovered what this cluster could read of each. */
  boolean hasEveryRecoveryBegun() {
    return listClusterIds().stream()
        .allMatch(
            id -> survey.getMarkers().contains(new RecoveryMarker(id, localClusterId, false)));
  }

  private List<String> listClusterIds() {
    return survey.listClusterIds().stream()
        .filter(id ->
            !id.equals(localClusterId) && !RecoveryMarker.isRecovered(survey.getMarkers(), id))
        .toList();
  }

  /** Returns a cluster before those that it has begun to recover, and else the latest first. */
  List<LostCluster> readClusters(boolean allowsMissingNodes) {
    List<LostCluster> clusters = new ArrayList<>();
    for (String clusterId : listClusterIds()) {
      List<CatalogCopy.Name> names = survey.listCopies(clusterId);
      if (allowsMissingNodes) {
        names = CatalogCopy.filterReadable(context.store(), names);
        CatalogCopy.reportLostCopies(survey.listCopies(clusterId), names)
            .ifPresent(lostCopyReports::add);
      }
      CatalogCopy.Merged merged =
          names.isEmpty()
              ? null
              : CatalogCopy.mergeCopies(context.store(), Catalog.ofTables(0, List.of()), names);
      StorageQuorum quorum =
          survey.createQuorum(clusterId, merged == null ? null : merged.newestCopy());
      List<String> missingNodeIds = quorum.findMissingNodes(survey.getListing());
      if (!missingNodeIds.isEmpty() && !allowsMissingNodes) {
        throw FoldlakeException.invalidArgument(
            "%s; start them with their disks, or accept that loss with --allow-missing-nodes%s",
            StorageQuorum.describeMissingNodes(missingNodeIds),
            describeReusedNodes(clusterId).orElse(""));
      }
      if (merged != null) {
        clusters.add(
            new LostCluster(
                clusterId,
                merged.catalog(),
                merged.newestCopy(),
                missingNodeIds.isEmpty()
                    ? quorum
                    : StorageQuorum.ofRunningNodes(context.membership().getView()),
                missingNodeIds));
      } else if (!missingNodeIds.isEmpty()) {
        unreadCauses.put(clusterId, StorageQuorum.describeMissingNodes(missingNodeIds));
      } else if (!survey.listCopies(clusterId).isEmpty()) {
        unreadCauses.put(clusterId, "all its catalog copies are damaged");
      }
    }
    clusters.sort(
        Comparator.comparingLong(this::countSuccessors)
            .thenComparingLong(cluster -> -cluster.newestCopy().getWallTimeMillis()));
    return clusters;
  }

  /**
   * Returns the clusters that a release before 0.1.0 has recovered, which stored no marker: a later
   * cluster, or {@code knownTableIds}, has one of their tables. {@code clusters} are in the order
   * of {@link #readClusters}.
   */
  Set<String> selectUnmarkedClusterIds(List<LostCluster> clusters, Set<String> knownTableIds) {
    Set<String> laterTableIds = new HashSet<>(knownTableIds);
    Set<String> clusterIds = new HashSet<>();
    for (LostCluster cluster : clusters) {
      List<String> tableIds = cluster.catalog().tables().stream().map(TableState::tableId).toList();
      if (countSuccessors(cluster) == 0 && tableIds.stream().anyMatch(laterTableIds::contains)) {
        clusterIds.add(cluster.clusterId());
      }
      laterTableIds.addAll(tableIds);
    }
    return clusterIds;
  }

  private long countSuccessors(LostCluster cluster) {
    return survey.getMarkers().stream()
        .filter(marker -> marker.formerId().equals(cluster.clusterId()))
        .count();
  }
}
