package io.foldlake.storage;

import static java.util.Objects.requireNonNull;

import io.foldlake.cluster.Placement;
import io.foldlake.storage.StorageProtocol.CopyState;
import io.foldlake.storage.StorageProtocol.Names;
import io.foldlake.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Has every holder of some objects read its copies from the disk. Used once, by one task. */
final class CopyVerifier {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_CONCURRENT_CALL_COUNT = 8;

  private final StorageCluster cluster;
  private final Set<String> answeredNodeIds = ConcurrentHashMap.newKeySet();
  private final Map<String, List<String>> namesByNodeId = new TreeMap<>();
  private final Set<String> intactNames = ConcurrentHashMap.newKeySet();
  private final Set<String> failedNodeIds = ConcurrentHashMap.newKeySet();
  private final Map<String, String> failuresByName = new ConcurrentHashMap<>();

  CopyVerifier(StorageCluster cluster, Set<String> skippedNodeIds) {
    this.cluster = cluster;
    failedNodeIds.addAll(skippedNodeIds);
  }

  /** Implements {@link ObjectStore#findLostObjects}. */
  ObjectStore.Verification findLostObjects(List<String> names) {
    List<String> unconfirmedNames = askHolders(names);
    if (!unconfirmedNames.isEmpty()) {
      // A second round covers a stale map, and a copy that moved during the first.
      cluster.refreshView();
      unconfirmedNames = askHolders(unconfirmedNames);
    }
    namesByNodeId.forEach((nodeId, nodeNames) -> {
      if (!answeredNodeIds.contains(nodeId)) {
        String failure = "nodeId=%s did not answer".formatted(nodeId);
        nodeNames.forEach(name -> failuresByName.putIfAbsent(name, failure));
      }
    });
    failuresByName.keySet().removeAll(intactNames);
    return new ObjectStore.Verification(
        unconfirmedNames.stream().filter(name -> !failuresByName.containsKey(name)).toList(),
        failuresByName,
        failedNodeIds);
  }

  /** Returns those of {@code names} for which no holder confirmed a copy. */
  private List<String> askHolders(List<String> names) {
    namesByNodeId.clear();
    answeredNodeIds.clear();
    failuresByName.clear();
    Placement placement = cluster.getPlacement();
    for (String name : names) {
      for (String nodeId : placement.getGroup(StorageCluster.computeGroupIndex(name)).holderIds()) {
        namesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(name);
      }
    }
    cluster.runOnLiveNodes(namesByNodeId.keySet(), MAX_CONCURRENT_CALL_COUNT, this::askHolder);
    return names.stream().filter(name -> !intactNames.contains(name)).toList();
  }

  private void askHolder(String nodeId) {
    // The node counts as failed until it has answered every call.
    if (!failedNodeIds.add(nodeId)) {
      return;
    }
    List<String> names = requireNonNull(namesByNodeId.get(nodeId));
    for (int index = 0; index < names.size(); ) {
      var request =
          new Names(
              names.stream().skip(index).limit(StorageProtocol.MAX_BATCH_NAME_COUNT).toList());
      for (CopyState state :
          cluster.awaitResponse(nodeId, StorageProtocol.VERIFY, request, CALL_TIMEOUT).states()) {
        if (state == CopyState.PRESENT) {
          intactNames.add(names.get(index));
        } else if (state == CopyState.UNREADABLE) {
          failuresByName.put(names.get(index), "nodeId=%s had an I/O error".formatted(nodeId));
        }
        index++;
      }
    }
    answeredNodeIds.add(nodeId);
    failedNodeIds.remove(nodeId);
  }
}
