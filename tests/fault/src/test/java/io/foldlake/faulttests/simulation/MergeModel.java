package io.foldlake.faulttests.simulation;

import io.foldlake.table.metadata.MergeOptions.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Applies a merge rule one operation at a time. Under a rule other than last write the table has
 * the further column {@code number}: the version, the sum, or the column that a partial update can
 * omit. The history then shows a row as {@code value#number}.
 */
final class MergeModel {
  static final String NUMBER_COLUMN = "number";

  private final Rule rule;
  private final Map<Long, Long> deleteVersions = new TreeMap<>();
  private final Map<String, String> predecessors = new TreeMap<>();

  MergeModel(Rule rule) {
    this.rule = rule;
  }

  /** Returns last write for half of all seeds, and each other rule for an eighth. */
  static Rule chooseRule(long seed) {
    return switch (Math.floorMod(seed, 8)) {
      case 0 -> Rule.VERSION;
      case 2 -> Rule.PARTIAL_UPDATE;
      case 4 -> Rule.FIRST_ROW;
      case 6 -> Rule.AGGREGATION;
      default -> Rule.LAST_WRITE;
    };
  }

  static Map<String, String> createOptions(Rule rule) {
    String name = rule.name().toLowerCase(Locale.ROOT);
    return switch (rule) {
      case VERSION -> Map.of("merge_rule", name, "version_column", NUMBER_COLUMN);
      case AGGREGATION -> Map.of("merge_rule", name, "aggregate." + NUMBER_COLUMN, "sum");
      default -> Map.of("merge_rule", name);
    };
  }

  static String formatRow(String value, Long number) {
    return value + "#" + number;
  }

  static String parseValue(String row) {
    return row.split("#", -1)[0];
  }

  private static Long parseNumber(String row) {
    return row.endsWith("#null") ? null : Long.valueOf(row.substring(row.indexOf('#') + 1));
  }

  /** Returns the new row of each key that a commit writes in {@code state}, or null for none. */
  Map<Long, String> applyOperations(List<History.Operation> operations, Map<Long, String> state) {
    Map<Long, String> newRows = new TreeMap<>();
    Set<Long> removedKeys = new HashSet<>();
    for (History.Operation operation : operations) {
      long key = operation.key();
      String oldRow = (newRows.containsKey(key) ? newRows : state).get(key);
      if (!isIgnored(operation, oldRow)) {
        newRows.put(key, operation.value() == null ? null : mergeRow(operation, oldRow));
        if (rule == Rule.VERSION && operation.value() == null) {
          deleteVersions.put(key, operation.number());
        }
        if (rule != Rule.LAST_WRITE && operation.value() == null) {
          removedKeys.add(key);
        }
      }
    }
    newRows.forEach((key, row) -> {
      if (row != null && state.containsKey(key) && !removedKeys.contains(key)) {
        predecessors.put(parseValue(row), parseValue(state.get(key)));
      }
    });
    return newRows;
  }

  /** Maps the value of each update so far to that of the row that it updated. */
  Map<String, String> getPredecessors() {
    return predecessors;
  }

  private boolean isIgnored(History.Operation operation, String oldRow) {
    return switch (rule) {
      case VERSION ->
          oldRow != null
              ? operation.number() < parseNumber(oldRow)
              : operation.number() <= deleteVersions.getOrDefault(operation.key(), Long.MIN_VALUE);
      case FIRST_ROW -> oldRow != null && operation.value() != null;
      default -> false;
    };
  }

  private String mergeRow(History.Operation operation, String oldRow) {
    if (rule == Rule.LAST_WRITE) {
      return operation.value();
    }
    Long oldNumber = oldRow == null ? null : parseNumber(oldRow);
    Long number = operation.number();
    if (number == null) {
      number = oldNumber;
    } else if (rule == Rule.AGGREGATION && oldNumber != null) {
      number = Math.addExact(oldNumber, number);
    }
    return formatRow(operation.value(), number);
  }
}
