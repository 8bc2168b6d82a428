package io.foldlake.table.prepare;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.KeySearch;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;

/**
 * Applies one chunk of commits to a set of bucket states by last write. One search for the old rows
 * yields both the before-images and the positions to mark as deleted.
 */
public final class ChunkPreparer {
  private final SliceStore store;
  private final TableDefinition definition;
  private final TableSchema schema;
  private final SortedChanges incoming;
  private final ChangeBatch source;
  private final long epoch;
  private final SortedMap<Integer, BucketState> buckets;
  private final SortedKeys keys;
  private final ChangeResolver resolver;
  private final UploadQueue uploads = new UploadQueue();
  private final List<ChunkOutput.BucketChange> bucketChanges = new ArrayList<>();

  /** The rows of one bucket on their way into a file. */
  private record NewRows(int bucketIndex, SliceWriter.Segment segment, BitSet tombstones) {}

  public ChunkPreparer(
      SliceStore store,
      TableDefinition definition,
      long epoch,
      SortedMap<Integer, BucketState> buckets,
      SortedChanges incoming) {
    this.store = store;
    this.epoch = epoch;
    this.buckets = buckets;
    this.definition = definition;
    schema = definition.schema();
    this.incoming = incoming;
    source = incoming.rows();
    keys = incoming.keys();
    resolver = new ChangeResolver(incoming, false);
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
                  store, schema, snapshotId, epoch, incoming, getPartStart(index, partCount));
          parts[index].resolveKeys(
              getPartStart(index + 1, partCount), allMatches, resolver::resolveKeys);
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

    int[] selectedRows = new int[keys.getKeyCount()];
    int[] bucketEnds = new int[keys.getBucketCount()];
    BitSet tombstones = new BitSet();
    int rowCount = 0;
    for (int bucketIndex = 0; bucketIndex < bucketEnds.length; bucketIndex++) {
      rowCount =
          resolver.selectNewRows(
              source,
              keys.bucketStarts()[bucketIndex],
              keys.bucketStarts()[bucketIndex + 1],
              selectedRows,
              rowCount,
              tombstones);
      bucketEnds[bucketIndex] = rowCount;
    }
    ChangeBatch changes =
        new ChangeBatch(source.rows().selectRows(selectedRows, 0, rowCount), tombstones);
    boolean isResident =
        changes.rows().getSizeBytes()
            <= bucketEnds.length * store.getMaxResidentRunBytes(buckets.size());
    SliceWriter writer = new SliceWriter(store, definition, epoch, uploads);
    List<NewRows> written = new ArrayList<>();
    for (int bucketIndex = 0, from = 0;
        bucketIndex < bucketEnds.length;
        from = bucketEnds[bucketIndex++]) {
      int to = bucketEnds[bucketIndex];
      if (from < to) {
        SliceWriter.Segment segment = writer.startSegment(keys.getBucket(bucketIndex), isResident);
        segment.appendRows(changes, from, to);
        written.add(new NewRows(bucketIndex, segment, tombstones.get(from, to)));
      }
    }
    writer.flushFile();
    for (NewRows rows : written) {
      bucketChanges.add(
          resolver.describeChange(
              getBucketState(keys.getBucket(rows.bucketIndex())),
              bucketMatches.get(rows.bucketIndex()),
              rows.segment().getSlices(),
              rows.tombstones()));
    }
  }
}
