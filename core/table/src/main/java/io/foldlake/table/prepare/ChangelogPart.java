package io.foldlake.table.prepare;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.TableSchema;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.List;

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
  private final SortedKeys keys;
  private final List<ChangelogFile> files = new ArrayList<>();
  private final UploadQueue uploads = new UploadQueue();
  private ChangelogWriter writer;
  private int fileFromKey;
  private int nextKey;
  private int changeCount;
  private long oldRowBytes;

  ChangelogPart(
      SliceStore store,
      TableSchema schema,
      long snapshotId,
      long epoch,
      SortedKeys keys,
      int fromKey) {
    this.store = store;
    this.schema = schema;
    this.snapshotId = snapshotId;
    this.epoch = epoch;
    this.keys = keys;
    writer = new ChangelogWriter(schema, snapshotId);
    fileFromKey = fromKey;
    nextKey = fromKey;
  }

  /** Resolves the keys up to {@code toKey}. The last file stays open until {@link #flushFile}. */
  void resolveKeys(int toKey, List<SliceMatches> matches, StepResolver resolver) {
    SizeLimits limits = store.getLimits();
    // Steps of equal size give batches of equal size, and no short one at the end.
    int keyCount = toKey - nextKey;
    int maxStepKeyCount =
        Math.ceilDiv(
            keyCount, Math.max(1, Math.ceilDiv(keyCount, limits.getChangelogBatchKeyCount())));
    int stepKeyCount = maxStepKeyCount;
    while (nextKey < toKey) {
      int endKey = Math.min(toKey, nextKey + stepKeyCount);
      FetchedRows oldRows =
          FetchedRows.fetchRows(
              store, schema, matches, nextKey, endKey, limits.getChangelogBytes());
      int stepChangeCount =
          oldRows == null ? STEP_TOO_LARGE : resolver.resolveKeys(oldRows, writer);
      if (oldRows == null || stepChangeCount == STEP_TOO_LARGE) {
        stepKeyCount = Math.max(1, (endKey - nextKey) / 4);
        continue;
      }
      if (oldRows.sizeBytes() < limits.getChangelogBytes() / 4) {
        stepKeyCount = Math.min(maxStepKeyCount, 2 * stepKeyCount);
      }
      changeCount += stepChangeCount;
      oldRowBytes += oldRows.sizeBytes();
      nextKey = endKey;
      if (oldRowBytes >= limits.getChangelogBytes()) {
        flushFile();
        writer = new ChangelogWriter(schema, snapshotId);
      }
    }
  }

  void flushFile() {
    if (changeCount > 0) {
      int firstBucket = keys.buckets()[fileFromKey];
      int lastBucket = keys.buckets()[nextKey - 1];
      ObjectRef file =
          uploads.addUpload(
              store
                  .getObjects()
                  .startUpload(
                      ObjectRef.Kind.CHANGELOG,
                      firstBucket,
                      lastBucket,
                      epoch,
                      writer.finishFile()));
      files.add(ChangelogFile.of(file, writer.getBuckets(), changeCount));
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
