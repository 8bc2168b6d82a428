package io.foldlake.recovery;

import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.PeriodicTask;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * A store without nodes, which two running clusters can share. It acknowledges and deletes nothing
 * once another cluster has begun to recover this one. Every call waits for the {@link
 * StoreIdentityCheck}.
 *
 * <p>A recovery stores its {@link RecoveryMarker} before it lists the objects. A manifest or
 * catalog copy that is followed by a listing without the marker is therefore recovered. Likewise,
 * names that are chosen before such a listing include none of the successor's.
 */
public final class FencedObjectStore implements ObjectStore, AutoCloseable {
  /** Bounds the time for which a cluster that writes nothing answers reads after its recovery. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  private final StoreIdentityCheck identityCheck;
  private final Coordinator coordinator;
  private final PeriodicTask task;

  public FencedObjectStore(
      StoreIdentityCheck identityCheck, Coordinator coordinator, Scheduler scheduler) {
    this.identityCheck = identityCheck;
    this.coordinator = coordinator;
    task = new PeriodicTask(scheduler, "look for a recovery", POLL_INTERVAL, this::pollMarkers);
    task.start();
  }

  private ObjectStore getStore() {
    return identityCheck.getConfirmedStore();
  }

  private void pollMarkers() {
    if (!coordinator.isCatalogCheckPending()) {
      checkNotSuperseded();
    }
  }

  private void checkNotSuperseded() {
    String clusterId = coordinator.getClusterId();
    List<RecoveryMarker> markers = RecoveryMarker.listMarkers(getStore());
    try {
      RecoveryMarker.checkNotSuperseded(markers, clusterId);
    } catch (FoldlakeException e) {
      coordinator.markCatalogOutdated();
      throw e;
    }
  }

  @Override
  public void put(String name, List<ByteBuffer> content) {
    getStore().put(name, content);
    if (name.startsWith(CatalogCopy.NAMESPACE + "/")
        || ObjectRef.parseName(name)
            .filter(object -> object.kind() == ObjectRef.Kind.MANIFEST)
            .isPresent()) {
      checkNotSuperseded();
    }
  }

  @Override
  public void delete(Collection<String> names) {
    if (!names.isEmpty()) {
      checkNotSuperseded();
      getStore().delete(names);
    }
  }

  @Override
  public ByteBuffer readRange(String name, long offset, int length) {
    return getStore().readRange(name, offset, length);
  }

  @Override
  public ByteBuffer readObject(String name) {
    return getStore().readObject(name);
  }

  @Override
  public boolean isLost(String name) {
    return getStore().isLost(name);
  }

  @Override
  public Verification findLostObjects(List<String> names, Set<String> skippedNodeIds) {
    return getStore().findLostObjects(names, skippedNodeIds);
  }

  @Override
  public List<String> list(String namespace) {
    return getStore().list(namespace);
  }

  @Override
  public void close() {
    task.close();
  }
}
