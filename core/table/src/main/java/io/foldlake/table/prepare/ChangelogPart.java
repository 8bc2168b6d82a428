package io.foldlake.table.prepare;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowSizes;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.runtime.RecordCodec;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.KeyFailureException;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Resolves a range of a chunk's keys and writes its changes, holding a bounded size of old rows at
 * a time.
 */
final class ChangelogPart {
  /** The result of a step that has several keys, changed nothing and must be divided. */
  static final int STEP_TOO_LARGE = -1;

  /** Resolves the keys of one step. */
  @FunctionalInterface
  interface StepResolver {
    /** Returns the number of changes that it appended, or {@link #STEP_TOO_LARGE}. */
    int resolveKeys(FetchedRows oldRows, ChangelogWriter changelog);
  }

  private final SliceStore store;
  private final TableSchema schema;
  private final long snapshotId;
  private final long epoch;
  private final SortedChanges incoming;
  private final SortedKeys keys;

  private final List<ChangelogFile> files = new ArrayList<>();
  private final UploadQueue uploads = new UploadQueue();

  /** See {@link RowSizes#computeStructBytes}. */
  private final long structBytes;

  private ChangelogWriter writer;
  private int fileFromKey;
  private int nextKey;
  private int changeCount;
  private long oldRowBytes;
  private int maxStepKeyCount;
  private int stepKeyCount;
  private boolean copiesOldValues;

  /** A size that the old rows of a step were found to reach, in spite of their estimate. */
  private long measuredBytes;

  /** The first key of that step. */
  private int measuredKey;

  ChangelogPart(
      SliceStore store,
      TableSchema schema,
      long snapshotId,
      long epoch,
      SortedChanges incoming,
      int fromKey) {
    this.store = store;
    this.schema = schema;

    this.snapshotId = snapshotId;
    this.epoch = epoch;
    this.incoming = incoming;
    keys = incoming.keys();
    structBytes = RowSizes.computeStructBytes(schema.columns());
    writer = new ChangelogWriter(schema, snapshotId);
    fileFromKey = fromKey;
    nextKey = fromKey;
  }

  /** Declares that a new row can take values from the old one, and so be as large. */
  void expectCopiedValues() {
    copiesOldValues = true;
  }

  /** Each of the {@code repeatedCount} rows that repeat a key can make another copy of its row. */
  private long estimateCopiedBytes(long oldBytes, long maxRowBytes, int repeatedCount) {
    return copiesOldValues
        ? Math.max(
            oldBytes,
            Math.min(oldBytes + maxRowBytes * repeatedCount, RowMerger.MAX_COPIED_BYTES_PER_KEY))
        : 0;
  }

  /**
   * Resolves the keys up to {@code toKey}. The chunk's budget covers old rows of about the size of
   * the incoming ones, and their last file stays open until {@link #flushFile}. Larger ones reserve
   * memory for each file, until it is durable.
   */
  void resolveKeys(int toKey, List<SliceMatches> matches, StepResolver resolver) {
    SizeLimits limits = store.getLimits();
    // Steps of equal size give batches of equal size, and no short one at the end.
    int keyCount = toKey - nextKey;
    int keyLimit =
        Math.clamp(
            limits.getChangelogBytes() / Math.max(1, 2 * structBytes),
            1,
            limits.getChangelogBatchKeyCount());
    maxStepKeyCount = Math.ceilDiv(keyCount, Math.max(1, Math.ceilDiv(keyCount, keyLimit)));
    stepKeyCount = maxStepKeyCount;
    int fromRow = keys.groupStarts()[nextKey];
    int toRow = keys.groupStarts()[toKey];
    long incomingBytes = incoming.rows().rows().getSizeBytes(fromRow, toRow);
    int repeatedCount = toRow - fromRow - keyCount;
    // A row that a later one replaces can also be a before-image.
    long newImageBytes =
        incomingBytes + incomingBytes / Math.max(1, toRow - fromRow) * repeatedCount;
    long coveredBytes =
        Math.min(2 * incomingBytes + limits.getBatchBytes(), limits.getChangelogBytes());
    FetchedRows.Estimate whole = FetchedRows.estimateRows(schema, matches, nextKey, toKey);
    if (incomingBytes <= limits.getChangelogBytes() / 2
        && whole.totalBytes() <= coveredBytes
        && estimateCopiedBytes(whole.totalBytes(), whole.maxRowBytes(), repeatedCount)
            <= coveredBytes) {
      resolveSteps(toKey, matches, resolver, coveredBytes);
    }
    while (nextKey < toKey) {
      FetchedRows.Estimate estimate = FetchedRows.estimateRows(schema, matches, nextKey, toKey);
      long allowedBytes =
          Math.max(
              Math.max(estimate.maxRowBytes(), measuredBytes),
              Math.min(estimate.totalBytes() + limits.getBatchBytes(), limits.getChangelogBytes()));
      long copiedBytes = estimateCopiedBytes(allowedBytes, estimate.maxRowBytes(), repeatedCount);
      // The old and merged rows, and both images gathered, encoded and in the file.
      long peakBytes =
          allowedBytes + copiedBytes + 3 * (allowedBytes + Math.max(newImageBytes, copiedBytes));
      Runnable release;
      try {
        release = HeapGuard.reserveMemory(peakBytes);
      } catch (FoldlakeException e) {
        throw attributeRefusal(e, toKey, matches);
      }
      try {
        resolveSteps(toKey, matches, resolver, allowedBytes);
        flushFile();
        uploads.awaitUploads();
      } finally {
        release.run();
      }
    }
  }

  /**
   * Attributes a refused reservation to the keys whose rows have at least half the size of the
   * largest key's, if that exceeds a batch.
   */
  private FoldlakeException attributeRefusal(
      FoldlakeException refusal, int toKey, List<SliceMatches> matches) {
    long[] keyBytes = new long[toKey];
    for (int key = nextKey; key < toKey; key++) {
      keyBytes[key] =
          incoming.rows().rows().getSizeBytes(keys.groupStarts()[key], keys.groupStarts()[key + 1]);
    }
    for (SliceMatches match : matches) {
      long rowBytes = FetchedRows.estimateRowBytes(schema, match.slice());
      Arrays.stream(match.keyIndexes())
          .filter(key -> key >= nextKey && key < toKey)
          .forEach(key -> keyBytes[key] += rowBytes);
    }
    // Only a step of one key measures more than this, so it is the exact size of that key's row.
    if (measuredBytes > store.getLimits().getChangelogBytes() && measuredKey == nextKey) {
      keyBytes[nextKey] += measuredBytes;
    }
    long maxBytes = Arrays.stream(keyBytes).max().orElseThrow();
    if (maxBytes <= store.getLimits().getBatchBytes()) {
      return refusal;
    }
    BitSet largeKeys = new BitSet();
    IntStream.range(nextKey, toKey)
        .filter(key -> 2 * keyBytes[key] >= maxBytes)
        .forEach(largeKeys::set);
    return new KeyFailureException(refusal, largeKeys);
  }

  /** Stops early once the file exceeds {@code allowedBytes} of old rows, or a step needs more. */
  private void resolveSteps(
      int toKey, List<SliceMatches> matches, StepResolver resolver, long allowedBytes) {
    boolean isWithinMemory = true;
    while (isWithinMemory && nextKey < toKey && oldRowBytes <= allowedBytes) {
      isWithinMemory =
          resolveStep(Math.min(toKey, nextKey + stepKeyCount), matches, resolver, allowedBytes);
    }
  }

  /**
   * Resolves the keys up to {@code endKey}, or shortens the step. Returns false if it needs more
   * memory.
   */
  private boolean resolveStep(
      int endKey, List<SliceMatches> matches, StepResolver resolver, long allowedBytes) {
    long maxBytes = store.getLimits().getChangelogBytes();
    FetchedRows oldRows =
        FetchedRows.fetchRows(
            store,
            schema,
            store.getDictionaries().getEncoder(schema),
            matches,
            nextKey,
            endKey,
            Math.min(allowedBytes, maxBytes));
    if (oldRows == null ? allowedBytes < maxBytes : oldRows.sizeBytes() > allowedBytes) {
      measuredBytes = oldRows == null ? maxBytes : oldRows.sizeBytes();
      measuredKey = nextKey;
      return false;
    }
    int stepChangeCount = oldRows == null ? STEP_TOO_LARGE : resolver.resolveKeys(oldRows, writer);
    if (oldRows == null || stepChangeCount == STEP_TOO_LARGE) {
      stepKeyCount = Math.max(1, (endKey - nextKey) / 4);
      return true;
    }
    if (oldRows.sizeBytes() < maxBytes / 4) {
      stepKeyCount = Math.min(maxStepKeyCount, 2 * stepKeyCount);
    }
    changeCount += stepChangeCount;
    oldRowBytes += oldRows.sizeBytes();
    nextKey = endKey;
    if (exceedsRowEstimate()) {
      flushFile();
      uploads.awaitUploads();
    }
    return true;
  }

  /**
   * Returns whether the open file is larger than the budgets assume from the size of its rows. Each
   * batch has buffers for all fields of a struct, even if it is null in every row.
   */
  private boolean exceedsRowEstimate() {
    if (structBytes == 0) {
      return false;
    }
    RowBatch rows = incoming.rows().rows();
    long newRowBytes =
        rows.getSizeBytes(keys.groupStarts()[fileFromKey], keys.groupStarts()[nextKey]);
    return writer.getSizeBytes()
        > 2 * (oldRowBytes + newRowBytes) + store.getLimits().getChangelogBytes() / 8;
  }

  /** Returns whether all changes so far are in the open file, and that is cheap to convert. */
  boolean hasOneSmallFile() {
    return files.isEmpty()
        && changeCount > 0
        && Math.max(oldRowBytes + incoming.rows().rows().getSizeBytes(), structBytes * changeCount)
            <= store.getMaxUnflushedFileBytes();
  }

  /** Like {@link #flushFile}, for a file that slices name instead of a data file. */
  ObjectRef finishUnflushedFile() {
    writer.setTableSchema(RecordCodec.encodeRecord(schema));
    flushFile();
    return files.getLast().file();
  }

  void flushFile() {
    if (changeCount > 0) {
      int firstBucket = keys.buckets()[fileFromKey];
      int lastBucket = keys.buckets()[nextKey - 1];
      ObjectRef file =
          store
              .getObjects()
              .enqueueUpload(
                  ObjectRef.Kind.CHANGELOG,
                  firstBucket,
                  lastBucket,
                  epoch,
                  writer.finishFile(),
                  uploads);
      files.add(ChangelogFile.of(file, writer.getBuckets(), changeCount));
      writer = new ChangelogWriter(schema, snapshotId);
    }
    fileFromKey = nextKey;
    changeCount = 0;
    oldRowBytes = 0;
  }

  List<ChangelogFile> getFiles() {
    return files;
  }

  UploadQueue getUploads() {
    return uploads;
  }
}
