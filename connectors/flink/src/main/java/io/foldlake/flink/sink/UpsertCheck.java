package io.foldlake.flink.sink;

import java.util.List;
import java.util.regex.Pattern;
import org.apache.flink.table.api.ValidationException;

/**
 * Refuses a plan in which updates without before-images reach an operator that is not known to be
 * exact without them. The sink requests before-images by default, so such a plan has the hint
 * {@code sink.before-images=false}. A compiled plan omits that hint of a temporary table.
 */
final class UpsertCheck {
  private static final String EQUALITY = "\\([\\w$]+ = [\\w$]+\\)";
  private static final Pattern INNER_EQUI_JOIN =
      Pattern.compile(
          "^Join\\(joinType=\\[InnerJoin], where=\\[(%1$s|\\(%1$s( AND %1$s)+\\))], select="
              .formatted(EQUALITY));

  private final String tableName;

  UpsertCheck(String tableName) {
    this.tableName = tableName;
  }

  /**
   * Checks {@code node} and its inputs, and returns whether its updates lack before-images.
   *
   * @param keyIndexes the output columns that decide to which key of the sink a row is written, if
   *     to any
   * @param areUpsertsRequested whether a source can omit before-images, which a plan does not show
   */
  boolean checkNode(PlanNode node, List<Integer> keyIndexes, boolean areUpsertsRequested) {
    if (node.hasKind("DropUpdateBefore")) {
      return true;
    }
    if (node.isSource()) {
      return areUpsertsRequested || UpsertSources.isUpsertSource(node);
    }
    boolean choosesChangelogMode = node.computesUpdates() || node.hasKind("ChangelogNormalize");
    List<Integer> inputKeyIndexes =
        node.isCalc() && !node.isProjection()
            ? List.of(PlanNode.DERIVED_COLUMN)
            : keyIndexes.stream().map(node::traceColumn).toList();
    boolean hasUpsertInput = false;
    List<PlanNode> inputs = node.getInputs();
    for (int index = 0; index < inputs.size(); index++) {
      boolean isUpsertInput =
          checkNode(
              inputs.get(index),
              (index == 0 || node.hasKind("Union"))
                      && !node.hasKind("Join")
                      && !choosesChangelogMode
                  ? inputKeyIndexes
                  : List.of(PlanNode.DERIVED_COLUMN),
              areUpsertsRequested && !choosesChangelogMode && !node.isMultisetMaterializer());
      // A temporal join only looks up versions in its right input.
      hasUpsertInput |= isUpsertInput && (index == 0 || !node.hasKind("TemporalJoin"));
    }
    if (choosesChangelogMode) {
      boolean emitsUpserts =
          !isInsertOnly(node) && node.hasFieldValue("generateUpdateBefore", "false");
      // Its updates replace the row of a rank, whatever upsert key Flink derives.
      if (emitsUpserts && node.isTopN() && (node.hasRankColumn() || node.hasOffset())) {
        throw createRefusal(node);
      }
      return emitsUpserts;
    }
    if (hasUpsertInput && !acceptsUpserts(node, inputKeyIndexes)) {
      throw createRefusal(node);
    }
    return hasUpsertInput;
  }

  private ValidationException createRefusal(PlanNode node) {
    return new ValidationException(
        ("The query into table=%s needs before-images. Remove the hint 'sink.before-images' ="
                + " 'false', and compile a compiled plan again. operator=%s")
            .formatted(tableName, node.getDescription()));
  }

  private static boolean isInsertOnly(PlanNode node) {
    return (node.hasKind("Limit") && !node.isRetractableTopN())
        || node.getDescription().endsWith("outputInsertOnly=[true])");
  }

  /** The allow list. Flink itself requests before-images for a filter outside the upsert key. */
  private static boolean acceptsUpserts(PlanNode node, List<Integer> inputKeyIndexes) {
    String description = node.getDescription();
    return switch (node.getKind()) {
      // Upserts reach only the union with which Flink merges the statements into one table.
      case "SinkMaterializer", "Union" -> true;
      case "ConstraintEnforcer" -> !node.dropsNulls();
      // A mini-batch cancels an update against a later delete.
      case "Join" ->
          INNER_EQUI_JOIN.matcher(description).find() && !description.contains("miniBatch=[true]");
      // Flink takes the right side's key for a part of the upsert key, but an update can change it.
      case "LookupJoin", "TemporalJoin" ->
          description.contains("joinType=[LeftOuterJoin]")
              && !inputKeyIndexes.contains(PlanNode.DERIVED_COLUMN);
      default -> node.isForwarding() || node.isCalc();
    };
  }
}
