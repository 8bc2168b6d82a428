package io.foldlake.table;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.metadata.WriteMode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Applies a merge rule one row at a time. The first column holds a number, and the last two a text
 * and a decimal. A {@link ModelTable} knows a stored row by its id in this model.
 */
final class MergeModel {
  /** The options under test. */
  enum Variant {
    VERSION,
    PARTIAL_UPDATE,
    PARTIAL_UPDATE_WITH_VERSION,
    FIRST_ROW,
    AGGREGATION
  }

  /** What a write has besides its key and value. */
  record Input(long number, WriteMode mode) {}

  private final Variant variant;
  private final SplittableRandom random;
  private final Map<Integer, String> aggregates = new HashMap<>();
  private final List<List<Object>> rows = new ArrayList<>();
  private final Map<List<Object>, Long> rowIds = new HashMap<>();
  private final Map<Integer, Long> deleteVersions = new HashMap<>();

  /** By key, the retraction that is the last applied write of the current commit. */
  private final Map<Integer, Input> pendingRetractions = new HashMap<>();

  private final Map<Integer, Long> highestRetractedVersions = new HashMap<>();
  private List<ColumnDefinition> columns = List.of();

  MergeModel(Variant variant, SplittableRandom random) {
    this.variant = variant;
    this.random = random;
  }

  /** Returns the table options, with random aggregates. */
  Map<String, String> createOptions(List<ColumnDefinition> tableColumns) {
    columns = tableColumns;
    Map<String, String> options = new HashMap<>();
    options.put(
        "merge_rule",
        switch (variant) {
          case VERSION -> "version";
          case PARTIAL_UPDATE, PARTIAL_UPDATE_WITH_VERSION -> "partial_update";
          case FIRST_ROW -> "first_row";
          case AGGREGATION -> "aggregation";
        });
    if (hasVersion()) {
      options.put("version_column", columns.getFirst().name());
    }
    if (variant == Variant.AGGREGATION) {
      List<String> functions = List.of("min", "max", "last_non_null", "sum", "sum");
      for (int index : List.of(0, columns.size() - 2, columns.size() - 1)) {
        aggregates.put(index, functions.get(random.nextInt(index == columns.size() - 2 ? 3 : 5)));
        options.put("aggregate." + columns.get(index).name(), aggregates.get(index));
      }
    }
    return options;
  }

  private boolean hasVersion() {
    return variant == Variant.VERSION || variant == Variant.PARTIAL_UPDATE_WITH_VERSION;
  }

  /** Gives the writes of one commit a mode, and numbers that grow slowly, with many ties. */
  List<Write> addInputs(List<Write> writes, long time) {
    List<Integer> fieldIds = new ArrayList<>();
    for (ColumnDefinition column : columns) {
      if (!column.isNullable() || random.nextBoolean()) {
        fieldIds.add(column.fieldId());
      }
    }
    boolean isPartial =
        variant == Variant.PARTIAL_UPDATE || variant == Variant.PARTIAL_UPDATE_WITH_VERSION;
    WriteMode mode =
        random.nextInt(10) == 0
            ? WriteMode.VERBATIM
            : new WriteMode(
                false,
                isPartial ? fieldIds : null,
                (isPartial || hasVersion()) && random.nextBoolean());
    return writes.stream()
        .map(write ->
            new Write(
                write.key(), write.value(), new Input(time / 400 + random.nextInt(-4, 2), mode)))
        .toList();
  }

  /** Completes the last-write row of {@code write}. */
  void applyInput(Write write, List<Object> row) {
    row.set(0, write.input().number());
    for (int index = 0; index < row.size(); index++) {
      if (!write.input().mode().setsColumn(columns.get(index).fieldId())) {
        row.set(index, null);
      }
    }
  }

  long getRowId(List<Object> row) {
    return rowIds.computeIfAbsent(
        row,
        _ -> {
          rows.add(row);
          return rows.size() - 1L;
        });
  }

  long countVersionedTombstones() {
    return deleteVersions.values().stream().filter(version -> version != Long.MIN_VALUE).count();
  }

  int getTombstoneCount() {
    return deleteVersions.size();
  }

  /** Adds the effect of a write, if it has one, to the earlier {@code netWrites} of its commit. */
  void applyWrite(
      Write write, List<Object> row, Map<Integer, Long> storedIds, Map<Integer, Long> netWrites) {
    Long oldId = (netWrites.containsKey(write.key()) ? netWrites : storedIds).get(write.key());
    List<Object> oldRow = oldId == null ? null : rows.get(oldId.intValue());
    WriteMode mode = write.input().mode();
    long version = write.input().number();
    if (hasVersion()) {
      boolean isLate =
          oldRow != null
              ? version < (Long) oldRow.getFirst()
              : version <= deleteVersions.getOrDefault(write.key(), Long.MIN_VALUE);
      if (isLate && !mode.isVerbatim() && !pendingRetractions.containsKey(write.key())) {
        return;
      }
      deleteVersions.compute(write.key(), (_, _) -> write.value() == null ? version : null);
    }
    pendingRetractions.remove(write.key());
    if (write.value() == null && mode.isRetracting()) {
      pendingRetractions.put(write.key(), write.input());
      highestRetractedVersions.merge(write.key(), version, Math::max);
      netWrites.put(write.key(), oldId);
    } else if (write.value() == null) {
      netWrites.put(write.key(), null);
    } else if (oldRow == null || mode.isVerbatim()) {
      netWrites.put(write.key(), getRowId(row));
    } else if (variant != Variant.FIRST_ROW) {
      List<Object> merged = new ArrayList<>();
      for (int index = 0; index < row.size(); index++) {
        merged.add(
            aggregates.containsKey(index)
                ? aggregateValues(aggregates.get(index), oldRow.get(index), row.get(index))
                : (mode.setsColumn(columns.get(index).fieldId()) ? row : oldRow).get(index));
      }
      netWrites.put(write.key(), getRowId(merged));
    }
  }

  /** Clears or deletes the rows whose last write in the commit was a retraction. */
  void finishCommit(Map<Integer, Long> netWrites) {
    pendingRetractions.forEach((key, input) -> {
      Long oldId = netWrites.get(key);
      List<Object> row = oldId == null ? null : clearValues(rows.get(oldId.intValue()), input);
      if (hasVersion()) {
        deleteVersions.compute(key, (_, _) -> row == null ? Long.MIN_VALUE : null);
        if (row != null) {
          row.set(0, highestRetractedVersions.get(key));
        }
      }
      netWrites.put(key, row == null ? null : getRowId(row));
    });
    pendingRetractions.clear();
    highestRetractedVersions.clear();
  }

  /** Returns the row without the values of the retraction's columns, or null if none remains. */
  private List<Object> clearValues(List<Object> oldRow, Input retraction) {
    List<Object> row = new ArrayList<>(oldRow);
    boolean hasOtherValue = false;
    for (int index = hasVersion() ? 1 : 0; index < row.size(); index++) {
      ColumnDefinition column = columns.get(index);
      if (!retraction.mode().setsColumn(column.fieldId())) {
        hasOtherValue |= row.get(index) != null;
      } else if (index == 0 || index >= row.size() - 2) {
        if (!column.isNullable()) {
          return null;
        }
        row.set(index, null);
      }
    }
    return hasOtherValue ? row : null;
  }

  @SuppressWarnings("unchecked")
  private static Object aggregateValues(String function, Object stored, Object incoming) {
    if (stored == null || incoming == null) {
      return stored == null ? incoming : stored;
    }
    int order = ((Comparable<Object>) incoming).compareTo(stored);
    return switch (function) {
      case "min" -> order < 0 ? incoming : stored;
      case "max" -> order > 0 ? incoming : stored;
      case "sum" ->
          stored instanceof BigDecimal decimal
              ? decimal.add((BigDecimal) incoming)
              : (Object) ((Long) stored + (Long) incoming);
      default -> incoming;
    };
  }
}
