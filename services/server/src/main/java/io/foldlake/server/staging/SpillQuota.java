package io.foldlake.server.staging;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.SpannedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The disk space of one gateway's spill files. They never take the file service's reserve, and
 * leave space above it for the objects that their commits become. Thread-safe.
 *
 * <p>Together, commits get a quarter of the space above the reserve. Only the largest one that is
 * still arriving may exceed that, so that one always completes. See journal/spill-quota.md.
 */
final class SpillQuota {
  /** A commit is refused once no other has been submitted or released for this long. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

  /** Expiry and the deletion of row files free space too, without a signal. */
  private static final Duration DISK_CHECK_INTERVAL = Duration.ofMillis(100);

  private static final int FREE_BYTES_PER_SPILLED_BYTE = 3;

  private final Scheduler scheduler;
  private final Disk disk;
  private final Map<Long, Long> arrivingBytesByStageId = new HashMap<>();
  private final Map<Long, Long> submittedBytesByStageId = new HashMap<>();
  private long usedBytes;
  private CompletableFuture<Void> progress = new CompletableFuture<>();

  SpillQuota(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    this.disk = disk;
  }

  /** Raises the space of an arriving commit to {@code totalBytes}, if that fits now. */
  boolean tryReserveSpace(long stageId, long totalBytes) {
    long reserveBytes;
    long spareBytes;
    try {
      reserveBytes = SpannedDisk.computeReserveBytes(disk.getCapacityBytes());
      spareBytes = disk.getFreeBytes() - reserveBytes;
    } catch (IOException e) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE, "the gateway's spill directory is not usable: " + e, e);
    }
    synchronized (this) {
      long ownBytes = arrivingBytesByStageId.getOrDefault(stageId, 0L);
      long addedBytes = totalBytes - ownBytes;
      if (addedBytes <= 0) {
        return true;
      }
      // Row files fill a disk to a quarter above the reserve, and are deleted as it fills further.
      long marginBytes =
          isLargestArrivingCommit(stageId)
              ? usedBytes - ownBytes + Math.min(totalBytes, reserveBytes / 8)
              : FREE_BYTES_PER_SPILLED_BYTE * (usedBytes + addedBytes);
      if (spareBytes - addedBytes < marginBytes) {
        return false;
      }
      arrivingBytesByStageId.put(stageId, totalBytes);
      usedBytes += addedBytes;
      return true;
    }
  }

  /** As {@link #tryReserveSpace}, but waits while other commits progress. Throws BACKPRESSURE. */
  void reserveSpace(long stageId, long totalBytes) {
    long progressNanos = scheduler.getNanoTime();
    while (true) {
      CompletableFuture<Void> awaited;
      boolean isAlone;
      boolean isLargest;
      synchronized (this) {
        awaited = progress;
        isAlone = usedBytes == arrivingBytesByStageId.getOrDefault(stageId, 0L);
        isLargest = isLargestArrivingCommit(stageId);
      }
      if (tryReserveSpace(stageId, totalBytes)) {
        return;
      }
      // The largest commit outlasts the others, whose refusal frees their space.
      if (isAlone
          || scheduler.getNanoTime() - progressNanos
              >= PROGRESS_TIMEOUT.multipliedBy(isLargest ? 2 : 1).toNanos()) {
        throw createRefusal(totalBytes);
      }
      if (scheduler.await(awaited, DISK_CHECK_INTERVAL)) {
        progressNanos = scheduler.getNanoTime();
      }
    }
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized FoldlakeException createRefusal(long totalBytes) {
    return new FoldlakeException(
        ErrorCode.BACKPRESSURE,
        "the gateway's disk has no space for a large commit above its reserve: sizeBytes=%d so far, and all its commits have spilledBytes=%d"
            .formatted(totalBytes, usedBytes));
  }

  private boolean isLargestArrivingCommit(long stageId) {
    long ownBytes = arrivingBytesByStageId.getOrDefault(stageId, 0L);
    return arrivingBytesByStageId.values().stream().allMatch(sizeBytes -> sizeBytes <= ownBytes);
  }

  void recordSubmission(long stageId) {
    synchronized (this) {
      submittedBytesByStageId.put(stageId, arrivingBytesByStageId.remove(stageId));
    }
    signalProgress();
  }

  /** Follows the deletion of the commit's files. */
  void releaseSpace(long stageId) {
    synchronized (this) {
      usedBytes -=
          arrivingBytesByStageId.getOrDefault(stageId, 0L)
              + submittedBytesByStageId.getOrDefault(stageId, 0L);
      arrivingBytesByStageId.remove(stageId);
      submittedBytesByStageId.remove(stageId);
    }
    signalProgress();
  }

  private void signalProgress() {
    CompletableFuture<Void> signalled;
    synchronized (this) {
      signalled = progress;
      progress = new CompletableFuture<>();
    }
    signalled.complete(null);
  }
}
