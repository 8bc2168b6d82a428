package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.Columns;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.KeySearch;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import io.foldlake.table.read.Tombstones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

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
  private final List<List<SliceMatches>> bucketMatches = new ArrayList<>();
  private final List<SliceMatches> oldTombstones = new ArrayList<>();

  /** The keys that get a new row even if the commits leave them as they are. */
  private final BitSet requiredKeys = new BitSet();

  private final BitSet tombstoneKeys = new BitSet();
  private Tombstones.Versions oldVersions = Tombstones.Versions.NONE;
  private int bucketIndex;

  /**
   * The durable files of a commit that has no snapshot yet, and the stored rows of its keys.
   *
   * @param tombstoneKeys the keys whose new row is a tombstone
   */
  record EarlyOutput(
      SortedMap<Integer, List<Slice>> slicesByBucket,
      List<ChangelogFile> changelogFiles,
      BitSet changedKeys,
      BitSet tombstoneKeys,
      List<SliceMatches> oldRows,
      List<SliceMatches> oldTombstones) {}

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
    List<ChangelogFile> changelogFiles = writeFiles(snapshotId, writeModes, true);
    return new ChunkOutput(
        writtenBuckets.stream()
            .map(rows ->
                resolver.describeChange(
                    getBucketState(keys.getBucket(rows.bucketIndex)),
                    bucketMatches.get(rows.bucketIndex),
                    rows.segment.getSlices(),
                    rows.tombstones))
            .toList(),
        changelogFiles,
        uploads);
  }

  /**
   * Writes the files of a single commit. Each of {@code keysToWrite} that the commit does not
   * change gets a copy of its stored row, or a tombstone. Throws {@link CommitRefusedException}.
   */
  EarlyOutput prepareEarlyChunk(WriteMode mode, BitSet keysToWrite) {
    requiredKeys.or(keysToWrite);
    List<ChangelogFile> changelogFiles =
        writeFiles(ChangelogWriter.UNKNOWN_SNAPSHOT_ID, Map.of(0, mode), false);
    uploads.awaitUploads();
    SortedMap<Integer, List<Slice>> slicesByBucket = new TreeMap<>();
    writtenBuckets.forEach(
        rows -> slicesByBucket.put(keys.getBucket(rows.bucketIndex), rows.segment.getSlices()));
    BitSet changedKeys = new BitSet();
    IntStream.range(0, keys.getKeyCount())
        .filter(key -> resolver.getNewRow(key) != ChangeResolver.UNCHANGED)
        .forEach(changedKeys::set);
    return new EarlyOutput(
        slicesByBucket,
        changelogFiles,
        changedKeys,
        tombstoneKeys,
        bucketMatches.stream().flatMap(List::stream).toList(),
        oldTombstones);
  }

  private List<ChangelogFile> writeFiles(
      long snapshotId, Map<Integer, WriteMode> writeModes, boolean canBeResident) {
    bucketMatches.addAll(
        KeySearch.findRows(
            store,
            definition.schema(),
            keys,
            this::getBucketState,
            definition.options().merge().keepsTombstones() ? oldTombstones : null));
    List<SliceMatches> allMatches = bucketMatches.stream().flatMap(List::stream).toList();
    oldVersions = Tombstones.readVersions(store, definition, oldTombstones, keys.getKeyCount());
    RowMerger merger = new RowMerger(definition, incoming, writeModes, oldVersions);
    boolean isResident =
        canBeResident
            && estimateNewRowBytes(allMatches)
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
    return changelog.getFiles();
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
    appendNewRows(writes.rows(), oldRows, isResident);
    return changeCount;
  }

  /**
   * Appends the new rows of the keys of {@code oldRows}. The changed ones are in {@code source}.
   */
  private void appendNewRows(ChangeBatch source, FetchedRows oldRows, boolean isResident) {
    int fromKey = oldRows.fromKey();
    int toKey = oldRows.toKey();
    int[] writtenKeys = new int[toKey - fromKey];
    BitSet tombstones = new BitSet();
    int[] bucketStarts = keys.bucketStarts();
    while (bucketStarts[bucketIndex + 1] <= fromKey) {
      bucketIndex++;
    }
    List<Integer> bucketEnds = new ArrayList<>();
    int rowCount = 0;
    for (int index = bucketIndex; bucketStarts[index] < toKey; index++) {
      int endKey = Math.min(toKey, bucketStarts[index + 1]);
      for (int key = Math.max(fromKey, bucketStarts[index]); key < endKey; key++) {
        int row = resolver.getNewRow(key);
        if (row != ChangeResolver.UNCHANGED || requiredKeys.get(key)) {
          if (row == ChangeResolver.UNCHANGED
              ? oldRows.sourceIndexes()[key - fromKey] == FetchedRows.ABSENT
              : source.deletes().get(row)) {
            tombstones.set(rowCount);
            tombstoneKeys.set(key);
          }
          writtenKeys[rowCount++] = key;
        }
      }
      bucketEnds.add(rowCount);
    }
    ChangeBatch newRows =
        new ChangeBatch(
            gatherNewRows(source.rows(), oldRows, Arrays.copyOf(writtenKeys, rowCount)),
            tombstones);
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

  private RowBatch gatherNewRows(RowBatch changedRows, FetchedRows oldRows, int[] writtenKeys) {
    int[] rows = Arrays.stream(writtenKeys).map(resolver::getNewRow).toArray();
    if (Arrays.stream(rows).allMatch(row -> row != ChangeResolver.UNCHANGED)) {
      return rows.length == changedRows.rowCount()
          ? changedRows
          : changedRows.selectRows(rows, 0, rows.length);
    }
    List<RowBatch> sources = new ArrayList<>(oldRows.sources());
    int[] sourceIndexes = new int[rows.length];
    int[] absentKeys = new int[rows.length];
    int absentCount = 0;
    for (int index = 0; index < rows.length; index++) {
      int offset = writtenKeys[index] - oldRows.fromKey();
      if (rows[index] != ChangeResolver.UNCHANGED) {
        sourceIndexes[index] = sources.size();
      } else if (oldRows.sourceIndexes()[offset] == FetchedRows.ABSENT) {
        sourceIndexes[index] = sources.size() + 1;
        rows[index] = absentCount;
        absentKeys[absentCount++] = writtenKeys[index];
      } else {
        sourceIndexes[index] = oldRows.sourceIndexes()[offset];
        rows[index] = oldRows.rowIndexes()[offset];
      }
    }
    sources.add(changedRows);
    sources.add(copyTombstones(Arrays.copyOf(absentKeys, absentCount)));
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < changedRows.columns().size(); index++) {
      columns.add(
          Columns.gatherRows(
              RowBatch.getColumns(sources, index), sourceIndexes, rows, rows.length));
    }
    return new RowBatch(rows.length, List.copyOf(columns));
  }

  /** Returns a row for each of {@code absentKeys}, with the version of its stored tombstone. */
  private RowBatch copyTombstones(int[] absentKeys) {
    int[] rows = Arrays.stream(absentKeys).map(key -> keys.groupStarts()[key]).toArray();
    List<Column> columns =
        new ArrayList<>(incoming.rows().rows().selectRows(rows, 0, rows.length).columns());
    int versionIndex = definition.options().merge().findVersionIndex(definition.schema());
    if (versionIndex >= 0) {
      // Only a tombstone with a version makes a commit leave an absent key unchanged.
      long[] versions =
          Arrays.stream(absentKeys).mapToLong(key -> oldVersions.versions()[key]).toArray();
      columns.set(versionIndex, new LongColumn(rows.length, versions, null));
    }
    return new RowBatch(rows.length, columns);
  }

  private BucketRows getBucketRows(int index, boolean isResident) {
    if (writtenBuckets.isEmpty() || writtenBuckets.getLast().bucketIndex != index) {
      writtenBuckets.add(
          new BucketRows(index, writer.startSegment(keys.getBucket(index), isResident)));
    }
    return writtenBuckets.getLast();
  }
}
