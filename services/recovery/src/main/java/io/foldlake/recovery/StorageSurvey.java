package io.foldlake.recovery;

import io.foldlake.cluster.PlacementMap;
import io.foldlake.recovery.PlacementHistory.Entry;
import io.foldlake.rpc.Empty;
import io.foldlake.server.ServerContext;
import io.foldlake.storage.ServedClusters;
import io.foldlake.store.ObjectStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the object store knows of the clusters that have used it, whatever any coordinator says:
 * their catalog copies, their recoveries, and the storage nodes' own records.
 */
final class StorageSurvey {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private record NodeReport(ServedClusters.Report servedClusters, List<Entry> placements) {}

  private final Map<String, NodeReport> reports = new TreeMap<>();
  private final ObjectStore.Listing listing;
  private final List<RecoveryMarker> markers;

  StorageSurvey(ServerContext context) {
    ObjectStore.Listing copies =
        StorageQuorum.listMovingObjects(context.store(), CatalogCopy.NAMESPACE);
    // Listed last, since a recovery stores its marker before it deletes the copies.
    ObjectStore.Listing recoveries =
        StorageQuorum.listMovingObjects(context.store(), RecoveryMarker.NAMESPACE);
    markers = RecoveryMarker.parseNames(recoveries.names());
    Set<String> listedIds = new TreeSet<>(Objects.requireNonNullElse(copies.nodeIds(), Set.of()));
    listedIds.retainAll(Objects.requireNonNullElse(recoveries.nodeIds(), Set.of()));
    Map<String, CompletableFuture<Optional<NodeReport>>> answers = new TreeMap<>();
    listedIds.forEach(nodeId -> answers.put(nodeId, requestReport(context, nodeId)));
    answers.forEach(
        (nodeId, answer) -> answer.join().ifPresent(report -> reports.put(nodeId, report)));
    listing =
        new ObjectStore.Listing(
            copies.names(),
            copies.nodeIds() == null ? null : reports.keySet(),
            copies.damagedCopyCounts());
  }

  private static CompletableFuture<Optional<NodeReport>> requestReport(
      ServerContext context, String nodeId) {
    return context
        .callNode(nodeId, ServedClusters.GET_REPORT, new Empty(), CALL_TIMEOUT)
        .thenCombine(
            context.callNode(nodeId, PlacementHistory.GET_ENTRIES, new Empty(), CALL_TIMEOUT),
            (served, history) -> Optional.of(new NodeReport(served, history.entries())))
        .exceptionally(_ -> Optional.empty());
  }

  /** Returns the catalog copies, with the nodes that answered every request of the survey. */
  ObjectStore.Listing getListing() {
    return listing;
  }

  List<CatalogCopy.Name> listCopies(String clusterId) {
    return CatalogCopy.parseNames(listing.names()).stream()
        .filter(name -> name.clusterId().equals(clusterId))
        .toList();
  }

  List<RecoveryMarker> getMarkers() {
    return markers;
  }

  /** Returns the clusters that have a catalog copy, or that a node has served. */
  SortedSet<String> listClusterIds() {
    SortedSet<String> clusterIds = collectClusterIds(List::stream);
    CatalogCopy.parseNames(listing.names()).forEach(name -> clusterIds.add(name.clusterId()));
    return clusterIds;
  }

  /** Returns the clusters that some node has served since it last served {@code clusterId}. */
  SortedSet<String> listLaterClusterIds(String clusterId) {
    return collectClusterIds(entries ->
        entries.stream().dropWhile(entry -> !entry.clusterId().equals(clusterId)).skip(1));
  }

  private SortedSet<String> collectClusterIds(Function<List<Entry>, Stream<Entry>> selectEntries) {
    return reports.values().stream()
        .flatMap(report -> selectEntries.apply(report.placements()))
        .map(Entry::clusterId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the nodes that have recorded a placement map of that cluster. */
  List<String> listFormerMembers(String clusterId) {
    return reports.entrySet().stream()
        .filter(report ->
            report.getValue().placements().stream()
                .anyMatch(entry -> entry.clusterId().equals(clusterId)))
        .map(Map.Entry::getKey)
        .toList();
  }

  Optional<PlacementMap> findLatestPlacement(String clusterId) {
    return reports.values().stream()
        .flatMap(report -> report.placements().stream())
        .filter(entry -> entry.clusterId().equals(clusterId))
        .map(Entry::placement)
        .max(Comparator.comparingLong(PlacementMap::version));
  }

  /** {@code newestCopy} names the nodes of a cluster whose placement map no node has recorded. */
  StorageQuorum createQuorum(String clusterId, @Nullable CatalogCopy newestCopy) {
    Set<String> emptyNodeIds = findEmptyNodes(clusterId);
    return findLatestPlacement(clusterId)
        .map(map -> StorageQuorum.ofPlacement(map, emptyNodeIds))
        .orElse(
            newestCopy == null
                ? StorageQuorum.NONE
                : StorageQuorum.ofCopy(newestCopy, emptyNodeIds));
  }

  /** Returns the objects of a table that are torn on enough nodes to have been acknowledged. */
  List<String> listTornObjects(String tableId, StorageQuorum quorum) {
    return reports.values().stream()
        .flatMap(report -> report.servedClusters().tornNames().stream().distinct())
        .filter(name -> name.startsWith(tableId + "/"))
        .collect(Collectors.toMap(name -> name, _ -> 1, Integer::sum, TreeMap::new))
        .entrySet()
        .stream()
        .filter(entry -> quorum.canHaveAcknowledged(listing, entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the nodes whose disks were emptied after that cluster had last used them. */
  Set<String> findEmptyNodes(String clusterId) {
    return reports.entrySet().stream()
        .filter(entry -> !entry.getValue().servedClusters().includesCluster(clusterId))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
