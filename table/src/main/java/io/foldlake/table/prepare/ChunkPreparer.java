package io.foldlake.table.prepare;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.read.KeySearch;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Applies one chunk of commits to a set of bucket states. One search for the old rows yields both
 * the before-images and the positions to mark as deleted.
 */
public final class ChunkPreparer {
  private final SliceStore store;
  private final TableSchema schema;
  private final long epoch;
  private final SortedMap<Integer, BucketState> buckets;
  private final SortedKeys keys;
  private final ChangeResolver resolver;
  private final UploadQueue uploads = new UploadQueue();
  private final List<ChunkOutput.BucketChange> bucketChanges = new ArrayList<>();

  /** The rows of one bucket on their way into a file. */
  private record NewRows(
      int bucketIndex, SliceWriter.Segment segment, int rowCount, BitSet tombstones) {}

  public ChunkPreparer(
      SliceStore store,
      TableSchema schema,
      long epoch,
      SortedMap<Integer, BucketState> buckets,
      SortedChanges incoming) {
    this.store = store;
    this.epoch = epoch;
    this.buckets = buckets;
    this.schema = schema;
    keys = incoming.keys();
    resolver = new ChangeResolver(incoming);
  }

  /** Starts the writes of the chunk's data and changelog files. */
  public ChunkOutput prepareChunk(long snapshotId) {
    List<List<SliceMatches>> bucketMatches =
        KeySearch.findRows(store, schema, keys, this::getBucketState);
    List<SliceMatches> allMatches = new ArrayList<>();
    bucketMatches.forEach(allMatches::addAll);
    int partCount = Math.ceilDiv(keys.getKeyCount(), store.getLimits().getChangelogKeyCount());
    ChangelogPart[] parts = new ChangelogPart[partCount];
    ParallelLoop.runIterations(
        store.getScheduler(),
        partCount,
        index -> {
          parts[index] =
              new ChangelogPart(
                  store, schema, snapshotId, epoch, keys, getPartStart(index, partCount));
          parts[index].resolveKeys(getPartStart(index + 1, partCount), allMatches, resolver);
        });
    ParallelLoop.runIterations(
        store.getScheduler(),
        partCount + 1,
        index -> {
          if (index < partCount) {
            parts[index].flushFile();
          } else {
            writeData(bucketMatches);
          }
        });
    List<ChangelogFile> changelogFiles = new ArrayList<>();
    for (ChangelogPart part : parts) {
      changelogFiles.addAll(part.getFiles());
      uploads.addUploads(part.getUploads());
    }
    return new ChunkOutput(bucketChanges, changelogFiles, uploads);
  }

  private int getPartStart(int partIndex, int partCount) {
    return (int) ((long) keys.getKeyCount() * partIndex / partCount);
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

  private void writeData(List<List<SliceMatches>> bucketMatches) {
    ChangeBatch source = resolver.getNewRowSource();
    int[] selectedRows = new int[keys.getKeyCount()];
    int[] bucketEnds = new int[keys.getBucketCount()];
    BitSet tombstones = new BitSet();
    int rowCount = 0;
    for (int bucketIndex = 0; bucketIndex < bucketEnds.length; bucketIndex++) {
      rowCount = selectNewRows(bucketIndex, selectedRows, rowCount, tombstones);
      bucketEnds[bucketIndex] = rowCount;
    }
    ChangeBatch changes =
        new ChangeBatch(source.rows().selectRows(selectedRows, 0, rowCount), tombstones);
    boolean isResident =
        changes.rows().getSizeBytes()
            <= bucketEnds.length * store.getMaxResidentRunBytes(buckets.size());
    SliceWriter writer = new SliceWriter(store, schema, epoch, uploads);
    List<NewRows> written = new ArrayList<>();
    for (int bucketIndex = 0, from = 0;
        bucketIndex < bucketEnds.length;
        from = bucketEnds[bucketIndex++]) {
      int to = bucketEnds[bucketIndex];
      if (from < to) {
        SliceWriter.Segment segment = writer.startSegment(keys.getBucket(bucketIndex), isResident);
        segment.appendRows(changes, from, to);
        written.add(new NewRows(bucketIndex, segment, to - from, tombstones.get(from, to)));
      }
    }
    writer.flushFile();
    for (NewRows rows : written) {
      bucketChanges.add(describeChange(rows, bucketMatches.get(rows.bucketIndex()), selectedRows));
    }
  }

  /**
   * Appends the new rows of one bucket to the {@code firstIndex} selected ones; returns the total.
   */
  private int selectNewRows(
      int bucketIndex, int[] selectedRows, int firstIndex, BitSet tombstones) {
    BitSet deletes = resolver.getNewRowSource().deletes();
    int[] newRows = resolver.getNewRows();
    int rowCount = firstIndex;
    for (int key = keys.bucketStarts()[bucketIndex];
        key < keys.bucketStarts()[bucketIndex + 1];
        key++) {
      if (newRows[key] != ChangeResolver.UNCHANGED) {
        if (deletes.get(newRows[key])) {
          tombstones.set(rowCount);
        }
        selectedRows[rowCount++] = newRows[key];
      }
    }
    return rowCount;
  }

  private ChunkOutput.BucketChange describeChange(
      NewRows rows, List<SliceMatches> oldRows, int[] supersededRows) {
    int[] newRows = resolver.getNewRows();
    Map<SliceId, RoaringBitmap> positions = new LinkedHashMap<>();
    int liveRowCountChange = rows.rowCount() - rows.tombstones().cardinality();
    for (SliceMatches matches : oldRows) {
      int supersededCount = 0;
      for (int index = 0; index < matches.rows().length; index++) {
        if (newRows[matches.keyIndexes()[index]] != ChangeResolver.UNCHANGED) {
          supersededRows[supersededCount++] = matches.rows()[index];
        }
      }
      RoaringBitmap bitmap = new RoaringBitmap();
      bitmap.addN(supersededRows, 0, supersededCount);
      positions.put(SliceId.of(matches.slice()), bitmap);
      liveRowCountChange -= supersededCount;
    }
    // The rows were appended as one batch, which a writer never divides.
    Slice slice = rows.segment().getSlices().getFirst();
    if (!rows.tombstones().isEmpty()) {
      positions.put(
          SliceId.of(slice), RoaringBitmap.bitmapOf(rows.tombstones().stream().toArray()));
    }
    int bucket = keys.getBucket(rows.bucketIndex());
    return new ChunkOutput.BucketChange(
        bucket,
        getBucketState(bucket).version(),
        List.of(slice),
        new DeletedPositions(positions),
        liveRowCountChange);
  }
}
