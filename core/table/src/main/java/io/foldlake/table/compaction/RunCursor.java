package io.foldlake.table.compaction;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.TableSchema;
import io.foldlake.table.files.SliceReader;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.read.DeletionVector;
import io.foldlake.table.read.ReaderMemory;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Visits the rows of one input run that a merge can copy: the live rows and the tombstones. */
final class RunCursor {
  /** A slice to merge, its mapping, and its rows that belong to other buckets. */
  record Input(Slice slice, RowMapping mapping, RoaringBitmap foreignRows) {}

  private static final long MAX_PAGE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final SliceStore store;
  private final TableSchema schema;
  private final Iterator<Input> inputs;
  private final boolean readsAhead;
  private @Nullable Input input;
  private @Nullable SliceReader reader;
  private @Nullable DeletionVector deletionVector;

  /**
   * Returns a cursor for each run. Each holds a page of every column, which in a wide table is most
   * of a file. If those exceed the budget of a merge, the cursors hold only their batches.
   */
  static List<RunCursor> openCursors(
      SliceStore store, TableSchema schema, Collection<List<Input>> runs) {
    var memory = new ReaderMemory(schema.columns());
    long pageBytes = 0;
    for (List<Input> inputs : runs) {
      pageBytes +=
          inputs.stream()
              .mapToLong(input -> memory.estimatePageBytes(input.slice()))
              .max()
              .orElse(0);
    }
    boolean readsAhead = pageBytes <= MAX_PAGE_BYTES;
    return runs.stream().map(inputs -> new RunCursor(store, schema, inputs, readsAhead)).toList();
  }

  private RunCursor(SliceStore store, TableSchema schema, List<Input> inputs, boolean readsAhead) {
    this.readsAhead = readsAhead;
    this.store = store;
    this.schema = schema;
    this.inputs = inputs.iterator();
  }

  /** A batch of the run, of which the merge considers the ascending {@code rows[0, rowCount)}. */
  record Candidates(
      SliceReader.Batch batch, RowMapping mapping, int[] rows, int rowCount, int meanRowBytes) {}

  /** Returns the next batch that has candidates, or null at the end of the run. */
  @Nullable Candidates readCandidates() {
    while (true) {
      SliceReader.Batch batch = reader == null ? null : reader.readBatch();
      if (batch != null) {
        Candidates candidates = selectCandidates(batch);
        if (candidates.rowCount() > 0) {
          return candidates;
        }
      } else if (inputs.hasNext()) {
        input = inputs.next();
        Slice slice = input.slice();
        boolean isObsolete =
            slice.tombstoneCount() == 0
                && input.mapping().startVector().getCardinality() == slice.rowCount();
        reader = isObsolete ? null : new SliceReader(store, schema, slice);
        if (reader != null && !readsAhead) {
          reader.disableReadAhead();
        }
        deletionVector = new DeletionVector(input.mapping().startVector());
      } else {
        return null;
      }
    }
  }

  private Candidates selectCandidates(SliceReader.Batch batch) {
    int batchRowCount = batch.to() - batch.from();
    DeletionVector vector = requireNonNull(deletionVector);
    BitSet tombstones = batch.tombstones();
    for (int row = tombstones.nextSetBit(batch.from());
        row >= 0 && row < batch.to();
        row = tombstones.nextSetBit(row + 1)) {
      if (!requireNonNull(input).foreignRows().contains(batch.firstRow() + row)) {
        vector.restoreRow(batch.firstRow() + row);
      }
    }
    int[] rows = new int[batchRowCount];
    int rowCount =
        vector.selectLiveRows(batch.firstRow() + batch.from(), batch.firstRow() + batch.to(), rows);
    for (int index = 0; index < rowCount; index++) {
      rows[index] += batch.from();
    }
    return new Candidates(
        batch,
        requireNonNull(input).mapping(),
        rows,
        rowCount,
        (int) (batch.sizeBytes() / batchRowCount));
  }
}
