package io.foldlake.flink.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.table.api.ValidationException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the forms of a Top-N of updating rows that are wrong even with before-images.
 *
 * <p>With its rank or an offset, such a Top-N emits a row at its new rank before it retracts the
 * row at its old one. That is exact only for a consumer that counts rows, or has the rank in its
 * key. With an offset and without its rank, it also modifies the rows in its state, and then misses
 * their retractions.
 *
 * <p>A Top-1 by a monotonic aggregate ignores an update that leaves the sort key unchanged.
 */
final class TopNCheck {
  /** The group has the indexes of the input's upsert key. */
  private static final Pattern UPDATE_FAST_STRATEGY =
      Pattern.compile("strategy=\\[UpdateFastStrategy\\[([\\d,]*)]");

  private final String tableName;
  private final List<String> primaryKey;

  TopNCheck(String tableName, List<String> primaryKey) {
    this.tableName = tableName;
    this.primaryKey = primaryKey;
  }

  /**
   * Checks {@code node} and its inputs.
   *
   * @param keyIndexes output columns that are known to be in the key by which the consumer of
   *     {@code node} identifies a row, or null if it compares whole rows
   */
  void checkNode(PlanNode node, @Nullable List<Integer> keyIndexes) {
    if (node.isSource()) {
      return;
    }
    if (node.isRetractableTopN()) {
      checkTopN(node, keyIndexes);
    }
    Matcher updatableTopN = UPDATE_FAST_STRATEGY.matcher(node.getDescription());
    if (node.isTopN() && isTop1(node) && updatableTopN.find()) {
      checkUpdatableTop1(node, List.of(updatableTopN.group(1).split(",")));
    }
    List<PlanNode> inputs = node.getInputs();
    for (int index = 0; index < inputs.size(); index++) {
      checkNode(inputs.get(index), deriveInputKey(node, index, keyIndexes));
    }
  }

  private void checkTopN(PlanNode node, @Nullable List<Integer> keyIndexes) {
    int rankIndex = node.getColumnNames().size() - 1;
    boolean isExact =
        node.hasRankColumn()
            ? keyIndexes == null || keyIndexes.contains(rankIndex) || isTop1(node)
            : !node.hasOffset();
    if (!isExact) {
      throw new ValidationException(
          ("Flink emits the changes of this Top-N by rank, which is not in primary_key=%s of"
                  + " table=%s; compute ROW_NUMBER() after every join and make the partition and"
                  + " the rank the key, or start at rank 1 and do not select the rank. rank=%s")
              .formatted(primaryKey, tableName, node.getDescription()));
    }
  }

  private void checkUpdatableTop1(PlanNode node, List<String> upsertKeyIndexes) {
    PlanNode input = node.getInputs().get(0);
    List<String> columns = input.getColumnNames();
    List<String> unsortedColumns = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      boolean isSorted =
          Pattern.compile("(orderBy=\\[|SC, )" + Pattern.quote(columns.get(index)) + " (ASC|DESC)")
              .matcher(node.getDescription())
              .find();
      if (isSorted && isRowCount(input, index)) {
        return;
      }
      if (!isSorted && !upsertKeyIndexes.contains(Integer.toString(index))) {
        unsortedColumns.add(columns.get(index));
      }
    }
    if (!unsortedColumns.isEmpty()) {
      throw new ValidationException(
          "Flink would not update columns=%s of this Top-1 in table=%s; append them to its ORDER BY. rank=%s"
              .formatted(unsortedColumns, tableName, node.getDescription()));
    }
  }

  /** Returns whether a column is the COUNT(*) of a group, which every update changes. */
  private static boolean isRowCount(PlanNode node, int columnIndex) {
    if (columnIndex == PlanNode.DERIVED_COLUMN) {
      return false;
    }
    if (node.isForwarding() || node.isCalc()) {
      return isRowCount(node.getInputs().get(0), node.traceColumn(columnIndex));
    }
    String name = Pattern.quote(node.getColumnNames().get(columnIndex));
    return node.isAggregate()
        && Pattern.compile("COUNT\\((\\*|count1\\$\\d+)\\) AS " + name + "[,\\]]")
            .matcher(node.getDescription())
            .find()
        && !node.containsNode(step ->
            step.hasKind("LocalGroupAggregate")
                && step.getDescription().contains("COUNT(*) FILTER"));
  }

  private static boolean isTop1(PlanNode node) {
    return node.getDescription().contains("rankRange=[rankStart=1, rankEnd=1]")
        || node.getDescription().contains("offset=[0], fetch=[1]");
  }

  private static @Nullable List<Integer> deriveInputKey(
      PlanNode node, int inputIndex, @Nullable List<Integer> keyIndexes) {
    if (node.isAggregate()
        || node.isMultisetMaterializer()
        || (node.isRetractableTopN() && isTop1(node))) {
      return null;
    }
    if (!hasNoInputKey(node, inputIndex)) {
      return List.of();
    }
    if (keyIndexes == null) {
      return null;
    }
    return inputIndex == 0 || node.hasKind("Union")
        ? keyIndexes.stream().map(node::traceColumn).toList()
        : List.of();
  }

  /** The allow list of the operators that do not identify their input's rows by a key. */
  private static boolean hasNoInputKey(PlanNode node, int inputIndex) {
    if (node.hasKind("Join")) {
      return node.getDescription()
          .contains((inputIndex == 0 ? "left" : "right") + "InputSpec=[NoUniqueKey]");
    }
    return node.isForwarding()
        || node.isCalc()
        || node.isRetractableTopN()
        || node.hasKind("ConstraintEnforcer", "SinkMaterializer", "Union", "Expand")
        || node.hasKind("LookupJoin", "Correlate");
  }
}
