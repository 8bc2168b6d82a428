package io.foldlake.table.files;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.DataFileWriter;
import io.foldlake.format.parquet.EncodedFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows, in (bucket, key) order, as slices of data files of bounded size. Consecutive small
 * slices share a file. Not thread-safe.
 */
public final class SliceWriter {
  private final SliceStore store;
  private final TableSchema schema;
  private final long epoch;
  private final UploadQueue uploads;
  private final List<PendingSlice> pendingSlices = new ArrayList<>();
  private long pendingBytes;

  /** Consecutive rows of one bucket, which share no slice with other rows. */
  public final class Segment {
    private final int bucket;
    private final boolean isResident;
    private final List<Slice> slices = new ArrayList<>();
    private @Nullable PendingSlice openSlice;

    private Segment(int bucket, boolean isResident) {
      this.bucket = bucket;
      this.isResident = isResident;
    }

    /**
     * Appends one or more rows, whose deletes are tombstones. Only the newest segment accepts rows.
     */
    public void appendRows(ChangeBatch rows) {
      if (openSlice == null) {
        openSlice = new PendingSlice(this, new ArrayList<>());
        pendingSlices.add(openSlice);
      }
      openSlice.batches().add(rows);
      pendingBytes += rows.rows().getSizeBytes();
      if (pendingBytes >= store.getLimits().sliceBytes()) {
        flushFile();
      }
    }

    /** Returns the slices in key order; complete after {@link #flushFile}. */
    public List<Slice> getSlices() {
      return slices;
    }
  }

  private record PendingSlice(Segment segment, List<ChangeBatch> batches) {}

  public SliceWriter(SliceStore store, TableSchema schema, long epoch, UploadQueue uploads) {
    this.store = store;
    this.schema = schema;
    this.epoch = epoch;
    this.uploads = uploads;
  }

  /** Starts a segment; {@code isResident} tells whether its slices also stay decoded in memory. */
  public Segment startSegment(int bucket, boolean isResident) {
    return new Segment(bucket, isResident);
  }

  /** Encodes the pending rows as a file and adds its write to the upload queue. */
  public void flushFile() {
    if (pendingSlices.isEmpty()) {
      return;
    }
    List<ChangeBatch> batches = new ArrayList<>();
    pendingSlices.forEach(slice -> batches.addAll(slice.batches()));
    EncodedFile encoded = DataFileWriter.writeFile(schema, batches);
    TableObjects.Upload upload =
        store
            .getObjects()
            .startUpload(
                ObjectRef.Kind.DATA,
                pendingSlices.getFirst().segment().bucket,
                pendingSlices.getLast().segment().bucket,
                epoch,
                encoded.content());
    int firstRow = 0;
    boolean isAllResident = true;
    for (PendingSlice pending : pendingSlices) {
      Segment segment = pending.segment();
      Slice slice = describeSlice(upload.file(), encoded.rowCount(), firstRow, pending.batches());
      segment.slices.add(slice);
      segment.openSlice = null;
      if (segment.isResident) {
        store.cacheResidentSlice(
            slice, new ResidentSlice(schema, concatenateBatches(pending.batches())));
      }
      isAllResident &= segment.isResident;
      firstRow += slice.rowCount();
    }
    if (!isAllResident) {
      store.cacheWrittenFile(upload.file(), encoded);
    }
    pendingSlices.clear();
    pendingBytes = 0;
    uploads.addUpload(upload);
  }

  private Slice describeSlice(
      ObjectRef file, int fileRowCount, int firstRow, List<ChangeBatch> batches) {
    int rowCount = 0;
    int tombstoneCount = 0;
    long decodedBytes = 0;
    for (ChangeBatch batch : batches) {
      rowCount += batch.rows().rowCount();
      tombstoneCount += batch.deletes().cardinality();
      decodedBytes += batch.rows().getSizeBytes();
    }
    RowBatch lastRows = batches.getLast().rows();
    return new Slice(
        file,
        fileRowCount,
        firstRow,
        rowCount,
        tombstoneCount,
        decodedBytes,
        KeyBounds.formatLowerBound(encodeKey(batches.getFirst().rows(), 0)),
        KeyBounds.formatUpperBound(encodeKey(lastRows, lastRows.rowCount() - 1)));
  }

  private byte[] encodeKey(RowBatch rows, int row) {
    return KeyColumn.encodeKeys(
            schema, rows.selectColumns(schema.keyIndexes()).sliceRows(row, row + 1))
        .getKey(0);
  }

  private static ChangeBatch concatenateBatches(List<ChangeBatch> batches) {
    return new ChangeBatch(
        RowBatch.concatenateBatches(batches.stream().map(ChangeBatch::rows).toList()),
        concatenateDeletes(batches));
  }

  /** Returns the indexes of the deletes among the rows of all {@code batches}. */
  public static BitSet concatenateDeletes(List<ChangeBatch> batches) {
    BitSet deletes = new BitSet();
    int firstRow = 0;
    for (ChangeBatch batch : batches) {
      for (int row = batch.deletes().nextSetBit(0);
          row >= 0;
          row = batch.deletes().nextSetBit(row + 1)) {
        deletes.set(firstRow + row);
      }
      firstRow += batch.rows().rowCount();
    }
    return deletes;
  }
}
