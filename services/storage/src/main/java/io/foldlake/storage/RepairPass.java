package io.foldlake.storage;

import static java.util.Objects.requireNonNull;

import io.foldlake.cluster.Placement;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.RpcException;
import io.foldlake.storage.StorageProtocol.CopyState;
import io.foldlake.storage.StorageProtocol.FetchRequest;
import io.foldlake.storage.StorageProtocol.OfferRequest;
import io.foldlake.store.ObjectName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers local copies to their replicas under one generation, which is this node's fence
 * throughout, and trims the copies that belong elsewhere. Run by the repair task.
 *
 * <p>Invariant: a copy is trimmed only if the generation excludes this node and every replica has
 * confirmed a verified, durable copy under that same generation.
 */
final class RepairPass {
  private static final Logger LOG = LoggerFactory.getLogger(RepairPass.class);
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration VERIFY_TIMEOUT = Duration.ofSeconds(60);
  private static final int VERIFY_BATCH_NAME_COUNT = 256;
  private static final int MAX_CONCURRENT_CALL_COUNT = 8;

  /** The names that one pass has in memory with their replicas' answers. */
  private static final int BATCH_NAME_COUNT = StorageProtocol.MAX_BATCH_NAME_COUNT;

  private final StorageCluster cluster;
  private final LocalObjects objects;
  private final Placement placement;
  private final OrphanCollections collections;
  private final Predicate<String> isRetained;
  private final Set<String> failedNodeIds = ConcurrentHashMap.newKeySet();
  private final List<String> trimmableNames = new ArrayList<>();
  private final List<String> deletedNames = new ArrayList<>();
  private long underReplicatedCount;
  private long fetchCount;

  /**
   * A local copy and the answers of the other replicas; a replica that did not answer is absent.
   */
  private record Copy(String name, List<String> replicaIds, Map<String, CopyState> states) {}

  RepairPass(
      StorageCluster cluster,
      LocalObjects objects,
      Placement placement,
      OrphanCollections collections,
      Predicate<String> isRetained) {
    this.isRetained = isRetained;
    this.collections = collections;
    this.cluster = cluster;
    this.objects = objects;
    this.placement = placement;
  }

  /** Offers {@code names}, and removes from it those that need no further work. */
  void offerCopies(Set<String> names) throws IOException {
    List<String> offeredNames = List.copyOf(names);
    for (int index = 0; index < offeredNames.size(); index += BATCH_NAME_COUNT) {
      List<String> batch = new ArrayList<>();
      for (String name :
          offeredNames.subList(index, Math.min(index + BATCH_NAME_COUNT, offeredNames.size()))) {
        if (objects.hasCopy(name)) {
          batch.add(name);
        } else {
          names.remove(name);
        }
      }
      List<Copy> copies = collectStates(batch, false);
      requestFetches(copies);
      for (Copy copy : copies) {
        if (evaluateCopy(copy)) {
          names.remove(copy.name());
        }
      }
      objects.deleteObjects(deletedNames, 0);
      deletedNames.clear();
    }
  }

  /**
   * Offers {@code names} without trimming or counting them in this pass, and returns how many are
   * under-replicated.
   */
  long countCopies(List<String> names) throws IOException {
    long initialCount = underReplicatedCount;
    int trimmableCount = trimmableNames.size();
    offerCopies(new LinkedHashSet<>(names));
    trimmableNames.subList(trimmableCount, trimmableNames.size()).clear();
    long count = underReplicatedCount - initialCount;
    underReplicatedCount = initialCount;
    return count;
  }

  /**
   * Trims the copies that {@link #offerCopies} found on all replicas, and removes them from {@code
   * names}.
   */
  void trimCopies(Set<String> names, BooleanSupplier hasTimeLeft) throws IOException {
    for (int index = 0;
        index < trimmableNames.size() && hasTimeLeft.getAsBoolean();
        index += VERIFY_BATCH_NAME_COUNT) {
      List<String> batch =
          trimmableNames.subList(
              index, Math.min(index + VERIFY_BATCH_NAME_COUNT, trimmableNames.size()));
      List<String> confirmedNames =
          collectStates(batch, true).stream()
              .filter(this::isPresentOnOtherReplicas)
              .map(Copy::name)
              .toList();
      objects.trimCopies(confirmedNames);
      confirmedNames.forEach(names::remove);
    }
  }

  /** Returns how many copies this pass has asked live replicas to fetch. */
  long getFetchCount() {
    return fetchCount;
  }

  long getUnderReplicatedCount() {
    return underReplicatedCount;
  }

  /** Follows the offers, since only the answers of all replicas give an object's copy count. */
  private void requestFetches(List<Copy> copies) {
    Map<String, List<FetchQueue.Fetch>> fetchesByNodeId = new TreeMap<>();
    for (Copy copy : copies) {
      int copyCount = 1 + Collections.frequency(copy.states().values(), CopyState.PRESENT);
      for (String nodeId : copy.replicaIds()) {
        if (copy.states().get(nodeId) == CopyState.MISSING
            && !copy.states().containsValue(CopyState.DELETED)
            && !awaitsCollection(copy)) {
          fetchCount++;
          fetchesByNodeId
              .computeIfAbsent(nodeId, _ -> new ArrayList<>())
              .add(new FetchQueue.Fetch(copy.name(), cluster.getLocalNodeId(), copyCount));
        }
      }
    }
    cluster.runOnLiveNodes(
        fetchesByNodeId.keySet(),
        MAX_CONCURRENT_CALL_COUNT,
        nodeId ->
            cluster.awaitResponse(
                nodeId,
                StorageProtocol.FETCH,
                new FetchRequest(nodeId, requireNonNull(fetchesByNodeId.get(nodeId))),
                OFFER_TIMEOUT));
  }

  private boolean awaitsCollection(Copy copy) {
    return copy.states().values().stream().allMatch(state -> state == CopyState.MISSING)
        && collections.awaitsCollection(ObjectName.parseName(copy.name()).namespace());
  }

  /** Acts on the replicas' answers, and returns whether the copy needs no further work. */
  private boolean evaluateCopy(Copy copy) {
    if (copy.states().containsValue(CopyState.DELETED)) {
      deletedNames.add(copy.name());
      return true;
    }
    boolean isComplete = isPresentOnOtherReplicas(copy);
    if (isComplete
        && (copy.replicaIds().contains(cluster.getLocalNodeId()) || isRetained.test(copy.name()))) {
      return true;
    }
    if (isComplete) {
      trimmableNames.add(copy.name());
    } else if (isCountedHere(copy)) {
      underReplicatedCount++;
    }
    return false;
  }

  private boolean isPresentOnOtherReplicas(Copy copy) {
    return copy.replicaIds().stream()
        .allMatch(
            nodeId -> cluster.isLocal(nodeId) || copy.states().get(nodeId) == CopyState.PRESENT);
  }

  /**
   * Returns whether a replica lacks the object, with no put in progress, and no preceding replica
   * has it.
   */
  private boolean isCountedHere(Copy copy) {
    boolean isLacking = false;
    boolean precedesLocalNode = true;
    for (String nodeId : copy.replicaIds()) {
      CopyState state = copy.states().get(nodeId);
      if (cluster.isLocal(nodeId)) {
        precedesLocalNode = false;
      } else if (state == CopyState.PRESENT && precedesLocalNode) {
        return false;
      } else if (state == null || state == CopyState.MISSING) {
        isLacking = true;
      }
    }
    return isLacking;
  }

  private List<Copy> collectStates(List<String> names, boolean verifiesContent) {
    List<Copy> copies = new ArrayList<>();
    Map<String, List<Copy>> copiesByNodeId = new TreeMap<>();
    for (String name : names) {
      List<String> replicaIds =
          placement.getGroup(StorageCluster.computeGroupIndex(name)).getReplicaIds();
      Copy copy = new Copy(name, replicaIds, new ConcurrentHashMap<>());
      copies.add(copy);
      for (String nodeId : replicaIds) {
        if (!cluster.isLocal(nodeId)) {
          copiesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(copy);
        }
      }
    }
    cluster.runOnLiveNodes(
        copiesByNodeId.keySet(),
        MAX_CONCURRENT_CALL_COUNT,
        nodeId ->
            offerToReplica(nodeId, requireNonNull(copiesByNodeId.get(nodeId)), verifiesContent));
    return copies;
  }

  private void offerToReplica(String nodeId, List<Copy> copies, boolean verifiesContent) {
    int answeredCount = 0;
    while (answeredCount < copies.size()
        && !failedNodeIds.contains(nodeId)
        && cluster.isAlive(nodeId)
        && isGenerationCurrent()) {
      List<String> names = copies.stream().skip(answeredCount).map(Copy::name).toList();
      OfferRequest request =
          new OfferRequest(nodeId, placement.getGenerationVersion(), names, verifiesContent);
      try {
        Duration timeout = verifiesContent ? VERIFY_TIMEOUT : OFFER_TIMEOUT;
        for (CopyState state :
            cluster.awaitResponse(nodeId, StorageProtocol.OFFER, request, timeout).states()) {
          copies.get(answeredCount++).states().put(nodeId, state);
        }
      } catch (RpcException | FoldlakeException e) {
        LOG.debug("Storage node {} did not answer an offer", nodeId, e);
        failedNodeIds.add(nodeId);
      }
    }
  }

  private boolean isGenerationCurrent() {
    return cluster.getPlacement().getGenerationVersion() == placement.getGenerationVersion();
  }
}
