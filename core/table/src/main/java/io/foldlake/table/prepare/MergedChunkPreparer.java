package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.ChangeBatch;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.KeySearch;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import io.foldlake.table.read.Tombstones;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Applies one chunk of commits under a merge rule other than last write. New rows can be far larger
 * than the incoming ones, so it writes them step by step, in key order, along with the changelog.
 */
public final class MergedChunkPreparer {
  private final SliceStore store;
  private final TableDefinition definition;
  private final long epoch;
  private final SortedMap<Integer, BucketState> buckets;
  private final SortedChanges incoming;
  private final SortedKeys keys;
  private final ChangeResolver resolver;
  private final UploadQueue uploads = new UploadQueue();
  private final SliceWriter writer;
  private final List<BucketRows> writtenBuckets = new ArrayList<>();
  private int bucketIndex;

  /** The new rows of one bucket. */
  private static final class BucketRows {
    final int bucketIndex;
    final SliceWriter.Segment segment;
    final BitSet tombstones = new BitSet();
    int rowCount;

    BucketRows(int bucketIndex, SliceWriter.Segment segment) {
      this.bucketIndex = bucketIndex;
      this.segment = segment;
    }
  }

  public MergedChunkPreparer(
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
    resolver = new ChangeResolver(incoming, definition.options().merge().keepsTombstones());
    writer = new SliceWriter(store, definition, epoch, uploads);
  }

  /**
   * Starts the writes of the chunk's data and changelog files. Throws {@link
   * CommitRefusedException}.
   */
  public ChunkOutput prepareChunk(long snapshotId, Map<Integer, WriteMode> writeModes) {
    List<SliceMatches> tombstones = new ArrayList<>();
    List<List<SliceMatches>> bucketMatches =
        KeySearch.findRows(
            store,
            definition.schema(),
            keys,
            this::getBucketState,
            definition.options().merge().keepsTombstones() ? tombstones : null);
    List<SliceMatches> allMatches = bucketMatches.stream().flatMap(List::stream).toList();
    RowMerger merger =
        new RowMerger(
            definition,
            incoming,
            writeModes,
            Tombstones.readVersions(store, definition, tombstones, keys.getKeyCount()));
    boolean isResident =
        estimateNewRowBytes(allMatches)
            <= keys.getBucketCount() * store.getMaxResidentRunBytes(buckets.size());
    ChangelogPart changelog =
        new ChangelogPart(store, definition.schema(), snapshotId, epoch, incoming, 0);
    boolean hasOnlyPlainDeletes =
        incoming.rows().deletes().cardinality() == incoming.rows().rows().rowCount()
            && writeModes.values().stream().noneMatch(WriteMode::isRetracting);
    if (definition.options().merge().allowsOmittedColumns() && !hasOnlyPlainDeletes) {
      changelog.expectCopiedValues();
    }
    changelog.resolveKeys(
        keys.getKeyCount(),
        allMatches,
        (oldRows, changes) -> resolveKeys(merger, oldRows, changes, isResident));
    changelog.flushFile();
    writer.flushFile();
    uploads.addUploads(changelog.getUploads());
    return new ChunkOutput(
        writtenBuckets.stream()
            .map(rows ->
                resolver.describeChange(
                    getBucketState(keys.getBucket(rows.bucketIndex)),
                    bucketMatches.get(rows.bucketIndex),
                    rows.segment.getSlices(),
                    rows.tombstones))
            .toList(),
        changelog.getFiles(),
        uploads);
  }

  private BucketState getBucketState(int bucket) {
    return requireNonNull(buckets.get(bucket), "a row belongs to a bucket without a base state");
  }

  private long estimateNewRowBytes(List<SliceMatches> allMatches) {
    long oldRowBytes = 0;
    for (SliceMatches matches : allMatches) {
      oldRowBytes +=
          matches.slice().decodedBytes() * matches.rows().length / matches.slice().rowCount();
    }
    return Math.max(oldRowBytes, incoming.rows().rows().getSizeBytes());
  }

  private int resolveKeys(
      RowMerger merger, FetchedRows oldRows, ChangelogWriter changelog, boolean isResident) {
    ChangeResolver.Writes writes = merger.mergeRows(oldRows, store.getLimits().getChangelogBytes());
    if (writes == null) {
      return ChangelogPart.STEP_TOO_LARGE;
    }
    int changeCount = resolver.resolveKeys(oldRows, writes, changelog);
    appendNewRows(writes.rows(), oldRows.fromKey(), oldRows.toKey(), isResident);
    return changeCount;
  }

  /** Appends the new rows of the keys {@code [fromKey, toKey)}, which are in {@code source}. */
  private void appendNewRows(ChangeBatch source, int fromKey, int toKey, boolean isResident) {
    int[] selectedRows = new int[toKey - fromKey];
    BitSet tombstones = new BitSet();
    int[] bucketStarts = keys.bucketStarts();
    while (bucketStarts[bucketIndex + 1] <= fromKey) {
      bucketIndex++;
    }
    List<Integer> bucketEnds = new ArrayList<>();
    int rowCount = 0;
    for (int index = bucketIndex; bucketStarts[index] < toKey; index++) {
      rowCount =
          resolver.selectNewRows(
              source,
              Math.max(fromKey, bucketStarts[index]),
              Math.min(toKey, bucketStarts[index + 1]),
              selectedRows,
              rowCount,
              tombstones);
      bucketEnds.add(rowCount);
    }
    ChangeBatch newRows =
        rowCount == source.rows().rowCount()
            ? source
            : new ChangeBatch(source.rows().selectRows(selectedRows, 0, rowCount), tombstones);
    for (int index = 0, from = 0; index < bucketEnds.size(); from = bucketEnds.get(index++)) {
      int to = bucketEnds.get(index);
      if (from < to) {
        BucketRows rows = getBucketRows(bucketIndex + index, isResident);
        rows.segment.appendRows(newRows, from, to);
        tombstones.get(from, to).stream().forEach(row -> rows.tombstones.set(rows.rowCount + row));
        rows.rowCount += to - from;
      }
    }
  }

  private BucketRows getBucketRows(int index, boolean isResident) {
    if (writtenBuckets.isEmpty() || writtenBuckets.getLast().bucketIndex != index) {
      writtenBuckets.add(
          new BucketRows(index, writer.startSegment(keys.getBucket(index), isResident)));
    }
    return writtenBuckets.getLast();
  }
}
