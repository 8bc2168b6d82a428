package io.foldlake.table.prepare;

import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.TableSchema;
import java.time.LocalDate;
import java.util.BitSet;

/** Decides what remains of a row that a commit retracts; docs/merge-rules.md has the rules. */
final class Retractions {
  /** Readers of the data files convert tombstones too, so this is a date that they all accept. */
  private static final long LEAST_EPOCH_DAY = LocalDate.of(0, 12, 31).toEpochDay();

  private static final long SECONDS_PER_DAY = 86_400;
  private static final int NANOSECOND_SCALE = 9;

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

  /** Returns the version of the tombstone of a retracted row, which any later version exceeds. */
  long getLeastVersion() {
    ColumnType type = schema.columns().get(versionIndex).type();
    return switch (type.kind()) {
      case INT8 -> Byte.MIN_VALUE;
      case INT16 -> Short.MIN_VALUE;
      case INT32 -> Integer.MIN_VALUE;
      case DATE -> LEAST_EPOCH_DAY;
      case TIMESTAMP ->
          type.scale() == NANOSECOND_SCALE
              ? Long.MIN_VALUE
              : LEAST_EPOCH_DAY * SECONDS_PER_DAY * Math.powExact(10L, type.scale());
      default -> Long.MIN_VALUE;
    };
  }

  /** Returns the version column of the outputs, with the least version in retracted rows. */
  Column resetVersions(MergePlan plan, LongColumn versions) {
    long leastVersion = getLeastVersion();
    long[] values = versions.values().clone();
    plan.retractedRows.stream().forEach(output -> values[output] = leastVersion);
    return new LongColumn(versions.rowCount(), values, versions.validity());
  }
}
