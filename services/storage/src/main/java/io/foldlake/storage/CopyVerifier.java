package io.foldlake.storage;

import static java.util.Objects.requireNonNull;

import io.foldlake.cluster.Placement;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.storage.StorageProtocol.CopyState;
import io.foldlake.storage.StorageProtocol.Names;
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

  CopyVerifier(StorageCluster cluster) {
    this.cluster = cluster;
  }

  /** Implements {@link ObjectStore#findLostObjects}. */
  List<String> findLostObjects(List<String> names) {
    List<String> unconfirmedNames = askHolders(names);
    if (unconfirmedNames.isEmpty()) {
      return unconfirmedNames;
    }
    // A second round covers a stale map, and a copy that moved during the first.
    cluster.refreshView();
    List<String> lostNames = askHolders(unconfirmedNames);
    namesByNodeId.forEach((nodeId, nodeNames) -> {
      nodeNames.removeIf(intactNames::contains);
      if (!answeredNodeIds.contains(nodeId) && !nodeNames.isEmpty()) {
        throw new FoldlakeException(
            ErrorCode.DATA_UNAVAILABLE,
            "No intact copy of object %s is reachable, and nodeId=%s did not answer"
                .formatted(nodeNames.getFirst(), nodeId));
      }
    });
    return lostNames;
  }

  /** Returns those of {@code names} for which no holder confirmed a copy. */
  private List<String> askHolders(List<String> names) {
    namesByNodeId.clear();
    answeredNodeIds.clear();
    Placement placement = cluster.getPlacement();
    for (String name : names) {
      for (String nodeId :
          placement.getGroup(ObjectName.parseName(name).computeGroupIndex()).holderIds()) {
        namesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(name);
      }
    }
    cluster.runOnLiveNodes(namesByNodeId.keySet(), MAX_CONCURRENT_CALL_COUNT, this::askHolder);
    return names.stream().filter(name -> !intactNames.contains(name)).toList();
  }

  private void askHolder(String nodeId) {
    List<String> names = requireNonNull(namesByNodeId.get(nodeId));
    for (int index = 0; index < names.size(); ) {
      var request =
          new Names(
              names.stream().skip(index).limit(StorageProtocol.MAX_BATCH_NAME_COUNT).toList());
      for (CopyState state :
          cluster.awaitResponse(nodeId, StorageProtocol.VERIFY, request, CALL_TIMEOUT).states()) {
        if (state == CopyState.PRESENT) {
          intactNames.add(names.get(index));
        }
        index++;
      }
    }
    answeredNodeIds.add(nodeId);
  }
}
