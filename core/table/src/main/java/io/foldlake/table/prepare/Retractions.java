package io.foldlake.table.prepare;

import io.foldlake.format.Column;
import io.foldlake.format.LongColumn;
import io.foldlake.format.TableSchema;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides what remains of a row that a commit retracts; docs/using/merge-rules.md has the rules.
 */
final class Retractions {

  private final TableSchema schema;
  private final int versionIndex;
  private final BitSet[] omittingCommits;

  /**
   * @param versionIndex the index of the version column, or -1
   * @param omittingCommits by column index, the commits that omit the column
   */
  Retractions(TableSchema schema, int versionIndex, BitSet[] omittingCommits) {
    this.schema = schema;
    this.versionIndex = versionIndex;
    this.omittingCommits = omittingCommits;
  }

  /** Returns whether the column is neither part of the key nor the version. */
  boolean isValueColumn(int columnIndex) {
    return columnIndex != versionIndex && !schema.keyIndexes().contains(columnIndex);
  }

  /**
   * Returns whether the base of the next output has a value in a column that the commit omits, and
   * can have nulls in the commit's columns.
   */
  boolean keepsRow(MergePlan plan, int commitIndex, int baseSource, int baseRow) {
    boolean hasOtherValue = false;
    for (int index = 0; index < omittingCommits.length; index++) {
      if (omittingCommits[index].get(commitIndex)) {
        hasOtherValue = hasOtherValue || hasValue(plan, index, baseSource, baseRow);
      } else if (!schema.columns().get(index).isNullable() && isValueColumn(index)) {
        return false;
      }
    }
    return hasOtherValue;
  }

  private boolean hasValue(MergePlan plan, int columnIndex, int baseSource, int baseRow) {
    int source = baseSource;
    int row = baseRow;
    for (int output = plan.outputCount - 1; source == MergePlan.PREVIOUS_OUTPUT; output--) {
      if (!omittingCommits[columnIndex].get(plan.commitIndexes[output])) {
        Column incoming = plan.incoming.rows().rows().columns().get(columnIndex);
        return !plan.retractedValues.get(output) && !incoming.isNull(plan.lastRows[output]);
      }
      source = plan.baseSources[output];
      row = plan.baseRows[output];
    }
    return source != MergePlan.NO_BASE
        && !plan.oldRows.sources().get(source).columns().get(columnIndex).isNull(row);
  }

  /** Returns the version column of the outputs, with nulls in retracted rows. */
  Column resetVersions(MergePlan plan, LongColumn versions) {
    long[] values = versions.values().clone();
    BitSet validity = new BitSet();
    for (int output = 0; output < versions.rowCount(); output++) {
      validity.set(output, !versions.isNull(output) && !plan.retractedRows.get(output));
    }
    plan.retractedRows.stream().forEach(output -> values[output] = 0);
    return new LongColumn(
        versions.rowCount(),
        values,
        Arrays.copyOf(validity.toLongArray(), Math.ceilDiv(versions.rowCount(), Long.SIZE)));
  }
}
