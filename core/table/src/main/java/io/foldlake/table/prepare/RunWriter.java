package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.Columns;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.SortedKeys;
import io.foldlake.table.read.Tombstones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes the new rows of a chunk's resolved keys, in key order, as a run for each bucket. */
final class RunWriter {
  private final TableDefinition definition;
  private final SortedChanges incoming;
  private final SortedKeys keys;
  private final ChangeResolver resolver;
  private final Tombstones.Versions oldVersions;
  private final SliceWriter writer;
  private final List<BucketRows> writtenBuckets = new ArrayList<>();

  /** The keys that get a new row even if the commits leave them as they are. */
  private final BitSet requiredKeys = new BitSet();

  private final BitSet tombstoneKeys = new BitSet();
  private int bucketIndex;
  private int bucketRowCount;

  /** The new rows of one bucket. {@code tombstones} index the concatenation of its slices. */
  record BucketRows(int bucketIndex, SliceWriter.Segment segment, BitSet tombstones) {}

  RunWriter(
      TableDefinition definition,
      SortedChanges incoming,
      ChangeResolver resolver,
      Tombstones.Versions oldVersions,
      SliceWriter writer) {
    this.definition = definition;
    this.incoming = incoming;
    this.resolver = resolver;
    this.oldVersions = oldVersions;
    this.writer = writer;
    keys = incoming.keys();
  }

  /**
   * Gives each of {@code keysToWrite} that is unchanged a copy of its stored row, or a tombstone.
   */
  void requireKeys(BitSet keysToWrite) {
    requiredKeys.or(keysToWrite);
  }

  /**
   * Appends the new rows of the keys of {@code oldRows}, or of all keys if that is null.
   *
   * @param source has the changed rows
   * @param isResident decides for the new rows whether they also stay in memory
   */
  void appendRows(
      ChangeBatch source, @Nullable FetchedRows oldRows, Predicate<RowBatch> isResident) {
    int fromKey = oldRows == null ? 0 : oldRows.fromKey();
    int toKey = oldRows == null ? keys.getKeyCount() : oldRows.toKey();
    int[] writtenKeys = new int[toKey - fromKey];
    int[] rows = new int[toKey - fromKey];
    BitSet tombstones = new BitSet();
    int[] bucketStarts = keys.bucketStarts();
    while (bucketStarts[bucketIndex + 1] <= fromKey) {
      bucketIndex++;
    }
    List<Integer> bucketEnds = new ArrayList<>();
    int rowCount = 0;
    boolean hasUnchangedRows = false;
    for (int index = bucketIndex; bucketStarts[index] < toKey; index++) {
      int endKey = Math.min(toKey, bucketStarts[index + 1]);
      for (int key = Math.max(fromKey, bucketStarts[index]); key < endKey; key++) {
        int row = resolver.getNewRow(key);
        boolean isUnchanged = row == ChangeResolver.UNCHANGED;
        if (!isUnchanged || requiredKeys.get(key)) {
          if (isUnchanged
              ? requireNonNull(oldRows).sourceIndexes()[key - fromKey] == FetchedRows.ABSENT
              : source.deletes().get(row)) {
            tombstones.set(rowCount);
            tombstoneKeys.set(key);
          }
          hasUnchangedRows |= isUnchanged;
          rows[rowCount] = row;
          writtenKeys[rowCount++] = key;
        }
      }
      bucketEnds.add(rowCount);
    }
    RowBatch newRows = source.rows();
    if (hasUnchangedRows) {
      newRows =
          gatherNewRows(
              newRows, requireNonNull(oldRows), writtenKeys, Arrays.copyOf(rows, rowCount));
    } else if (rowCount < newRows.rowCount()) {
      newRows = newRows.selectRows(rows, 0, rowCount);
    }
    appendToBuckets(
        new ChangeBatch(newRows, tombstones),
        bucketEnds,
        isResident.test(newRows),
        row -> incoming.commitIndexes()[keys.groupStarts()[writtenKeys[row]]]);
  }

  /** Starts the write of the last file, and returns the buckets that have new rows. */
  List<BucketRows> finishRuns() {
    writer.flushFile();
    return writtenBuckets;
  }

  /** Returns the keys whose new row is a tombstone. */
  BitSet getTombstoneKeys() {
    return tombstoneKeys;
  }

  private void appendToBuckets(
      ChangeBatch newRows,
      List<Integer> bucketEnds,
      boolean isResident,
      IntUnaryOperator commitOfRow) {
    for (int index = 0, from = 0; index < bucketEnds.size(); from = bucketEnds.get(index++)) {
      int to = bucketEnds.get(index);
      if (from < to) {
        BucketRows rows = getBucketRows(bucketIndex + index, isResident);
        rows.segment().appendCommits(newRows, from, to, commitOfRow);
        newRows.deletes().get(from, to).stream()
            .forEach(row -> rows.tombstones().set(bucketRowCount + row));
        bucketRowCount += to - from;
      }
    }
  }

  private RowBatch gatherNewRows(
      RowBatch changedRows, FetchedRows oldRows, int[] writtenKeys, int[] rows) {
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
    if (writtenBuckets.isEmpty() || writtenBuckets.getLast().bucketIndex() != index) {
      writtenBuckets.add(
          new BucketRows(
              index, writer.startSegment(keys.getBucket(index), isResident), new BitSet()));
      bucketRowCount = 0;
    }
    return writtenBuckets.getLast();
  }
}
