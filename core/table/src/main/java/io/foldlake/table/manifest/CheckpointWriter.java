package io.foldlake.table.manifest;

import static java.util.Objects.requireNonNull;

import io.foldlake.runtime.Futures;
import io.foldlake.table.metadata.ObjectRef;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes checkpoints concurrently with commits. A checkpoint counts only once a published manifest
 * adopts it; until then its objects are orphans. Thread-safe.
 */
final class CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

  /**
   * The fixed cost of reading an object, as the bytes that can be read and decoded in that time.
   */
  private static final int READ_COST_BYTES = 16 << 10;

  /** A chain this many times the due length waits for its checkpoint, which bounds a cold load. */
  private static final int OVERDUE_FACTOR = 4;

  private static final int MAX_DUE_CHAIN_LENGTH = 128;

  /**
   * The writing of a checkpoint of the snapshot {@code source}, over the checkpoint {@code
   * previous}.
   */
  private record Job(
      Checkpoint previous, IndexEntry source, long epoch, CompletableFuture<Checkpoint> result) {
    /** A job of an earlier epoch is useless, because orphan collection can delete its objects. */
    boolean isUsableAfter(LoggedSnapshot base, long currentEpoch) {
      long snapshotId = source.summary().snapshotId();
      return epoch >= currentEpoch
          && !result.isCompletedExceptionally()
          && Objects.equals(previous.file(), base.checkpoint.file())
          && snapshotId <= base.getSnapshotId()
          && base.getChainEntry(snapshotId).manifest().equals(source.manifest());
    }
  }

  private final MetadataStore store;
  private final SnapshotIndex index;
  private final WriterHistory writerHistory;
  private final int minChainLength;
  private @Nullable Job lastJob;

  /** The next manifest after this snapshot needs a checkpoint that covers it. */
  private final AtomicLong requestedSnapshotId = new AtomicLong();

  CheckpointWriter(
      MetadataStore store, SnapshotIndex index, WriterHistory writerHistory, int minChainLength) {
    this.store = store;
    this.index = index;
    this.writerHistory = writerHistory;
    this.minChainLength = minChainLength;
  }

  void requestCheckpoint(long snapshotId) {
    requestedSnapshotId.accumulateAndGet(snapshotId, Math::max);
  }

  /**
   * Returns a durable checkpoint for the successor of {@code base} to adopt, and starts one if it
   * is due.
   */
  @Nullable Checkpoint pollCheckpoint(LoggedSnapshot base, long epoch) {
    double dueFraction = computeDueFraction(base);
    long requestedId = requestedSnapshotId.get();
    boolean isRequested =
        base.checkpoint.snapshotId() < requestedId && requestedId <= base.getSnapshotId();
    if (dueFraction < 1 && !isRequested) {
      return null;
    }
    Job job;
    boolean isNewJob;
    synchronized (this) {
      isNewJob =
          lastJob == null
              || !lastJob.isUsableAfter(base, epoch)
              || (isRequested && lastJob.source().summary().snapshotId() < requestedId);
      job =
          isNewJob
              ? new Job(
                  base.checkpoint, base.chain.getLast().entry, epoch, new CompletableFuture<>())
              : requireNonNull(lastJob);
      lastJob = job;
    }
    if (isNewJob) {
      startJob(job, base);
    }
    boolean isAdopted =
        isRequested
            || dueFraction >= OVERDUE_FACTOR
            || job.result().state() == Future.State.SUCCESS;
    return isAdopted ? Futures.join(job.result()) : null;
  }

  /**
   * A checkpoint is due when the chain costs twice as much to read, so it adds at most half to the
   * bytes written.
   */
  private double computeDueFraction(LoggedSnapshot base) {
    long chainCostBytes = 0;
    for (ChainLink link : base.chain) {
      chainCostBytes += READ_COST_BYTES + link.entry.manifest().sizeBytes();
    }
    ObjectRef file = base.checkpoint.file();
    double dueCostBytes =
        Math.max((long) minChainLength * READ_COST_BYTES, file == null ? 0 : 2L * file.sizeBytes());
    return Math.max(
        chainCostBytes / dueCostBytes, (double) base.chain.size() / MAX_DUE_CHAIN_LENGTH);
  }

  private void startJob(Job job, LoggedSnapshot snapshot) {
    var _ =
        store
            .scheduler()
            .submit(() -> writeCheckpoint(snapshot, job.epoch()))
            .whenComplete((checkpoint, failure) -> {
              if (failure == null) {
                job.result().complete(checkpoint);
              } else {
                LOG.warn(
                    "Checkpoint of table_id={} snapshot_id={} failed: {}",
                    store.tableId(),
                    snapshot.getSnapshotId(),
                    Futures.unwrapFailure(failure).toString());
                job.result().completeExceptionally(failure);
              }
            });
  }

  private Checkpoint writeCheckpoint(LoggedSnapshot snapshot, long epoch) {
    return new Checkpoint(
        snapshot.getSnapshotId(),
        store.writeObject(ObjectRef.Kind.CHECKPOINT, epoch, snapshot.getContent()::writeTo),
        index.appendChain(snapshot, epoch),
        writerHistory.appendChain(snapshot, epoch));
  }
}
