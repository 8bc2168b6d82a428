package io.foldlake.table.prepare;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.read.KeySearch;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import io.foldlake.table.read.Tombstones;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Applies one chunk of commits to a set of bucket states, once. One search for the old rows yields
 * both the before-images and the positions to mark as deleted.
 */
public final class ChunkPreparer {
  private final SliceStore store;
  private final TableDefinition definition;
  private final long epoch;
  private final SortedMap<Integer, BucketState> buckets;
  private final SortedChanges incoming;
  private final SortedKeys keys;
  private final ChangeResolver resolver;
  private final UploadQueue uploads = new UploadQueue();
  private final List<List<SliceMatches>> bucketMatches;
  private final List<SliceMatches> oldRows;
  private final List<SliceMatches> oldTombstones = new ArrayList<>();
  private final Tombstones.Versions oldVersions;
  private final SliceWriter sliceWriter;
  private final RunWriter runWriter;

  /** The durable changes of a commit that has no snapshot yet, and the stored rows of its keys. */
  record EarlyResolution(
      EarlyChanges changes, List<OldRows> oldRows, List<OldRows> oldTombstones) {}

  /**
   * The durable rows that such a commit has under a merge rule.
   *
   * @param slicesByBucket one row for each of {@code writtenKeys}, in key order
   */
  record EarlyRun(
      EarlyResolution resolution,
      BitSet writtenKeys,
      BitSet tombstoneKeys,
      SortedMap<Integer, List<Slice>> slicesByBucket) {}

  /** Searches the old rows. */
  public ChunkPreparer(
      SliceStore store,
      TableDefinition definition,
      long epoch,
      SortedMap<Integer, BucketState> buckets,
      SortedChanges incoming) {
    this.store = store;
    this.definition = definition;
    this.epoch = epoch;
    this.buckets = buckets;
    this.incoming = incoming;
    keys = incoming.keys();
    boolean keepsTombstones = definition.options().merge().keepsTombstones();
    resolver = new ChangeResolver(incoming, keepsTombstones);
    bucketMatches =
        KeySearch.findRows(
            store,
            definition.schema(),
            keys,
            this::getBucketState,
            keepsTombstones ? oldTombstones : null);
    oldRows = bucketMatches.stream().flatMap(List::stream).toList();
    oldVersions = Tombstones.readVersions(store, definition, oldTombstones, keys.getKeyCount());
    sliceWriter = new SliceWriter(store, definition, epoch, uploads);
    runWriter = new RunWriter(definition, incoming, resolver, oldVersions, sliceWriter);
  }

  /**
   * Enqueues the writes of the chunk's data and changelog files. Throws {@link
   * CommitRefusedException}.
   */
  public ChunkOutput prepareChunk(long snapshotId, Map<Integer, WriteMode> writeModes) {
    List<ChangelogFile> changelogFiles =
        RowMerger.isRequired(definition.options().merge(), writeModes.values())
            ? mergeRows(snapshotId, writeModes, isResident(estimateMergedBytes()))
            : replaceRows(snapshotId);
    return new ChunkOutput(
        runWriter.finishRuns().stream()
            .map(rows ->
                resolver.describeChange(
                    getBucketState(keys.getBucket(rows.bucketIndex())),
                    bucketMatches.get(rows.bucketIndex()),
                    rows.segment().getSlices(),
                    rows.tombstones()))
            .toList(),
        changelogFiles,
        uploads);
  }

  /**
   * Writes only the changes of a single commit under last write.
   *
   * @param earlyKeys the indexes that this chunk's keys have in their {@link EarlyChunk}
   * @param deletedKeys by those indexes, the keys whose last row is a delete
   */
  EarlyResolution resolveEarly(BitSet earlyKeys, BitSet deletedKeys) {
    ChangelogPart changelog = createChangelogPart(ChangelogWriter.UNKNOWN_SNAPSHOT_ID, 0);
    changelog.resolveKeys(keys.getKeyCount(), oldRows, resolver::resolveKeys);
    changelog.flushFile();
    return awaitResolution(earlyKeys, deletedKeys, collectFiles(changelog));
  }

  /**
   * Writes the changes and the merged rows of a single commit. Throws {@link
   * CommitRefusedException}.
   *
   * @param earlyKeys the indexes that this chunk's keys have in their {@link EarlyChunk}
   * @param requiredKeys those of {@code earlyKeys} that get a row even if they do not change
   */
  EarlyRun mergeEarly(BitSet earlyKeys, BitSet requiredKeys, WriteMode mode) {
    int[] keyIndexes = earlyKeys.stream().toArray();
    BitSet keysToWrite = new BitSet();
    IntStream.range(0, keyIndexes.length)
        .filter(key -> requiredKeys.get(keyIndexes[key]))
        .forEach(keysToWrite::set);
    runWriter.requireKeys(keysToWrite);
    List<ChangelogFile> changelogFiles =
        mergeRows(ChangelogWriter.UNKNOWN_SNAPSHOT_ID, Map.of(0, mode), false);
    SortedMap<Integer, List<Slice>> slicesByBucket = new TreeMap<>();
    for (RunWriter.BucketRows rows : runWriter.finishRuns()) {
      slicesByBucket.put(keys.getBucket(rows.bucketIndex()), rows.segment().getSlices());
    }
    BitSet tombstoneKeys = selectKeys(keyIndexes, runWriter.getTombstoneKeys()::get);
    return new EarlyRun(
        awaitResolution(earlyKeys, tombstoneKeys, changelogFiles),
        selectKeys(keyIndexes, key -> isChanged(key) || keysToWrite.get(key)),
        tombstoneKeys,
        slicesByBucket);
  }

  private EarlyResolution awaitResolution(
      BitSet earlyKeys, BitSet deletedKeys, List<ChangelogFile> changelogFiles) {
    int[] keyIndexes = earlyKeys.stream().toArray();
    List<OldRows> earlyRows = convertMatches(oldRows, keyIndexes);
    BitSet keysWithBeforeImage = new BitSet();
    earlyRows.forEach(rows -> rows.keyIndexes().forEach((int key) -> keysWithBeforeImage.set(key)));
    BitSet keysWithAfterImage = selectKeys(keyIndexes, this::isChanged);
    keysWithBeforeImage.and(keysWithAfterImage);
    keysWithAfterImage.andNot(deletedKeys);
    uploads.awaitUploads();
    return new EarlyResolution(
        new EarlyChanges(earlyKeys, keysWithBeforeImage, keysWithAfterImage, changelogFiles),
        earlyRows,
        convertMatches(oldTombstones, keyIndexes));
  }

  private boolean isChanged(int key) {
    return resolver.getNewRow(key) != ChangeResolver.UNCHANGED;
  }

  private static BitSet selectKeys(int[] keyIndexes, IntPredicate isSelected) {
    BitSet selectedKeys = new BitSet();
    for (int key = 0; key < keyIndexes.length; key++) {
      if (isSelected.test(key)) {
        selectedKeys.set(keyIndexes[key]);
      }
    }
    return selectedKeys;
  }

  private List<OldRows> convertMatches(List<SliceMatches> matches, int[] keyIndexes) {
    return matches.stream()
        .map(match ->
            OldRows.convertMatches(keys.buckets()[match.keyIndexes()[0]], match, keyIndexes))
        .toList();
  }

  /** The new rows are among the incoming ones, so ranges of keys are resolved in parallel. */
  private List<ChangelogFile> replaceRows(long snapshotId) {
    int partCount = Math.ceilDiv(keys.getKeyCount(), store.getLimits().getChangelogKeyCount());
    ChangelogPart[] parts = new ChangelogPart[partCount];
    ParallelLoop.runIterations(
        store.getScheduler(),
        partCount,
        index -> {
          parts[index] = createChangelogPart(snapshotId, getPartStart(index, partCount));
          parts[index].resolveKeys(
              getPartStart(index + 1, partCount), oldRows, resolver::resolveKeys);
        });
    if (partCount == 1
        && parts[0].hasOneSmallFile()
        && isResident(incoming.rows().rows().getSizeBytes())) {
      sliceWriter.useChangelogFile(parts[0].finishUnflushedFile());
      runWriter.appendRows(incoming.rows(), null, _ -> true);
      return collectFiles(parts);
    }
    ParallelLoop.runIterations(
        store.getScheduler(),
        partCount + 1,
        index -> {
          if (index < partCount) {
            parts[index].flushFile();
          } else if (keys.getKeyCount() > 0) {
            runWriter.appendRows(incoming.rows(), null, rows -> isResident(rows.getSizeBytes()));
            runWriter.finishRuns();
          }
        });
    return collectFiles(parts);
  }

  private int getPartStart(int partIndex, int partCount) {
    return (int) ((long) keys.getKeyCount() * partIndex / partCount);
  }

  /** Merged rows can be far larger than the incoming ones, so they are written step by step. */
  private List<ChangelogFile> mergeRows(
      long snapshotId, Map<Integer, WriteMode> writeModes, boolean isResident) {
    RowMerger merger = new RowMerger(definition, incoming, writeModes, oldVersions);
    ChangelogPart changelog = createChangelogPart(snapshotId, 0);
    boolean hasOnlyPlainDeletes =
        incoming.rows().deletes().cardinality() == incoming.rows().rows().rowCount()
            && writeModes.values().stream().noneMatch(WriteMode::isRetracting);
    if (merger.copiesValues() && !hasOnlyPlainDeletes) {
      changelog.expectCopiedValues();
    }
    changelog.resolveKeys(
        keys.getKeyCount(),
        oldRows,
        (stepRows, changes) -> {
          ChangeResolver.Writes writes =
              merger.mergeRows(stepRows, store.getLimits().getChangelogBytes());
          if (writes == null) {
            return ChangelogPart.STEP_TOO_LARGE;
          }
          int changeCount = resolver.resolveKeys(stepRows, writes, changes);
          runWriter.appendRows(writes.rows(), stepRows, _ -> isResident);
          return changeCount;
        });
    changelog.flushFile();
    runWriter.finishRuns();
    return collectFiles(changelog);
  }

  private ChangelogPart createChangelogPart(long snapshotId, int fromKey) {
    return new ChangelogPart(store, definition.schema(), snapshotId, epoch, incoming, fromKey);
  }

  private List<ChangelogFile> collectFiles(ChangelogPart... parts) {
    List<ChangelogFile> files = new ArrayList<>();
    for (ChangelogPart part : parts) {
      files.addAll(part.getFiles());
      uploads.takeUploads(part.getUploads());
    }
    return files;
  }

  private boolean isResident(long newRowBytes) {
    return newRowBytes <= keys.getBucketCount() * store.getMaxResidentRunBytes(buckets.size());
  }

  private long estimateMergedBytes() {
    long oldRowBytes = 0;
    for (SliceMatches matches : oldRows) {
      oldRowBytes +=
          matches.slice().decodedBytes() * matches.rows().length / matches.slice().rowCount();
    }
    return Math.max(oldRowBytes, incoming.rows().rows().getSizeBytes());
  }

  private BucketState getBucketState(int bucket) {
    BucketState state = buckets.get(bucket);
    if (state == null) {
      throw new IllegalArgumentException(
          "a row belongs to bucket=%d, which is not among buckets=%s"
              .formatted(bucket, buckets.keySet()));
    }
    return state;
  }
}
