package io.foldlake.flink.sink;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.table.data.RowData;

/**
 * Removes {@code ChangelogNormalize} from a copy of an upsert stream. Flink adds it for the sink's
 * before-images, which a copy does not need, and it drops the deletes of keys outside its state.
 */
final class UpsertCopy {
  private static final Pattern UNCONDITIONAL_NORMALIZER =
      Pattern.compile("ChangelogNormalize\\(key=\\[([^\\]]+)]\\)");

  private UpsertCopy() {}

  /**
   * Returns {@code step} without the normalizer, if only projections follow it and its key has
   * {@code keyColumnCount} columns. A further column in the sink's key would need before-images.
   */
  static Optional<Transformation<RowData>> removeNormalizer(
      Transformation<RowData> step, int keyColumnCount) {
    PlanNode node = new PlanNode(step);
    Matcher normalizer = UNCONDITIONAL_NORMALIZER.matcher(node.getDescription());
    if (normalizer.matches()) {
      return normalizer.group(1).split(", ", -1).length == keyColumnCount
              && node.getInputs().get(0).hasKind("Exchange")
          ? Optional.of(getInput(getInput(step)))
          : Optional.empty();
    }
    boolean keepsEveryRow =
        (node.hasKind("Calc") && node.isProjection())
            || node.hasKind("StreamRecordTimestampInserter")
            || (node.hasKind("ConstraintEnforcer") && !node.dropsNulls());
    return keepsEveryRow
        ? removeNormalizer(getInput(step), keyColumnCount).map(input -> copyOperator(step, input))
        : Optional.empty();
  }

  @SuppressWarnings("unchecked")
  private static Transformation<RowData> getInput(Transformation<RowData> step) {
    return (Transformation<RowData>) step.getInputs().get(0);
  }

  private static Transformation<RowData> copyOperator(
      Transformation<RowData> step, Transformation<RowData> input) {
    @SuppressWarnings("unchecked")
    var operator = (OneInputTransformation<RowData, RowData>) step;
    Transformation<RowData> copy =
        new OneInputTransformation<>(
            input,
            step.getName(),
            operator.getOperatorFactory(),
            step.getOutputType(),
            input.getParallelism(),
            input.isParallelismConfigured());
    copy.setDescription(step.getDescription());
    copy.setUid(step.getUid());
    return copy;
  }
}
