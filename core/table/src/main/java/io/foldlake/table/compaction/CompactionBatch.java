package io.foldlake.table.compaction;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.PositionStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/** One large compaction, or small ones of ascending buckets that share an output file. */
public final class CompactionBatch {
  private final SliceStore store;
  private final PositionStore positionStore;
  private final TableDefinition definition;
  private final List<Compaction> compactions;
  private final Object completionLock;
  private final MergeSizeLimit sizeLimit;

  CompactionBatch(
      SliceStore store,
      PositionStore positionStore,
      TableDefinition definition,
      List<Compaction> compactions,
      Object completionLock,
      MergeSizeLimit sizeLimit) {
    this.sizeLimit = sizeLimit;
    this.completionLock = completionLock;
    this.store = store;
    this.positionStore = positionStore;
    this.definition = definition;
    this.compactions = compactions;
  }

  public boolean isSmall() {
    return compactions.getFirst().isSmall();
  }

  /**
   * Writes the outputs. A compaction that fails is cancelled, so that its inputs can be planned
   * again. The files of a large one are deleted.
   */
  public void runCompactions() {
    UploadQueue uploads = UploadQueue.createBackgroundQueue();
    long sizeBytes = compactions.getFirst().getPlan().sizeBytes();
    try {
      mergeAndStore(uploads);
      if (hasOutput()) {
        sizeLimit.recordSuccess(sizeBytes);
      }
    } catch (FoldlakeException e) {
      if (e.getCode() == ErrorCode.BACKPRESSURE
          && !isSmall()
          && !store.getObjects().store().hasSpaceForCommits()) {
        sizeLimit.recordFullDisks(sizeBytes);
      }
      throw e;
    } finally {
      try {
        // Collection would take minutes to free the space of a large merge.
        if (!hasOutput() && !isSmall()) {
          uploads.deleteObjects(store.getObjects().store());
        }
      } finally {
        cancelUnfinishedCompactions();
      }
    }
  }

  private boolean hasOutput() {
    return compactions.stream().anyMatch(compaction -> compaction.getOutput() != null);
  }

  public void cancelUnfinishedCompactions() {
    compactions.stream()
        .filter(compaction -> compaction.getOutput() == null)
        .forEach(Compaction::cancelMerge);
  }

  private void mergeAndStore(UploadQueue uploads) {
    SliceWriter writer =
        new SliceWriter(store, definition, compactions.getFirst().getEpoch(), uploads);
    Map<Compaction, Supplier<Compaction.Output>> merges = new LinkedHashMap<>();
    FoldlakeException firstFailure = null;
    for (Compaction compaction : compactions) {
      if (compaction.isCancelled()) {
        continue;
      }
      try {
        merges.put(compaction, compaction.mergeInputs(store, positionStore, definition, writer));
      } catch (CancellationException e) {
        if (!compaction.isCancelled()) {
          throw e;
        }
      } catch (FoldlakeException e) {
        // An unreadable input of one bucket must not stop the merges of the others.
        firstFailure = firstFailure == null ? e : firstFailure;
      }
    }
    if (!merges.isEmpty()) {
      writer.flushFile();
      uploads.awaitUploads();
      Map<Compaction, Compaction.Output> outputs = new LinkedHashMap<>();
      merges.forEach((compaction, merge) -> outputs.put(compaction, merge.get()));
      outputs.forEach((compaction, output) -> compaction.preloadOutput(store, definition, output));
      synchronized (completionLock) {
        outputs.forEach(Compaction::setOutput);
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }
}
