package io.foldlake.table.prepare;

import io.foldlake.common.ErrorCode;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.TableSchema;
import io.foldlake.table.read.FetchedRows;
import java.util.BitSet;

/**
 * The outputs of merging a range of keys: for each commit that affects a key, which of its rows
 * apply, and to which earlier row. The arrays are indexed by output, in (key, commit) order.
 */
final class MergePlan {
  /** The base source of an output that starts a new row. */
  static final int NO_BASE = FetchedRows.ABSENT;

  /** The base source of an output that updates the preceding output. */
  static final int PREVIOUS_OUTPUT = -2;

  final TableSchema schema;
  final SortedChanges incoming;
  final FetchedRows oldRows;

  /** The first output of each key of {@link #oldRows}, and then {@link #outputCount}. */
  final int[] groupStarts;

  /** An output is made of the incoming rows from its first to its last, both included. */
  final int[] firstRows;

  final int[] lastRows;
  final int[] commitIndexes;

  /** A source of {@link #oldRows}, {@link #NO_BASE} or {@link #PREVIOUS_OUTPUT}. */
  final int[] baseSources;

  final int[] baseRows;
  final BitSet deletes = new BitSet();

  /** The deletes that result from a retraction, whose tombstones do not keep their version. */
  final BitSet retractedRows = new BitSet();

  /** The upserts that result from a retraction, and set the columns of their commit to null. */
  final BitSet retractedValues = new BitSet();

  int outputCount;

  MergePlan(TableSchema schema, SortedChanges incoming, FetchedRows oldRows) {
    this.schema = schema;
    this.incoming = incoming;
    this.oldRows = oldRows;
    int[] incomingStarts = incoming.keys().groupStarts();
    int capacity = incomingStarts[oldRows.toKey()] - incomingStarts[oldRows.fromKey()];
    groupStarts = new int[oldRows.toKey() - oldRows.fromKey() + 1];
    firstRows = new int[capacity];
    lastRows = new int[capacity];
    commitIndexes = new int[capacity];
    baseSources = new int[capacity];
    baseRows = new int[capacity];
  }

  void addUpsert(int firstRow, int lastRow, int baseSource, int baseRow) {
    firstRows[outputCount] = firstRow;
    lastRows[outputCount] = lastRow;
    commitIndexes[outputCount] = incoming.commitIndexes()[lastRow];
    baseSources[outputCount] = baseSource;
    baseRows[outputCount++] = baseRow;
  }

  void addDelete(int row) {
    deletes.set(outputCount);
    addUpsert(row, row, NO_BASE, 0);
  }

  void addRetractedRow(int row) {
    retractedRows.set(outputCount);
    addDelete(row);
  }

  void addRetractedValues(int row, int baseSource, int baseRow) {
    retractedValues.set(outputCount);
    addUpsert(row, row, baseSource, baseRow);
  }

  /** Returns the refusal of the commit of {@code output}, whose detail names the key. */
  CommitRefusedException createRefusal(int output, ErrorCode code, String reason) {
    Object key =
        ColumnValues.getRow(
            schema.getKeyColumns(),
            incoming.rows().rows().selectColumns(schema.keyIndexes()),
            lastRows[output]);
    return new CommitRefusedException(
        commitIndexes[output], code, "key=%.256s: %s".formatted(key, reason));
  }
}
