package io.foldlake.storage;

import io.foldlake.cluster.Placement;
import io.foldlake.rpc.Empty;
import io.foldlake.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node offers which copies to their replicas.
 *
 * <p>All copies are offered after the start, a new generation, a change in a peer's liveness, a
 * peer's restart, and periodically. Names stay pending, and are offered again, until every replica
 * has them. One task raises the fence and trims, so no trim under an older generation follows a
 * confirmation under a newer one.
 */
final class RepairLoop {
  private static final Logger LOG = LoggerFactory.getLogger(RepairLoop.class);
  private static final int MAX_REQUESTED_COUNT = 1 << 16;
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_RETRY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MIN_FULL_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MAX_FULL_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

  /** The longest interval is at least this for each copy, which bounds the cost of many copies. */
  private static final long FULL_INTERVAL_NANOS_PER_COPY = Duration.ofMillis(2).toNanos();

  /** A pass takes no further page of a listing once this many names are pending. */
  static final int MAX_PENDING_COUNT = 1 << 14;

  /** A long drain trims in several passes, so that it does not postpone other repairs. */
  private static final long MAX_TRIM_NANOS = Duration.ofSeconds(10).toNanos();

  private final Scheduler scheduler;
  private final StorageCluster cluster;
  private final LocalObjects objects;
  private final PlacementFence fence;
  private final Consumer<String> damagedCopyHandler;
  private final Predicate<String> isRetained;

  // Guarded by this.
  private Set<String> requestedNames = new LinkedHashSet<>();
  private boolean isFullPassRequested;
  private long recountRequestCount;
  private CompletableFuture<Void> wakeUp = new CompletableFuture<>();

  private volatile long underReplicatedCount;
  private volatile long repairedVersion;
  private volatile long countedVersion;
  private volatile long countedRequestCount;
  private volatile boolean hasUnnotifiedPeers = true;
  private volatile boolean isClosed;

  // Accessed only by the repair task.
  private Set<String> pendingNames = new LinkedHashSet<>();

  /** The pending names that were on disk when the generation was first fenced. */
  private Set<String> inheritedNames = new HashSet<>();

  /** The rest of the latest listing, for which {@code pendingNames} had no space. */
  private ObjectListings.@Nullable Position backlog;

  private long backlogUnderReplicatedCount;
  private long listedVersion;
  private List<String> livePeerIds = List.of();
  private Set<String> peerIds = new TreeSet<>();
  private final Set<String> unnotifiedPeerIds = new TreeSet<>();
  private long nextFullPassNanos;
  private long offerDurationNanos;

  /** {@code damagedCopyHandler} gets the name of each damaged copy once a pass. */
  RepairLoop(
      Scheduler scheduler,
      StorageCluster cluster,
      LocalObjects objects,
      PlacementFence fence,
      Consumer<String> damagedCopyHandler,
      Predicate<String> isRetained) {
    this.isRetained = isRetained;
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.objects = objects;
    this.fence = fence;
    this.damagedCopyHandler = damagedCopyHandler;
  }

  void requestRepair(String name) {
    synchronized (this) {
      if (requestedNames.size() < MAX_REQUESTED_COUNT) {
        requestedNames.add(name);
      } else {
        isFullPassRequested = true;
      }
    }
    wakeTask();
  }

  void requestFullPass() {
    synchronized (this) {
      recountRequestCount++;
    }
    wakeTask();
  }

  void wakeTask() {
    CompletableFuture<Void> future;
    synchronized (this) {
      future = wakeUp;
    }
    future.complete(null);
  }

  long getUnderReplicatedCount() {
    return underReplicatedCount + objects.getDamagedNames().size();
  }

  /** Returns whether this node, or a peer that has not heard of its start, has yet to count. */
  boolean isCountOutdated() {
    long version = cluster.getPlacement().getGenerationVersion();
    return version != 0
        && (hasUnnotifiedPeers
            || countedVersion != version
            || countedRequestCount != getRecountRequestCount());
  }

  private synchronized long getRecountRequestCount() {
    return recountRequestCount;
  }

  long getRepairedVersion() {
    return repairedVersion;
  }

  void close() {
    isClosed = true;
    wakeTask();
  }

  /** Runs until closed, calling {@code passListener} whenever the status can have changed. */
  void runPasses(OrphanCollector collector, Runnable passListener) {
    var collections = new OrphanCollections(scheduler, collector, this::wakeTask);
    while (!isClosed && !cluster.refreshView()) {
      scheduler.sleep(Duration.ofNanos(MIN_PAUSE_NANOS));
    }
    // A node that is in the map at its start may have lost copies, and only its peers can tell.
    unnotifiedPeerIds.addAll(computePeerIds(cluster.getPlacement()));
    long retryNanos = MIN_PAUSE_NANOS;
    while (true) {
      CompletableFuture<Void> currentWakeUp = new CompletableFuture<>();
      synchronized (this) {
        wakeUp = currentWakeUp;
      }
      if (isClosed) {
        return;
      }
      int previousPendingCount = pendingNames.size();
      boolean hasPendingWork = true;
      try {
        hasPendingWork = runPass(collections, passListener);
      } catch (CancellationException e) {
        return;
      } catch (IOException | RuntimeException e) {
        LOG.warn("A repair pass failed and will be repeated: {}", e.toString());
        synchronized (this) {
          isFullPassRequested = true;
        }
      }
      passListener.run();
      retryNanos =
          pendingNames.size() != previousPendingCount
              ? MIN_PAUSE_NANOS
              : Math.min(2 * retryNanos, MAX_RETRY_NANOS);
      // The pause keeps offers to about a tenth of the time, however often the task is woken.
      scheduler.sleep(
          Duration.ofNanos(Math.clamp(10 * offerDurationNanos, MIN_PAUSE_NANOS, MAX_RETRY_NANOS)));
      if (scheduler.await(
          currentWakeUp, Duration.ofNanos(hasPendingWork ? retryNanos : MIN_FULL_INTERVAL_NANOS))) {
        retryNanos = MIN_PAUSE_NANOS;
      }
    }
  }

  /** Returns whether work remains. */
  private boolean runPass(OrphanCollections collections, Runnable passListener) throws IOException {
    offerDurationNanos = 0;
    Placement placement = cluster.getPlacement();
    long version = placement.getGenerationVersion();
    if (version == 0) {
      return false;
    }
    if (version < fence.getVersion()) {
      // A fence above the current generation is from coordinators that were lost, and would refuse
      // every put.
      if (!cluster.refreshView() || cluster.getPlacement().getGenerationVersion() != version) {
        return true;
      }
      LOG.warn(
          "Lowering the placement fence from version={} to version={} of the new coordinators",
          fence.getVersion(),
          version);
    }
    if (version != fence.getVersion()) {
      raiseFence(placement);
    }
    if (version != listedVersion) {
      peerIds = computePeerIds(placement);
    }
    // Cleared one pass after the notification, when the peers have reported their own state.
    hasUnnotifiedPeers = unnotifiedPeerIds.stream().anyMatch(cluster::isAlive);
    notifyPeers();
    objects.getDamagedNames().forEach(damagedCopyHandler);

    long startNanos = scheduler.getNanoTime();
    long requestCount = getRecountRequestCount();
    boolean hadBacklog = backlog != null;
    boolean isFullPass = collectPendingNames(version, startNanos, requestCount);
    // The offer shows whether any replica has an intact copy.
    objects.getDamagedNames().stream().limit(MAX_PENDING_COUNT / 2).forEach(pendingNames::add);
    collections.beginPass();
    RepairPass pass = new RepairPass(cluster, objects, placement, collections, isRetained);
    pass.offerCopies(pendingNames);
    offerBacklog(pass, isFullPass);
    // With a backlog, any pending name can be one that was on disk at the fence.
    if (version != listedVersion
        || (repairedVersion != version && (hadBacklog || backlog != null))) {
      inheritedNames = new HashSet<>(pendingNames);
      listedVersion = version;
    }
    underReplicatedCount = pass.getUnderReplicatedCount() + backlogUnderReplicatedCount;
    offerDurationNanos = scheduler.getNanoTime() - startNanos;
    if (isFullPass) {
      countedVersion = version;
      countedRequestCount = requestCount;
      nextFullPassNanos =
          startNanos
              + Math.clamp(
                  200 * offerDurationNanos,
                  MIN_FULL_INTERVAL_NANOS,
                  Math.max(
                      MAX_FULL_INTERVAL_NANOS,
                      FULL_INTERVAL_NANOS_PER_COPY * objects.getObjectCount()));
    }
    passListener.run();
    long trimStartNanos = scheduler.getNanoTime();
    pass.trimCopies(pendingNames, () -> scheduler.getNanoTime() - trimStartNanos < MAX_TRIM_NANOS);

    inheritedNames.retainAll(pendingNames);
    if (inheritedNames.isEmpty() && backlog == null) {
      inheritedNames = new HashSet<>();
      repairedVersion = version;
    }
    if (pendingNames.isEmpty()) {
      pendingNames = new LinkedHashSet<>();
    }
    return !pendingNames.isEmpty()
        || backlog != null
        || !objects.getDamagedNames().isEmpty()
        || isCountOutdated();
  }

  /**
   * A node outside the generation must give its copies away even if its disk takes no write. After
   * a restart it then has an old fence, which its first pass raises.
   */
  private void raiseFence(Placement placement) throws IOException {
    try {
      fence.setVersion(placement.getGenerationVersion());
    } catch (IOException e) {
      if (cluster.getLocalGroupIndexes(placement).length > 0) {
        throw e;
      }
      LOG.warn(
          "The placement fence is kept only in memory, because its write failed: {}", e.toString());
      fence.setVersionInMemory(placement.getGenerationVersion());
    }
  }

  /** Offers pages while the pending names have space. A full pass also counts the other pages. */
  private void offerBacklog(RepairPass pass, boolean isFullPass) throws IOException {
    long initialCount = pass.getUnderReplicatedCount();
    while (backlog != null && pendingNames.size() < MAX_PENDING_COUNT) {
      ObjectListings.Page page = objects.getListings().readPage(backlog);
      if (page != null) {
        Set<String> names = new LinkedHashSet<>(page.names());
        names.removeIf(pendingNames::contains);
        pass.offerCopies(names);
        pendingNames.addAll(names);
      }
      backlog = page == null ? null : page.nextPosition();
    }
    if (backlog == null) {
      backlogUnderReplicatedCount = 0;
    } else if (isFullPass) {
      backlogUnderReplicatedCount = 0;
      long fetchCount = pass.getFetchCount();
      objects
          .getListings()
          .visitPages(backlog, names -> backlogUnderReplicatedCount += pass.countCopies(names));
      // Names that wait for a dead replica block the backlog, and a live one queues only a part.
      if (pass.getFetchCount() > fetchCount && livePeerIds.size() < peerIds.size()) {
        synchronized (this) {
          isFullPassRequested = true;
        }
      }
    } else {
      long movedCount = pass.getUnderReplicatedCount() - initialCount;
      backlogUnderReplicatedCount = Math.max(0, backlogUnderReplicatedCount - movedCount);
    }
  }

  /** Adds the requested names to the pending ones, or starts a listing and returns true. */
  private boolean collectPendingNames(long version, long nowNanos, long requestCount)
      throws IOException {
    List<String> currentLivePeerIds = peerIds.stream().filter(cluster::isAlive).toList();
    boolean isFullPass =
        version != countedVersion
            || requestCount != countedRequestCount
            || !currentLivePeerIds.equals(livePeerIds)
            || nowNanos - nextFullPassNanos >= 0;
    Set<String> names;
    synchronized (this) {
      isFullPass |= isFullPassRequested;
      isFullPassRequested = false;
      names = requestedNames;
      requestedNames = new LinkedHashSet<>();
    }
    if (!isFullPass) {
      pendingNames.addAll(names);
      return false;
    }
    backlog = objects.getListings().startListing();
    pendingNames = new LinkedHashSet<>();
    livePeerIds = currentLivePeerIds;
    return true;
  }

  private void notifyPeers() {
    unnotifiedPeerIds.retainAll(peerIds);
    Map<String, CompletableFuture<Empty>> responses = new TreeMap<>();
    for (String nodeId : unnotifiedPeerIds) {
      if (cluster.isAlive(nodeId)) {
        responses.put(
            nodeId,
            cluster.callNode(
                nodeId, StorageProtocol.REPAIR_ALL, new Empty(), Duration.ofSeconds(1)));
      }
    }
    responses.forEach((nodeId, response) -> {
      if (scheduler.await(response, Duration.ofSeconds(1))
          && !response.isCompletedExceptionally()) {
        unnotifiedPeerIds.remove(nodeId);
      }
    });
  }

  /** Returns the nodes that are replicas of a group together with this node. */
  private Set<String> computePeerIds(Placement placement) {
    Set<String> nodeIds = new TreeSet<>();
    for (int groupIndex : cluster.getLocalGroupIndexes(placement)) {
      nodeIds.addAll(placement.getGroup(groupIndex).getReplicaIds());
    }
    nodeIds.remove(cluster.getLocalNodeId());
    return nodeIds;
  }
}
