package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.ChangeBatch;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.read.KeySearch;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * A chunk of one large commit that is prepared before the commit has a snapshot. Its data file does
 * not depend on the table. Its changes and deleted positions do, and {@link #advanceBase} resolves
 * them again for only those keys whose stored row may have changed or moved. Immutable; it holds
 * about four bytes a key, and every object that it names is durable.
 *
 * <p>A key index is the rank of a key in the chunk's (bucket, key) order.
 */
public final class EarlyChunk {
  private final SliceStore store;
  private final TableDefinition definition;
  private final List<NewSlice> newSlices;
  private final BitSet deletes;
  private final SortedMap<Integer, BucketState> baseStates = new TreeMap<>();
  private final List<OldRows> oldRows = new ArrayList<>();
  private final List<Resolution> resolutions = new ArrayList<>();

  /** The chunk's rows of one bucket: one for each key from {@code firstKeyIndex} on. */
  private record NewSlice(int bucket, int firstKeyIndex, Slice slice) {}

  /** The keys whose old row is in {@code target}. The n-th key index has the n-th row. */
  private record OldRows(int bucket, SliceId target, RoaringBitmap keyIndexes, RoaringBitmap rows) {
    OldRows removeKeys(BitSet removedKeys) {
      RoaringBitmapWriter<RoaringBitmap> keptKeys = RoaringBitmapWriter.writer().get();
      RoaringBitmapWriter<RoaringBitmap> keptRows = RoaringBitmapWriter.writer().get();
      IntIterator rowIterator = rows.getIntIterator();
      for (IntIterator keyIterator = keyIndexes.getIntIterator(); keyIterator.hasNext(); ) {
        int keyIndex = keyIterator.next();
        int row = rowIterator.next();
        if (!removedKeys.get(keyIndex)) {
          keptKeys.add(keyIndex);
          keptRows.add(row);
        }
      }
      return new OldRows(bucket, target, keptKeys.get(), keptRows.get());
    }
  }

  /** The changes of {@code keys} against one base, in key order across {@code files}. */
  private record Resolution(BitSet keys, BitSet keysWithOldRow, List<ChangelogFile> files) {}

  private EarlyChunk(
      SliceStore store,
      TableDefinition definition,
      List<NewSlice> newSlices,
      BitSet deletes,
      SortedMap<Integer, BucketState> states) {
    this.store = store;
    this.definition = definition;
    this.newSlices = newSlices;
    this.deletes = deletes;
    for (NewSlice newSlice : newSlices) {
      baseStates.put(newSlice.bucket(), requireNonNull(states.get(newSlice.bucket())));
    }
  }

  /**
   * Writes the last row of each key and resolves all keys against {@code states}. A delete always
   * leaves a tombstone, since its key can be inserted before the commit is published.
   */
  public static EarlyChunk prepareChunk(
      SliceStore store,
      TableDefinition definition,
      SortedMap<Integer, BucketState> states,
      long epoch,
      SortedChanges incoming) {
    SortedKeys keys = incoming.keys();
    int[] lastRows = new int[keys.getKeyCount()];
    BitSet deletes = new BitSet();
    for (int key = 0; key < lastRows.length; key++) {
      lastRows[key] = keys.groupStarts()[key + 1] - 1;
      deletes.set(key, incoming.rows().deletes().get(lastRows[key]));
    }
    UploadQueue uploads = new UploadQueue();
    SliceWriter writer = new SliceWriter(store, definition, epoch, uploads);
    List<SliceWriter.Segment> segments = new ArrayList<>();
    int[] bucketStarts = keys.bucketStarts();
    for (int index = 0; index < keys.getBucketCount(); index++) {
      int from = bucketStarts[index];
      int to = bucketStarts[index + 1];
      segments.add(writer.startSegment(keys.getBucket(index), false));
      segments
          .getLast()
          .appendRows(
              new ChangeBatch(
                  incoming.rows().rows().selectRows(lastRows, from, to), deletes.get(from, to)));
    }
    writer.flushFile();
    // Each segment got one batch, which a writer never divides.
    List<NewSlice> newSlices =
        IntStream.range(0, segments.size())
            .mapToObj(index ->
                new NewSlice(
                    keys.getBucket(index),
                    bucketStarts[index],
                    segments.get(index).getSlices().getFirst()))
            .toList();
    EarlyChunk chunk = new EarlyChunk(store, definition, newSlices, deletes, states);
    BitSet allKeys = new BitSet();
    allKeys.set(0, lastRows.length);
    chunk.resolveKeys(allKeys, incoming, epoch);
    uploads.awaitUploads();
    return chunk;
  }

  /** Returns the size of the chunk's rows in memory. */
  public long getSizeBytes() {
    return newSlices.stream().mapToLong(newSlice -> newSlice.slice().decodedBytes()).sum();
  }

  /**
   * Returns the chunk as resolved against {@code states}, which are of the same or a later
   * snapshot. It reads no file of the earlier base that {@code states} do not name.
   */
  public EarlyChunk advanceBase(SortedMap<Integer, BucketState> states, long epoch) {
    EarlyChunk advanced = new EarlyChunk(store, definition, newSlices, deletes, states);
    BitSet staleKeys = findStaleKeys(advanced.baseStates);
    extendToWholeSlices(staleKeys);
    oldRows.forEach(
        rows -> advanced.oldRows.add(staleKeys.isEmpty() ? rows : rows.removeKeys(staleKeys)));
    advanced.resolutions.addAll(resolutions);
    if (!staleKeys.isEmpty()) {
      advanced.resolveKeys(staleKeys, readNewRows(staleKeys), epoch);
    }
    return advanced;
  }

  /**
   * Returns the keys that occur in an added slice or whose old row was in a removed one. No other
   * key can have changed: a row in a live slice is superseded only by a newer row or tombstone, and
   * a merge keeps that tombstone for as long as the slice lives.
   */
  private BitSet findStaleKeys(SortedMap<Integer, BucketState> states) {
    BitSet staleKeys = new BitSet();
    Set<SliceId> liveIds = new HashSet<>();
    for (NewSlice newSlice : newSlices) {
      Set<SliceId> baseIds =
          SliceId.collectIds(requireNonNull(baseStates.get(newSlice.bucket())).runs());
      for (SortedRun run : requireNonNull(states.get(newSlice.bucket())).runs()) {
        for (Slice slice : run.slices()) {
          liveIds.add(SliceId.of(slice));
          if (!baseIds.contains(SliceId.of(slice))) {
            SliceIntersection.visitCommonRows(
                store,
                definition.schema(),
                newSlice.slice(),
                slice,
                row -> staleKeys.set(newSlice.firstKeyIndex() + row));
          }
        }
      }
    }
    for (OldRows rows : oldRows) {
      if (!liveIds.contains(rows.target())) {
        rows.keyIndexes().forEach((int keyIndex) -> staleKeys.set(keyIndex));
      }
    }
    return staleKeys;
  }

  /**
   * Adds all keys of the slices that are more than half stale, as after a merge of their old rows.
   * That at most doubles the work, and readers need not decode the earlier changes to find the few
   * that remain.
   */
  private void extendToWholeSlices(BitSet staleKeys) {
    for (NewSlice newSlice : newSlices) {
      int from = newSlice.firstKeyIndex();
      int to = from + newSlice.slice().rowCount();
      if (staleKeys.get(from, to).cardinality() > (to - from) / 2) {
        staleKeys.set(from, to);
      }
    }
  }

  private SortedChanges readNewRows(BitSet keyIndexes) {
    List<ChangeBatch> batches = new ArrayList<>();
    for (NewSlice newSlice : newSlices) {
      Slice slice = newSlice.slice();
      int from = newSlice.firstKeyIndex();
      int[] rows = keyIndexes.get(from, from + slice.rowCount()).stream().toArray();
      BitSet rowDeletes = new BitSet();
      for (int index = 0; index < rows.length; index++) {
        rowDeletes.set(index, deletes.get(from + rows[index]));
        rows[index] += slice.firstRow();
      }
      if (rows.length > 0) {
        batches.add(
            new ChangeBatch(
                store
                    .openFile(slice.file())
                    .gatherRows(definition.schema().columns(), rows, 0, rows.length),
                rowDeletes));
      }
    }
    return SortedChanges.sortChanges(
        definition,
        batches,
        batches.stream().map(batch -> new int[batch.rows().rowCount()]).toList());
  }

  /** Writes the changes of {@code resolvedKeys}, whose new rows are {@code incoming}. */
  private void resolveKeys(BitSet resolvedKeys, SortedChanges incoming, long epoch) {
    SortedKeys keys = incoming.keys();
    List<List<SliceMatches>> bucketMatches =
        KeySearch.findRows(
            store, definition.schema(), keys, bucket -> requireNonNull(baseStates.get(bucket)));
    ChangelogPart changelog =
        new ChangelogPart(
            store, definition.schema(), ChangelogWriter.UNKNOWN_SNAPSHOT_ID, epoch, incoming, 0);
    changelog.resolveKeys(
        keys.getKeyCount(),
        bucketMatches.stream().flatMap(List::stream).toList(),
        new ChangeResolver(incoming, false)::resolveKeys);
    changelog.flushFile();
    int[] keyIndexes = resolvedKeys.stream().toArray();
    BitSet keysWithOldRow = new BitSet();
    for (int bucketIndex = 0; bucketIndex < bucketMatches.size(); bucketIndex++) {
      for (SliceMatches matches : bucketMatches.get(bucketIndex)) {
        int[] matchedKeys = new int[matches.rows().length];
        for (int index = 0; index < matchedKeys.length; index++) {
          matchedKeys[index] = keyIndexes[matches.keyIndexes()[index]];
          keysWithOldRow.set(matchedKeys[index]);
        }
        oldRows.add(
            new OldRows(
                keys.getBucket(bucketIndex),
                SliceId.of(matches.slice()),
                RoaringBitmap.bitmapOf(matchedKeys),
                RoaringBitmap.bitmapOf(matches.rows())));
      }
    }
    resolutions.add(new Resolution(resolvedKeys, keysWithOldRow, changelog.getFiles()));
    changelog.getUploads().awaitUploads();
  }

  /** Returns the new rows of each bucket and the positions that they supersede in the base. */
  List<ChunkOutput.BucketChange> describeBucketChanges() {
    List<ChunkOutput.BucketChange> changes = new ArrayList<>();
    Map<Integer, List<OldRows>> oldRowsByBucket =
        oldRows.stream().collect(Collectors.groupingBy(OldRows::bucket));
    for (NewSlice newSlice : newSlices) {
      Slice slice = newSlice.slice();
      int from = newSlice.firstKeyIndex();
      int liveRowCountChange = slice.rowCount() - slice.tombstoneCount();
      List<DeletedPositions> positions = new ArrayList<>();
      positions.add(
          new DeletedPositions(
              Map.of(
                  SliceId.of(slice),
                  RoaringBitmap.bitmapOf(
                      deletes.get(from, from + slice.rowCount()).stream().toArray()))));
      for (OldRows rows : oldRowsByBucket.getOrDefault(newSlice.bucket(), List.of())) {
        positions.add(new DeletedPositions(Map.of(rows.target(), rows.rows())));
        liveRowCountChange -= rows.rows().getCardinality();
      }
      changes.add(
          new ChunkOutput.BucketChange(
              newSlice.bucket(),
              requireNonNull(baseStates.get(newSlice.bucket())).version(),
              List.of(slice),
              DeletedPositions.computeUnion(positions, _ -> true),
              liveRowCountChange));
    }
    return changes;
  }

  /** Returns each changelog file with the rows of the keys that a later resolution replaced. */
  Map<ChangelogFile, RoaringBitmap> findSkippedChanges() {
    Map<ChangelogFile, RoaringBitmap> skippedByFile = new LinkedHashMap<>();
    BitSet replacedKeys = new BitSet();
    for (Resolution resolution : resolutions.reversed()) {
      int key = resolution.keys().nextSetBit(0);
      for (ChangelogFile file : resolution.files()) {
        RoaringBitmap skippedRows = new RoaringBitmap();
        // A file ends between two keys.
        for (int row = 0; row < file.changeCount(); key = resolution.keys().nextSetBit(key + 1)) {
          int endRow =
              row + (resolution.keysWithOldRow().get(key) ? 1 : 0) + (deletes.get(key) ? 0 : 1);
          for (; row < endRow; row++) {
            if (replacedKeys.get(key)) {
              skippedRows.add(row);
            }
          }
        }
        skippedByFile.put(file, skippedRows);
      }
      replacedKeys.or(resolution.keys());
    }
    return skippedByFile;
  }
}
