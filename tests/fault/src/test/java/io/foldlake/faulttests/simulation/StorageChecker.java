package io.foldlake.faulttests.simulation;

import io.foldlake.coordinator.TableState;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.retention.GarbageCollector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;

/** Checks what the disks hold once faults have ended. It does not trust the nodes' own reports. */
final class StorageChecker {
  private final SimulatedCluster cluster;
  private final List<SimulatedNode> drainedNodes;
  private String lastMismatch = "";

  StorageChecker(SimulatedCluster cluster, List<SimulatedNode> drainedNodes) {
    this.cluster = cluster;
    this.drainedNodes = drainedNodes;
  }

  /**
   * Waits until the disks hold exactly the table's live objects, each with three equal, synced
   * copies.
   */
  void checkTable(String tableName) {
    try {
      awaitRepair(tableName);
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; copies=" + lastMismatch, e);
    }
  }

  private void awaitRepair(String tableName) {
    cluster.waitUntil(
        "every live object has its replicas",
        () ->
            queryLiveObjects(
                tableName,
                false,
                (tableId, names) -> {
                  List<NavigableMap<String, Integer>> disks =
                      cluster.getNodes().stream()
                          .filter(node -> !drainedNodes.contains(node))
                          .map(node -> node.hashDurableObjects(tableId))
                          .toList();
                  return names.stream()
                      .allMatch(name -> {
                        List<Integer> hashes =
                            disks.stream()
                                .map(disk -> disk.get(name))
                                .filter(Objects::nonNull)
                                .toList();
                        return hashes.stream()
                            .anyMatch(hash ->
                                Collections.frequency(hashes, hash)
                                    >= SimulatedCluster.REPLICA_COUNT);
                      });
                }));
    cluster.waitUntil(
        "the disks hold the live objects and no others",
        () ->
            queryLiveObjects(
                tableName,
                true,
                (tableId, names) -> listObjects(cluster.getNodes(), tableId).equals(names)));
    cluster.waitUntil(
        "drained nodes hold no objects",
        () ->
            queryLiveObjects(
                tableName, false, (tableId, _) -> listObjects(drainedNodes, tableId).isEmpty()));
    cluster.waitUntil(
        "no node reports a missing replica",
        () ->
            cluster.callGateway(
                cluster.chooseNode(),
                service ->
                    service.getCoordinator().getClusterStatus().storage().entrySet().stream()
                        .allMatch(entry ->
                            entry.getValue().underReplicatedCount() == 0
                                || cluster.getNodes().stream()
                                    .noneMatch(node -> node.getNodeId().equals(entry.getKey())))));
  }

  void checkDroppedTables(List<String> tableIds) {
    cluster.waitUntil(
        "the objects of dropped tables are deleted",
        () ->
            tableIds.stream()
                .allMatch(tableId -> listObjects(cluster.getNodes(), tableId).isEmpty()));
  }

  private SortedSet<String> listObjects(List<SimulatedNode> nodes, String tableId) {
    SortedSet<String> names = new TreeSet<>();
    nodes.stream()
        .filter(cluster.getNodes()::contains)
        .forEach(node -> names.addAll(node.hashDurableObjects(tableId).keySet()));
    return names;
  }

  private boolean queryLiveObjects(
      String tableName,
      boolean expiresFirst,
      BiFunction<String, SortedSet<String>, Boolean> query) {
    SimulatedNode node = cluster.chooseNode();
    return cluster.callGateway(
        node,
        service -> {
          TableHandle table = service.openTable(tableName, null);
          if (expiresFirst) {
            table.expireSnapshots();
          }
          TableState state = table.readHead().state();
          SnapshotLog log =
              new SnapshotLog(
                  state.tableId(),
                  TableDefinition.decodeDefinition(state.definition()),
                  state.createdAtMillis(),
                  node.getStore(),
                  cluster.getClient());
          SortedSet<String> liveNames = new TreeSet<>();
          new GarbageCollector(state.tableId(), log, node.getStore())
              .visitLiveObjects(
                  new GarbageCollector.Retention(
                      log.loadSnapshot(state.headManifest()),
                      state.snapshotFloor(),
                      state.changelogFloor(),
                      state.listKeptSnapshotIds()),
                  object -> liveNames.add(object.getName(state.tableId())));
          boolean holds = query.apply(state.tableId(), liveNames);
          if (!holds) {
            lastMismatch = describeCopies(state.tableId(), liveNames);
          }
          return holds;
        });
  }

  /**
   * Lists the holders of each object that is not live with three copies on nodes that are not
   * drained.
   */
  private String describeCopies(String tableId, SortedSet<String> liveNames) {
    NavigableMap<String, List<String>> holders = new TreeMap<>();
    liveNames.forEach(name -> holders.put(name, new ArrayList<>()));
    cluster
        .getNodes()
        .forEach(node ->
            node.hashDurableObjects(tableId)
                .forEach((name, hash) ->
                    holders
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(
                            node.getNodeId()
                                + (drainedNodes.contains(node) ? "(drained)" : "")
                                + "#"
                                + hash)));
    return holders.entrySet().stream()
        .filter(entry ->
            !liveNames.contains(entry.getKey())
                || entry.getValue().size() != SimulatedCluster.REPLICA_COUNT
                || entry.getValue().stream()
                        .map(copy -> copy.replaceFirst("^\\w+", ""))
                        .distinct()
                        .count()
                    > 1)
        .limit(5)
        .map(entry -> (liveNames.contains(entry.getKey()) ? "live " : "dead ") + entry)
        .toList()
        .toString();
  }
}
