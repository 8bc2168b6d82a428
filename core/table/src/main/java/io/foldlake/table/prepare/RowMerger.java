package io.foldlake.table.prepare;

import io.foldlake.common.ErrorCode;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.MergeOptions;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.Tombstones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges rows that depend on the stored ones: it turns the incoming rows of each key and commit
 * into at most one delete or complete row, which then replaces the old row as a last write does.
 */
public final class RowMerger {
  /** The most bytes that the commits of one attempt can copy from earlier rows of one key. */
  static final long MAX_COPIED_BYTES_PER_KEY =
      Math.min(2L * TableDefinition.MAX_ROW_BYTES, Runtime.getRuntime().maxMemory() / 16);

  private final TableSchema schema;
  private final MergeOptions options;
  private final SortedChanges incoming;
  private final Tombstones.Versions tombstones;
  private final int versionIndex;
  private final BitSet verbatimCommits = new BitSet();
  private final BitSet retractingCommits = new BitSet();
  private final BitSet versionOnlyCommits = new BitSet();
  private final Retractions retractions;

  /** By column index, the commits that omit the column. */
  private final BitSet[] omittingCommits;

  /**
   * @param writeModes by commit index, for the commits that do not have the default
   * @param tombstones by key index
   */
  RowMerger(
      TableDefinition definition,
      SortedChanges incoming,
      Map<Integer, WriteMode> writeModes,
      Tombstones.Versions tombstones) {
    schema = definition.schema();
    options = definition.options().merge();
    this.incoming = incoming;
    this.tombstones = tombstones;
    versionIndex = options.findVersionIndex(schema);
    omittingCommits = new BitSet[schema.columns().size()];
    Arrays.setAll(omittingCommits, _ -> new BitSet());
    retractions = new Retractions(schema, versionIndex, omittingCommits);
    Map<WriteMode, BitSet> commitsByMode = new HashMap<>();
    writeModes.forEach(
        (commit, mode) -> commitsByMode.computeIfAbsent(mode, _ -> new BitSet()).set(commit));
    commitsByMode.forEach((mode, commits) -> {
      if (mode.isVerbatim()) {
        verbatimCommits.or(commits);
      }
      if (mode.hasVersionOnlyDeletes()) {
        versionOnlyCommits.or(commits);
      }
      if (mode.isRetracting()) {
        retractingCommits.or(commits);
      }
      for (int index = 0; index < omittingCommits.length; index++) {
        if (!mode.setsColumn(schema.columns().get(index).fieldId())) {
          omittingCommits[index].or(commits);
        }
      }
    });
  }

  /** Returns whether a row of one of {@code writeModes} can depend on the stored row of its key. */
  public static boolean isRequired(MergeOptions options, Collection<WriteMode> writeModes) {
    return options.rule() != MergeOptions.Rule.LAST_WRITE
        || writeModes.stream().anyMatch(WriteMode::omitsColumns);
  }

  /** Returns whether an output can take values from the row that it updates. */
  boolean copiesValues() {
    return options.allowsOmittedColumns()
        || Arrays.stream(omittingCommits).anyMatch(commits -> !commits.isEmpty());
  }

  /**
   * Reduces consecutive rows of one commit, which is not verbatim, to at most a delete and then an
   * upsert for each key, with the same effect on any table. Throws INVALID_ARGUMENT if their own
   * sum overflows.
   */
  public static ChangeBatch reduceRows(
      TableDefinition definition, WriteMode mode, List<ChangeBatch> batches) {
    return reduceRows(definition, mode, SortedChanges.sortCommit(definition, batches));
  }

  static ChangeBatch reduceRows(TableDefinition definition, WriteMode mode, SortedChanges changes) {
    int keyCount = changes.keys().getKeyCount();
    int[] absentSources = new int[keyCount];
    Arrays.fill(absentSources, FetchedRows.ABSENT);
    RowMerger merger =
        new RowMerger(definition, changes, Map.of(0, mode), Tombstones.Versions.NONE);
    MergePlan plan =
        merger.planOutputs(
            new FetchedRows(0, keyCount, List.of(), absentSources, new int[keyCount], 0), true);
    return merger.buildRows(plan, merger.selectValues(plan));
  }

  /**
   * Returns the result of each commit that affects a key of {@code oldRows}, or null if there are
   * several keys and the results copy more than {@code maxCopiedBytes} from earlier rows. Throws
   * {@link CommitRefusedException}.
   */
  ChangeResolver.@Nullable Writes mergeRows(FetchedRows oldRows, long maxCopiedBytes) {
    MergePlan plan = planOutputs(oldRows, false);
    List<ColumnSelection> selections = selectValues(plan);
    if (copiesValues() && !checkSizes(plan, selections, maxCopiedBytes)) {
      return null;
    }
    ChangeBatch rows = buildRows(plan, selections);
    if (options.allowsOmittedColumns()) {
      checkRequiredColumns(plan, rows.rows());
    }
    return new ChangeResolver.Writes(rows, plan.commitIndexes, plan.groupStarts, oldRows.fromKey());
  }

  /** With {@code keepsDeletes}, a delete that an upsert of its commit follows is an output too. */
  private MergePlan planOutputs(FetchedRows oldRows, boolean keepsDeletes) {
    MergePlan plan = new MergePlan(schema, incoming, oldRows);
    Column[] oldVersions =
        versionIndex < 0 ? new Column[0] : RowBatch.getColumns(oldRows.sources(), versionIndex);
    for (int key = oldRows.fromKey(); key < oldRows.toKey(); key++) {
      planKey(plan, key, oldVersions, keepsDeletes);
      plan.groupStarts[key - oldRows.fromKey() + 1] = plan.outputCount;
    }
    return plan;
  }

  private void planKey(MergePlan plan, int key, Column[] oldVersions, boolean keepsDeletes) {
    int baseSource = plan.oldRows.sourceIndexes()[key - plan.oldRows.fromKey()];
    int baseRow = plan.oldRows.rowIndexes()[key - plan.oldRows.fromKey()];
    boolean isLive = baseSource != MergePlan.NO_BASE;
    boolean hasTombstone = !isLive && tombstones.keys().get(key);
    long[] versions = null;
    long version = Long.MIN_VALUE;
    if (versionIndex >= 0) {
      versions = ((LongColumn) incoming.rows().rows().columns().get(versionIndex)).values();
      if (isLive) {
        version = ((LongColumn) oldVersions[baseSource]).values()[baseRow];
      } else if (hasTombstone) {
        version = tombstones.versions()[key];
      }
    }
    int[] commitIndexes = incoming.commitIndexes();
    int endRow = incoming.keys().groupStarts()[key + 1];
    for (int row = incoming.keys().groupStarts()[key]; row < endRow; ) {
      int commitIndex = commitIndexes[row];
      boolean isVerbatim = verbatimCommits.get(commitIndex);
      boolean isRetracting = retractingCommits.get(commitIndex);
      boolean keepsLiveRow =
          isLive
              && versionOnlyCommits.get(commitIndex)
              && row + 1 < endRow
              && commitIndexes[row + 1] == commitIndex;
      int deleteRow = -1;
      int firstRow = -1;
      int lastRow = -1;
      for (; row < endRow && commitIndexes[row] == commitIndex; row++) {
        boolean isDelete = incoming.rows().deletes().get(row);
        boolean isIgnored =
            versions != null
                ? versions[row] < version || (versions[row] == version && hasTombstone)
                : isLive && !isDelete && options.rule() == MergeOptions.Rule.FIRST_ROW;
        // Spill files keep only the last row of a key under last write, so no other may count.
        boolean isReplaced =
            options.rule() == MergeOptions.Rule.LAST_WRITE
                && row + 1 < endRow
                && commitIndexes[row + 1] == commitIndex;
        if ((isIgnored && !isVerbatim) || keepsLiveRow || isReplaced) {
          continue;
        }
        if (isDelete && isRetracting) {
          // Whenever one retraction of a commit applies, so does the one of the highest version.
          if (deleteRow < 0 || versions == null || versions[row] > versions[deleteRow]) {
            deleteRow = row;
          }
          version = Long.MIN_VALUE;
          hasTombstone = false;
          firstRow = -1;
          continue;
        }
        // A restore deletes a key that its target never had by a delete without a version.
        boolean lacksVersion =
            isVerbatim
                && versions != null
                && incoming.rows().rows().columns().get(versionIndex).isNull(row);
        version = versions == null || lacksVersion ? Long.MIN_VALUE : versions[row];
        isLive = !isDelete;
        hasTombstone = isDelete && !lacksVersion;
        if (isDelete || isVerbatim) {
          baseSource = MergePlan.NO_BASE;
          firstRow = -1;
        }
        if (isDelete) {
          deleteRow = row;
        } else {
          firstRow = firstRow < 0 ? row : firstRow;
          lastRow = row;
        }
      }
      if (deleteRow >= 0 && firstRow < 0 && isRetracting && !keepsDeletes) {
        isLive =
            options.rule() == MergeOptions.Rule.PARTIAL_UPDATE
                && retractions.keepsRow(plan, commitIndex, baseSource, baseRow);
        hasTombstone = false;
        if (isLive) {
          plan.addRetractedValues(deleteRow, baseSource, baseRow);
        } else {
          plan.addRetractedRow(deleteRow);
        }
        baseSource = isLive ? MergePlan.PREVIOUS_OUTPUT : MergePlan.NO_BASE;
        if (versions != null) {
          version = isLive ? versions[deleteRow] : Long.MIN_VALUE;
        }
      } else if (deleteRow >= 0 && (firstRow < 0 || keepsDeletes)) {
        plan.addDelete(deleteRow);
      }
      if (firstRow >= 0) {
        plan.addUpsert(firstRow, lastRow, baseSource, baseRow);
        baseSource = MergePlan.PREVIOUS_OUTPUT;
      }
    }
  }

  private List<ColumnSelection> selectValues(MergePlan plan) {
    List<ColumnSelection> selections = new ArrayList<>();
    for (int index = 0; index < omittingCommits.length; index++) {
      ColumnSelection selection = new ColumnSelection(plan, index);
      boolean clearsValues =
          !plan.retractedValues.isEmpty()
              && schema.columns().get(index).isNullable()
              && retractions.isValueColumn(index);
      if (options.rule() == MergeOptions.Rule.AGGREGATION) {
        if (getAggregate(index) != MergeOptions.Aggregate.SUM) {
          selection.selectAggregate(getAggregate(index));
        }
      } else if (clearsValues || !omittingCommits[index].isEmpty()) {
        IntPredicate omitsColumn = omittingCommits[index]::get;
        selection.selectBaseValues(omitsColumn, clearsValues);
      }
      selections.add(selection);
    }
    return selections;
  }

  private MergeOptions.Aggregate getAggregate(int columnIndex) {
    return options
        .aggregates()
        .getOrDefault(
            schema.columns().get(columnIndex).name(), MergeOptions.Aggregate.LAST_NON_NULL);
  }

  private ChangeBatch buildRows(MergePlan plan, List<ColumnSelection> selections) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < selections.size(); index++) {
      columns.add(
          getAggregate(index) == MergeOptions.Aggregate.SUM
              ? new ColumnSum(plan, index).buildColumn()
              : selections.get(index).buildColumn());
    }
    if (versionIndex >= 0 && !plan.retractedRows.isEmpty()) {
      columns.set(
          versionIndex, retractions.resetVersions(plan, (LongColumn) columns.get(versionIndex)));
    }
    return new ChangeBatch(new RowBatch(plan.outputCount, List.copyOf(columns)), plan.deletes);
  }

  /** Returns whether the outputs fit into memory together, before any value is copied. */
  private boolean checkSizes(
      MergePlan plan, List<ColumnSelection> selections, long maxCopiedBytes) {
    long[] outputBytes = new long[plan.outputCount];
    selections.forEach(selection -> selection.addValueLengths(outputBytes));
    int[] incomingStarts = incoming.keys().groupStarts();
    FetchedRows oldRows = plan.oldRows;
    long copiedBytes =
        -incoming
            .rows()
            .rows()
            .getSizeBytes(incomingStarts[oldRows.fromKey()], incomingStarts[oldRows.toKey()]);
    for (int output = 0; output < outputBytes.length; output++) {
      if (outputBytes[output] > TableDefinition.MAX_ROW_BYTES) {
        throw plan.createRefusal(
            output,
            ErrorCode.LIMIT_EXCEEDED,
            "the merged row of size=%d bytes exceeds max_row_bytes=%d"
                .formatted(outputBytes[output], TableDefinition.MAX_ROW_BYTES));
      }
      copiedBytes += outputBytes[output];
      if (oldRows.toKey() - oldRows.fromKey() > 1) {
        if (copiedBytes > maxCopiedBytes) {
          return false;
        }
      } else if (output > 0 && copiedBytes > MAX_COPIED_BYTES_PER_KEY) {
        // The first output always passes, so the refusal only moves the commit to a later attempt.
        throw plan.createRefusal(
            output, ErrorCode.BACKPRESSURE, "too many commits of one attempt update a large row");
      }
    }
    return true;
  }

  private void checkRequiredColumns(MergePlan plan, RowBatch rows) {
    for (int index = 0; index < rows.columns().size(); index++) {
      ColumnDefinition definition = schema.columns().get(index);
      Column column = rows.columns().get(index);
      if (definition.isNullable() || column.validity() == null) {
        continue;
      }
      for (int output = 0; output < rows.rowCount(); output++) {
        if (column.isNull(output) && !plan.deletes.get(output)) {
          throw plan.createRefusal(
              output,
              ErrorCode.INVALID_ARGUMENT,
              "the table has no row with this key, and the commit omits column=%s, which is not nullable"
                  .formatted(definition.name()));
        }
      }
    }
  }
}
