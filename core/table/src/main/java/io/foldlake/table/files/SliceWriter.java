package io.foldlake.table.files;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.DataFileWriter;
import io.foldlake.format.parquet.EncodedFile;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows, in (bucket, key) order, as slices of data files of bounded size. Consecutive small
 * slices share a file. Not thread-safe.
 */
public final class SliceWriter {
  /** Spares interleaved commits a size computation for each row. */
  private static final int MIN_SEPARATE_ROW_COUNT = 16;

  private final SliceStore store;
  private final TableSchema schema;
  private final long schemaSnapshotId;
  private final int versionIndex;
  private final long epoch;
  private final UploadQueue uploads;
  private final List<PendingSlice> pendingSlices = new ArrayList<>();
  private final List<RowRange> pendingRanges = new ArrayList<>();
  private long pendingBytes;
  private @Nullable ObjectRef changelogFile;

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
      appendRows(rows, 0, rows.rows().rowCount());
    }

    /** Appends the rows {@code [from, to)}. Consecutive ranges of one batch are not copied. */
    public void appendRows(ChangeBatch rows, int from, int to) {
      if (from == to) {
        return;
      }
      long sizeBytes = rows.rows().getSizeBytes(from, to);
      if (isOversized(pendingBytes + sizeBytes)) {
        flushFile();
      }
      if (openSlice == null) {
        openSlice = new PendingSlice(this);
        pendingSlices.add(openSlice);
      }

      openSlice.rowCount += to - from;
      openSlice.decodedBytes += sizeBytes;
      pendingBytes += sizeBytes;
      addRange(rows, from, to);
      if (pendingBytes >= store.getLimits().sliceBytes()) {
        flushFile();
      }
    }

    /**
     * Appends the rows {@code [from, to)} of a snapshot. Consecutive rows of one commit that are
     * enough for a merge to keep get a file of their own, whose key bounds then cover no gap to
     * another commit's rows. See journal/unordered-loads.md.
     */
    public void appendCommits(ChangeBatch rows, int from, int to, IntUnaryOperator commitOfRow) {
      int firstPendingRow = from;
      if (isReusable(rows, from, to)) {
        for (int start = from, end = from + 1; start < to; start = end++) {
          while (end < to && commitOfRow.applyAsInt(end) == commitOfRow.applyAsInt(start)) {
            end++;
          }
          if (isReusable(rows, start, end)) {
            appendRows(rows, firstPendingRow, start);
            flushFile();
            appendRows(rows, start, end);
            flushFile();
            firstPendingRow = end;
          }
        }
      }
      appendRows(rows, firstPendingRow, to);
    }

    private boolean isReusable(ChangeBatch rows, int from, int to) {
      return changelogFile == null
          && to - from >= MIN_SEPARATE_ROW_COUNT
          && rows.rows().getSizeBytes(from, to) >= store.getLimits().getReusableSliceBytes();
    }

    /** Returns the slices in key order; complete after {@link #flushFile}. */
    public List<Slice> getSlices() {
      return slices;
    }
  }

  private static final class PendingSlice {
    final Segment segment;
    int rowCount;
    long decodedBytes;

    PendingSlice(Segment segment) {
      this.segment = segment;
    }
  }

  private record RowRange(ChangeBatch changes, int from, int to) {
    ChangeBatch sliceChanges() {
      return new ChangeBatch(changes.rows().sliceRows(from, to), changes.deletes().get(from, to));
    }
  }

  public SliceWriter(
      SliceStore store, TableDefinition definition, long epoch, UploadQueue uploads) {
    this.store = store;
    schema = definition.schema();
    schemaSnapshotId = definition.getSchemaSnapshotId();
    versionIndex = definition.options().merge().findVersionIndex(schema);
    this.epoch = epoch;
    this.uploads = uploads;
  }

  /**
   * Starts a segment; a file also stays decoded in memory if all its segments have {@code
   * isResident}.
   */
  public Segment startSegment(int bucket, boolean isResident) {
    return new Segment(bucket, isResident);
  }

  /**
   * Makes the slices name {@code file}, an {@link UnflushedFile} of exactly the rows that follow.
   * These must be resident and fit one file.
   */
  public void useChangelogFile(ObjectRef file) {
    changelogFile = file;
  }

  @SuppressWarnings("ReferenceEquality")
  private void addRange(ChangeBatch changes, int from, int to) {
    RowRange last = pendingRanges.isEmpty() ? null : pendingRanges.getLast();
    boolean isContinued = last != null && last.changes() == changes && last.to() == from;
    pendingRanges.add(
        new RowRange(changes, isContinued ? pendingRanges.removeLast().from() : from, to));
  }

  /** Encodes the pending rows as a file and adds its write to the upload queue. */
  public void flushFile() {
    if (pendingSlices.isEmpty()) {
      return;
    }
    List<ChangeBatch> batches = pendingRanges.stream().map(RowRange::sliceChanges).toList();
    // A page or the decoded nested values, their compressed form, and the file.
    HeapGuard.runWithMemory(
        isOversized(pendingBytes) ? 3 * pendingBytes : 0, () -> writeFile(batches));
    pendingSlices.clear();
    pendingRanges.clear();
    pendingBytes = 0;
  }

  /** Returns whether a file exceeds what the budgets of merges and chunks assume. */
  private boolean isOversized(long fileBytes) {
    return fileBytes > store.getLimits().sliceBytes() * 3 / 2;
  }

  private void writeFile(List<ChangeBatch> pendingBatches) {
    boolean isResident = pendingSlices.stream().allMatch(slice -> slice.segment.isResident);
    List<ChangeBatch> batches =
        isResident ? List.of(concatenateBatches(pendingBatches)) : pendingBatches;
    if (changelogFile != null) {
      store.cacheResidentFile(
          changelogFile,
          new ResidentFile(schema, batches.getFirst(), describeSlices(changelogFile, batches)));
      return;
    }
    EncodedFile encoded = DataFileWriter.writeFile(schema, batches, versionIndex);
    ObjectRef file =
        store
            .getObjects()
            .enqueueUpload(
                ObjectRef.Kind.DATA,
                pendingSlices.getFirst().segment.bucket,
                pendingSlices.getLast().segment.bucket,
                epoch,
                encoded.content(),
                uploads);
    List<Slice> slices = describeSlices(file, batches);
    if (isResident) {
      store.cacheResidentFile(file, new ResidentFile(schema, batches.getFirst(), slices));
    } else {
      store.cacheWrittenFile(file, encoded);
    }
  }

  private List<Slice> describeSlices(ObjectRef file, List<ChangeBatch> batches) {
    RowBatch keyRows =
        RowBatch.concatenateBatches(
            batches.stream()
                .map(batch -> batch.rows().selectColumns(schema.keyIndexes()))
                .toList());
    int[] boundRows = new int[2 * pendingSlices.size()];
    for (int index = 0, row = 0; index < pendingSlices.size(); index++) {
      boundRows[2 * index] = row;
      row += pendingSlices.get(index).rowCount;
      boundRows[2 * index + 1] = row - 1;
    }
    KeyColumn bounds =
        KeyColumn.encodeKeys(schema, keyRows.selectRows(boundRows, 0, boundRows.length));
    BitSet tombstones = concatenateDeletes(batches);
    List<Slice> slices = new ArrayList<>();
    for (int index = 0; index < pendingSlices.size(); index++) {
      PendingSlice pending = pendingSlices.get(index);
      int firstRow = boundRows[2 * index];
      slices.add(
          new Slice(
              file,
              keyRows.rowCount(),
              firstRow,
              pending.rowCount,
              tombstones.get(firstRow, firstRow + pending.rowCount).cardinality(),
              pending.decodedBytes,
              KeyBounds.formatLowerBound(bounds.getKey(2 * index)),
              KeyBounds.formatUpperBound(bounds.getKey(2 * index + 1)),
              schemaSnapshotId));
      pending.segment.slices.add(slices.getLast());
      pending.segment.openSlice = null;
    }
    return slices;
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
