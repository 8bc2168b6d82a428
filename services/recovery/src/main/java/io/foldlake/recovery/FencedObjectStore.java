package io.foldlake.recovery;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.SharedRead;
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
 * names that are chosen before such a listing include none of the successor's. Such a listing is
 * also a lease on the heads, and the recovery serves no table before all leases have ended.
 */
public final class FencedObjectStore implements ObjectStore, AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  /** Counts from the start of a listing. The poll renews it before a read has to. */
  private static final Duration LEASE_DURATION = Duration.ofSeconds(15);

  /** The time after a recovery's marker in which a lease can last, on a clock that is 5% slow. */
  static final Duration LEASE_EXPIRY_DELAY = LEASE_DURATION.plus(LEASE_DURATION.dividedBy(20));

  private final StoreIdentityCheck identityCheck;
  private final Coordinator coordinator;
  private final PeriodicTask task;
  private final Scheduler scheduler;
  private final SharedRead<Boolean> leaseRenewal = new SharedRead<>(this::renewLease);
  private volatile long leaseEndNanos;

  public FencedObjectStore(
      StoreIdentityCheck identityCheck, Coordinator coordinator, Scheduler scheduler) {
    this.identityCheck = identityCheck;
    this.coordinator = coordinator;
    this.scheduler = scheduler;
    leaseEndNanos = scheduler.getNanoTime();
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

  /** Throws TEMPORARILY_REFUSED if another cluster can have a later head of this one's tables. */
  public void checkLease() {
    if (hasLease()) {
      return;
    }
    try {
      var _ = leaseRenewal.getValue();
    } catch (FoldlakeException e) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "the object store has not confirmed for %d s that this cluster owns its tables: %s"
              .formatted(LEASE_DURATION.toSeconds(), e.getDetail()),
          e);
    }
  }

  private boolean hasLease() {
    return scheduler.getNanoTime() - leaseEndNanos < 0;
  }

  /** A listing that starts after the call covers it, however long it takes. */
  private boolean renewLease() {
    if (!hasLease()) {
      checkNotSuperseded();
    }
    return true;
  }

  private void checkNotSuperseded() {
    long startNanos = scheduler.getNanoTime();
    String clusterId = coordinator.getClusterId();
    List<RecoveryMarker> markers = RecoveryMarker.listMarkers(getStore());
    try {
      RecoveryMarker.checkNotSuperseded(markers, clusterId);
    } catch (FoldlakeException e) {
      coordinator.markCatalogOutdated();
      throw e;
    }
    leaseEndNanos = startNanos + LEASE_DURATION.toNanos();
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
