package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.Empty;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.foldlake.storage.StorageProtocol.CopyState;
import io.foldlake.storage.StorageProtocol.FetchRequest;
import io.foldlake.storage.StorageProtocol.OfferRequest;
import io.foldlake.storage.StorageProtocol.OfferResponse;
import io.foldlake.store.ObjectName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving side of repair: it answers offers, and fetches missing and damaged copies at a
 * bounded rate. A fetch that fails or finds the queue full is dropped, since offers are repeated.
 */
final class CopyFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(CopyFetcher.class);
  private static final long FETCH_BYTES_PER_SECOND = 64L << 20;
  private static final long VERIFY_BYTES_PER_SECOND = 256L << 20;

  /** A slow disk answers a part of an offer, since the whole would time out at every attempt. */
  private static final long MAX_OFFER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MAX_QUEUED_COUNT = 1 << 15;

  /** Most objects are small, so round trips and syncs limit a refill long before its bytes do. */
  private static final int MAX_TASK_COUNT = 16;

  private final Scheduler scheduler;
  private final StorageCluster cluster;
  private final LocalObjects objects;
  private final DiskSpace space;
  private final PlacementFence fence;
  private final UploadReceiver uploads;
  private final Consumer<String> fetchListener;
  private final ReplicaReader reader;
  private final RateLimiter fetchLimiter;
  private final RateLimiter verifyLimiter;

  /** Guarded by this, as are the fields below. */
  private final FetchQueue queue = new FetchQueue(MAX_QUEUED_COUNT);

  private final Set<String> activeNames = new HashSet<>();
  private int taskCount;
  private volatile boolean isClosed;

  /** {@code fetchListener} gets the name of each fetched copy. */
  CopyFetcher(
      Scheduler scheduler,
      StorageCluster cluster,
      LocalObjects objects,
      DiskSpace space,
      PlacementFence fence,
      UploadReceiver uploads,
      Consumer<String> fetchListener) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.objects = objects;
    this.space = space;
    this.fence = fence;
    this.uploads = uploads;
    this.fetchListener = fetchListener;
    reader = new ReplicaReader(scheduler, cluster, new NodeHealth(scheduler, cluster), objects);
    fetchLimiter = new RateLimiter(scheduler, FETCH_BYTES_PER_SECOND);
    verifyLimiter = new RateLimiter(scheduler, VERIFY_BYTES_PER_SECOND);
  }

  OfferResponse handleOffer(OfferRequest request) throws IOException {
    cluster.checkReceiver(request.nodeId());
    checkGeneration(request);
    long startNanos = scheduler.getNanoTime();
    Set<String> uploadingNames = uploads.listUploadingNames();

    Set<String> verifiedNamespaces = new TreeSet<>();
    List<CopyState> states = new ArrayList<>();
    for (String name : request.names()) {
      if (objects.isDeleted(name)) {
        states.add(CopyState.DELETED);
      } else if (request.verifiesContent()
          ? objects.verifyCopy(name, verifyLimiter)
          : hasUndamagedCopy(name)) {
        states.add(CopyState.PRESENT);
        if (request.verifiesContent()) {
          verifiedNamespaces.add(ObjectName.parseName(name).namespace());
        }
      } else if (uploadingNames.contains(name)) {
        states.add(CopyState.UPLOADING);
      } else {
        states.add(CopyState.MISSING);
      }
      if (scheduler.getNanoTime() - startNanos > MAX_OFFER_NANOS) {
        break;
      }
    }
    for (String namespace : verifiedNamespaces) {
      objects.syncNamespace(namespace);
    }
    // Under a newer fence this node may trim the copies, or may have listed them already.
    checkGeneration(request);
    return new OfferResponse(states);
  }

  OfferResponse handleVerify(StorageProtocol.Names request) {
    request.names().forEach(ObjectName::parseName);
    // Not the limiter of offers, so that clients cannot delay a drain.
    var rateLimiter = new RateLimiter(scheduler, VERIFY_BYTES_PER_SECOND);
    long startNanos = scheduler.getNanoTime();
    List<CopyState> states = new ArrayList<>();
    for (String name : request.names()) {
      states.add(objects.checkCopy(name, rateLimiter));
      if (scheduler.getNanoTime() - startNanos > MAX_OFFER_NANOS) {
        break;
      }
    }
    return new OfferResponse(states);
  }

  Empty handleFetch(FetchRequest request) {
    cluster.checkReceiver(request.nodeId());
    if (!space.isBelowReserve()) {
      Map<Integer, Boolean> isMovingByGroupIndex = new HashMap<>();
      for (FetchQueue.Fetch fetch : request.fetches()) {
        int groupIndex = StorageCluster.computeGroupIndex(fetch.name());
        // The count of a replica omits the copies on former replicas.
        enqueueFetch(
            isMovingByGroupIndex.computeIfAbsent(groupIndex, cluster::isGroupMovingHere)
                ? new FetchQueue.Fetch(fetch.name(), fetch.sourceNodeId(), getReplicaCount())
                : fetch);
      }
    }
    return new Empty();
  }

  void enqueueFetch(FetchQueue.Fetch fetch) {
    synchronized (this) {
      if (activeNames.contains(fetch.name())) {
        return;
      }
      queue.addFetch(fetch);
      if (taskCount == MAX_TASK_COUNT) {
        return;
      }
      taskCount++;
    }
    scheduler.execute(selectWorkClass(fetch), this::drainQueue);
  }

  /**
   * A lost copy is no elastic work: load must not prolong the time in which a second fault loses
   * data.
   */
  private WorkClass selectWorkClass(FetchQueue.Fetch fetch) {
    return fetch.copyCount() < getReplicaCount() ? WorkClass.COMMIT : WorkClass.BACKGROUND;
  }

  private int getReplicaCount() {
    return cluster.getPlacement().getMap().replicaCount();
  }

  void close() {
    isClosed = true;
  }

  private void checkGeneration(OfferRequest request) {
    if (request.generationVersion() != fence.getVersion()) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "the offer has generationVersion=%d, expected %d"
              .formatted(request.generationVersion(), fence.getVersion()));
    }
  }

  private boolean hasUndamagedCopy(String name) throws IOException {
    return objects.hasCopy(name) && !objects.getDamagedNames().contains(name);
  }

  private void drainQueue() {
    while (true) {
      FetchQueue.Fetch next;
      synchronized (this) {
        next = isClosed ? null : queue.takeFetch();
        if (next == null) {
          taskCount--;
          return;
        }
        activeNames.add(next.name());
      }
      WorkClass workClass = selectWorkClass(next);
      if (workClass != scheduler.getWorkClass()) {
        scheduler.execute(
            workClass,
            () -> {
              if (runFetch(next)) {
                drainQueue();
              }
            });
        return;
      }
      if (!runFetch(next)) {
        return;
      }
    }
  }

  /** Returns false if the scheduler has ended the task. */
  private boolean runFetch(FetchQueue.Fetch fetch) {
    try {
      restoreCopy(fetch.name(), fetch.sourceNodeId());
    } catch (CancellationException e) {
      return false;
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot restore the copy of object {}", fetch.name(), e);
    } finally {
      synchronized (this) {
        activeNames.remove(fetch.name());
      }
    }
    return true;
  }

  private void restoreCopy(String name, String sourceNodeId) throws IOException {
    // The copy can have arrived since the offer, and a read error can have been transient.
    if (objects.verifyCopy(name, verifyLimiter) || objects.isDeleted(name)) {
      return;
    }
    if (!objects.getDamagedNames().contains(name) && space.isBelowReserve()) {
      return;
    }
    ObjectFormat format = new ObjectFormat(name);
    ObjectRange first =
        fetchRange(name, 0, ObjectFormat.CHUNK_BYTES - format.getHeaderBytes(), sourceNodeId);
    int sizeBytes = first.objectSizeBytes();
    space.checkSpace(sizeBytes);
    try (ObjectWriter writer = objects.createWriter(name, sizeBytes)) {
      List<ByteBuffer> payload = List.of(format.encodeHeader(sizeBytes), first.content());
      while (!isClosed) {
        int firstBlockIndex = ObjectFormat.countBlocks(writer.getWrittenPayloadBytes());
        writer.appendPayload(payload, format.computeBlockChecksums(payload, firstBlockIndex));
        if (writer.isComplete()) {
          objects.publishObject(writer);
          fetchListener.accept(name);
          return;
        }
        int offset = writer.getWrittenPayloadBytes() - format.getHeaderBytes();
        payload =
            List.of(fetchRange(name, offset, ObjectFormat.CHUNK_BYTES, sourceNodeId).content());
      }
    }
  }

  /**
   * Each chunk can come from another holder, so copies damaged in different chunks repair each
   * other.
   */
  private ObjectRange fetchRange(String name, int offset, int maxLength, String sourceNodeId) {
    int fetchedBytes = 0;
    try {
      ObjectRange range = reader.readRange(name, offset, maxLength, sourceNodeId);
      fetchedBytes = range.content().remaining();
      return range;
    } finally {
      fetchLimiter.acquireBytes(fetchedBytes);
    }
  }
}
