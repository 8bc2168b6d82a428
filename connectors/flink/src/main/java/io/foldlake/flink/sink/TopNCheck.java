package io.foldlake.flink.sink;

import java.util.List;
import org.apache.flink.table.api.ValidationException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the forms of a Top-N of updating rows that are wrong even with before-images.
 *
 * <p>With its rank or an offset, such a Top-N emits a row at its new rank before it retracts the
 * row at its old one. That is exact only for a consumer that counts rows, or has the rank in its
 * key. With an offset and without its rank, it also modifies the rows in its state, and then misses
 * their retractions.
 */
final class TopNCheck {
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

  private static boolean isTop1(PlanNode node) {
    return node.getDescription().contains("rankRange=[rankStart=1, rankEnd=1]");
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
