package io.foldlake.recovery;

import io.foldlake.cluster.Membership;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.state.RecordEnvelope;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.ServedClusters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on a storage node the last placement map of each cluster that it has served. Coordinators
 * that are old or lost do not know which nodes hold the objects, and learn it from these maps.
 */
public final class PlacementHistory {
  record Entry(String clusterId, PlacementMap placement) {}

  /** The cluster that the node has served most recently is last. */
  record Entries(List<Entry> entries) {}

  static final RpcMethod<Empty, Entries> GET_ENTRIES =
      new RpcMethod<>("storage.getPlacementHistory", Empty.class, Entries.class);

  private static final Logger LOG = LoggerFactory.getLogger(PlacementHistory.class);
  private static final RecordEnvelope<Entries> ENVELOPE =
      new RecordEnvelope<>("FLPH", 1, Entries.class);
  private static final String PATH = "placement-history";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private final Scheduler scheduler;
  private final Membership membership;
  private final Coordinator coordinator;
  private final Disk disk;
  private final AtomicBoolean isUpdating = new AtomicBoolean();
  private volatile List<Entry> storedEntries;

  /** Ahead of {@code storedEntries} while the disk takes no write. */
  private volatile List<Entry> entries;

  private volatile PlacementMap observedPlacement = PlacementMap.createEmpty(0);

  private PlacementHistory(
      Scheduler scheduler, Membership membership, Coordinator coordinator, Disk disk) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.coordinator = coordinator;
    this.disk = disk;
    storedEntries = readEntries(disk);
    entries = storedEntries;
  }

  /**
   * Returns the result of {@link ServedClusters#startRecording}, and so must precede the storage
   * node of {@code roots}.
   */
  public static CompletableFuture<?> startRecording(
      Scheduler scheduler,
      Transport transport,
      Membership membership,
      Coordinator coordinator,
      List<Disk> roots) {
    var history = new PlacementHistory(scheduler, membership, coordinator, roots.getFirst());
    CompletableFuture<?> record =
        ServedClusters.startRecording(scheduler, transport, roots, history::getConfirmedClusterId);
    transport.registerAsync(
        GET_ENTRIES, _ -> CompletableFuture.completedFuture(new Entries(history.entries)));
    membership.addViewListener(_ -> history.requestUpdate());
    history.requestUpdate();
    return record;
  }

  /** An emptied node must count as such for as long as a catalog check depends on it. */
  private String getConfirmedClusterId() {
    membership.refreshView();
    if (coordinator.isCatalogCheckPending()) {
      throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "the catalog is unconfirmed");
    }
    return coordinator.getClusterId();
  }

  private void requestUpdate() {
    if (membership.getView().placement().version() != observedPlacement.version()
        && !isUpdating.getAndSet(true)) {
      scheduler.execute(this::updateEntries);
    }
  }

  /** The map of unconfirmed coordinators can be old, and must not replace a later one. */
  private void updateEntries() {
    PlacementMap placement = membership.getView().placement();
    if (coordinator.isCatalogCheckPending() || !tryStoreEntry(placement)) {
      scheduler.schedule(RETRY_INTERVAL, this::updateEntries);
      return;
    }
    observedPlacement = placement;
    isUpdating.set(false);
    requestUpdate();
  }

  private boolean tryStoreEntry(PlacementMap placement) {
    String clusterId = coordinator.getClusterId();
    List<Entry> updated = new ArrayList<>(entries);
    updated.removeIf(entry -> entry.clusterId().equals(clusterId));
    updated.add(new Entry(clusterId, placement));
    entries = updated;
    if (updated.equals(storedEntries)) {
      return true;
    }
    try {
      disk.replaceFile(PATH, ByteBuffer.wrap(ENVELOPE.encodeRecord(new Entries(updated))));
      storedEntries = updated;
      return true;
    } catch (IOException e) {
      LOG.debug("Cannot store the placement map of version={}", placement.version(), e);
      return false;
    }
  }

  static List<Entry> readEntries(Disk disk) {
    try (Disk.InputFile file = disk.openFile(PATH)) {
      var content = ByteBuffer.allocate(Math.toIntExact(disk.getFileSizeBytes(PATH)));
      file.read(content, 0);
      return ENVELOPE.decodeRecord(content.array()).entries();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (FoldlakeException e) {
      LOG.warn("Ignoring the damaged file storage/{}: {}", PATH, e.getDetail());
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read storage/" + PATH + ": " + e, e);
    }
  }
}
