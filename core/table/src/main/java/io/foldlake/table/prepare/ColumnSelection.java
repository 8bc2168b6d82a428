package io.foldlake.table.prepare;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.Columns;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.table.metadata.MergeOptions;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses for each output of a plan which stored or incoming value one column gets. Until a {@code
 * select} method is called, it is the value of the output's last row.
 */
final class ColumnSelection {
  private final MergePlan plan;
  private final int columnIndex;
  private final Column incoming;

  /** The column of each source of the old rows, a null if one is needed, and {@link #incoming}. */
  private Column[] sources;

  private int @Nullable [] sourceIndexes;
  private int[] rowIndexes;

  ColumnSelection(MergePlan plan, int columnIndex) {
    this.plan = plan;
    this.columnIndex = columnIndex;
    incoming = plan.incoming.rows().rows().columns().get(columnIndex);
    sources = new Column[] {incoming};
    rowIndexes = plan.lastRows;
  }

  /**
   * Gives the base's value to each output whose commit {@code omitsColumn}. With {@code
   * clearsValues}, the other outputs of {@link MergePlan#retractedValues} get a null.
   */
  void selectBaseValues(IntPredicate omitsColumn, boolean clearsValues) {
    int[] selectedSources = startSelection();
    if (clearsValues) {
      sources = Arrays.copyOf(sources, sources.length + 1);
      sources[sources.length - 2] =
          Columns.createNulls(plan.schema.columns().get(columnIndex).type(), 1);
      sources[sources.length - 1] = incoming;
    }
    for (int output = 0; output < plan.outputCount; output++) {
      if (plan.baseSources[output] != MergePlan.NO_BASE
          && omitsColumn.test(plan.commitIndexes[output])) {
        selectFirstValue(selectedSources, output);
      } else if (clearsValues && plan.retractedValues.get(output)) {
        selectedSources[output] = sources.length - 2;
      } else {
        selectedSources[output] = sources.length - 1;
        rowIndexes[output] = plan.lastRows[output];
      }
    }
  }

  /** Selects the least, greatest or last of the values that are not null. */
  void selectAggregate(MergeOptions.Aggregate aggregate) {
    boolean isLast = aggregate == MergeOptions.Aggregate.LAST_NON_NULL;
    if (isLast && incoming.validity() == null) {
      return;
    }
    int sign = aggregate == MergeOptions.Aggregate.MIN ? -1 : 1;
    ColumnType.Kind kind = plan.schema.columns().get(columnIndex).type().kind();
    int[] selectedSources = startSelection();
    for (int output = 0; output < plan.outputCount; output++) {
      selectFirstValue(selectedSources, output);
      for (int row = plan.firstRows[output]; row <= plan.lastRows[output]; row++) {
        Column selected = sources[selectedSources[output]];
        if (!incoming.isNull(row)
            && (isLast
                || selected.isNull(rowIndexes[output])
                || sign * compareValues(kind, row, selected, rowIndexes[output]) > 0)) {
          selectedSources[output] = sources.length - 1;
          rowIndexes[output] = row;
        }
      }
    }
  }

  private int[] startSelection() {
    List<RowBatch> oldSources = plan.oldRows.sources();
    sources = Arrays.copyOf(RowBatch.getColumns(oldSources, columnIndex), oldSources.size() + 1);
    sources[oldSources.size()] = incoming;
    rowIndexes = new int[plan.outputCount];
    sourceIndexes = new int[plan.outputCount];
    return sourceIndexes;
  }

  /** Selects the value of the output's base, or of its first row if it has no base. */
  private void selectFirstValue(int[] selectedSources, int output) {
    switch (plan.baseSources[output]) {
      case MergePlan.NO_BASE -> {
        selectedSources[output] = sources.length - 1;
        rowIndexes[output] = plan.firstRows[output];
      }
      case MergePlan.PREVIOUS_OUTPUT -> {
        selectedSources[output] = selectedSources[output - 1];
        rowIndexes[output] = rowIndexes[output - 1];
      }
      default -> {
        selectedSources[output] = plan.baseSources[output];
        rowIndexes[output] = plan.baseRows[output];
      }
    }
  }

  private int compareValues(ColumnType.Kind kind, int row, Column other, int otherRow) {
    if (incoming instanceof BytesColumn bytes) {
      BytesColumn otherBytes = (BytesColumn) other;
      // Two's complement values compare as unsigned bytes if their signs are equal.
      int signOrder =
          kind == ColumnType.Kind.DECIMAL
              ? Byte.compare(
                  bytes.data()[bytes.offsets()[row]],
                  otherBytes.data()[otherBytes.offsets()[otherRow]])
              : 0;
      return signOrder != 0 ? signOrder : bytes.compareValue(row, otherBytes, otherRow);
    }
    long value = ((LongColumn) incoming).values()[row];
    long otherValue = ((LongColumn) other).values()[otherRow];
    return switch (kind) {
      case FLOAT ->
          Float.compare(Float.intBitsToFloat((int) value), Float.intBitsToFloat((int) otherValue));
      case DOUBLE ->
          Double.compare(Double.longBitsToDouble(value), Double.longBitsToDouble(otherValue));
      default -> Long.compare(value, otherValue);
    };
  }

  /** Adds the length of each selected string or binary value to {@code outputBytes}. */
  void addValueLengths(long[] outputBytes) {
    if (incoming instanceof LongColumn
        || plan.schema.columns().get(columnIndex).type().kind() == ColumnType.Kind.DECIMAL) {
      return;
    }
    for (int output = 0; output < plan.outputCount; output++) {
      var source = (BytesColumn) sources[sourceIndexes == null ? 0 : sourceIndexes[output]];
      outputBytes[output] += source.sumLengths(rowIndexes[output], rowIndexes[output] + 1);
    }
  }

  Column buildColumn() {
    return sourceIndexes == null
        ? Columns.selectRows(incoming, rowIndexes, 0, plan.outputCount)
        : Columns.gatherRows(sources, sourceIndexes, rowIndexes, plan.outputCount);
  }
}
