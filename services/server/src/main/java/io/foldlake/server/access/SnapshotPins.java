package io.foldlake.server.access;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.PinKind;
import io.foldlake.server.ServerContext;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One lease in the coordinator, on the earliest of the snapshots that this gateway's reads of one
 * table have registered. Thread-safe.
 */
final class SnapshotPins {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotPins.class);
  private static final Duration REVIEW_INTERVAL = Duration.ofMillis(500);
  private static final long RENEWAL_INTERVAL_NANOS = Duration.ofSeconds(8).toNanos();

  private final ServerContext context;
  private final String tableId;
  private final String pinId;
  private final PinKind kind;
  private final ReentrantLock leaseLock = new ReentrantLock();
  private final PriorityQueue<Long> openSnapshotIds = new PriorityQueue<>();
  private @Nullable Long pinnedSnapshotId;
  private long renewalNanos;

  SnapshotPins(ServerContext context, String tableId, PinKind kind) {
    this.context = context;
    this.kind = kind;
    this.tableId = tableId;
    pinId =
        context.getLocalNodeId() + "-" + Long.toHexString(context.scheduler().generateRandomLong());
  }

  /** Keeps the snapshot until {@link #unpinSnapshot}. Blocks, and throws SNAPSHOT_EXPIRED. */
  void pinSnapshot(long snapshotId) {
    leaseLock.lock();
    try {
      if (pinnedSnapshotId != null && isRenewalDue()) {
        // The lease can have ended during a pause of this node.
        renewLease();
      }
      if (pinnedSnapshotId == null || snapshotId < pinnedSnapshotId || isRenewalDue()) {
        boolean isFirst = pinnedSnapshotId == null;
        setLease(snapshotId);
        if (isFirst) {
          context.scheduler().schedule(REVIEW_INTERVAL, this::reviewLease);
        }
      }
      synchronized (openSnapshotIds) {
        openSnapshotIds.add(snapshotId);
      }
    } finally {
      leaseLock.unlock();
    }
  }

  void unpinSnapshot(long snapshotId) {
    synchronized (openSnapshotIds) {
      openSnapshotIds.remove(snapshotId);
    }
  }

  private @Nullable Long findEarliestOpenId() {
    synchronized (openSnapshotIds) {
      return openSnapshotIds.peek();
    }
  }

  private boolean isRenewalDue() {
    return context.scheduler().getNanoTime() - renewalNanos >= 0;
  }

  /** Moves the lease to the earliest open snapshot that has not expired, if there is one. */
  private void renewLease() {
    for (Long snapshotId = findEarliestOpenId();
        snapshotId != null;
        snapshotId = findEarliestOpenId()) {
      try {
        setLease(snapshotId);
        return;
      } catch (FoldlakeException e) {
        if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
          throw e;
        }
        synchronized (openSnapshotIds) {
          openSnapshotIds.removeIf(snapshotId::equals);
        }
      }
    }
  }

  private void reviewLease() {
    leaseLock.lock();
    try {
      if (findEarliestOpenId() == null) {
        pinnedSnapshotId = null;
        context.coordinator().deletePin(tableId, pinId);
      } else if (isRenewalDue()) {
        renewLease();
      }
    } catch (FoldlakeException e) {
      // A scan that outlives its lease fails with SNAPSHOT_EXPIRED if it needs a deleted file.
      LOG.debug("cannot update pinId={}: {}", pinId, e.getMessage());
    } finally {
      if (pinnedSnapshotId != null) {
        context.scheduler().schedule(REVIEW_INTERVAL, this::reviewLease);
      }
      leaseLock.unlock();
    }
  }

  private void setLease(long snapshotId) {
    try {
      context.coordinator().setReadPin(tableId, pinId, snapshotId, PinKind.READ_LEASE, kind);
    } catch (FoldlakeException e) {
      throw e.getCode() == ErrorCode.COMMIT_UNKNOWN
          ? new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, e.getDetail(), e)
          : e;
    }
    pinnedSnapshotId = snapshotId;
    renewalNanos = context.scheduler().getNanoTime() + RENEWAL_INTERVAL_NANOS;
  }
}
