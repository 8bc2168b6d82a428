package io.foldlake.flink.sink;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.table.connector.ProviderContext;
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
   * Returns {@code step} without the normalizer, if only projections follow it and its key is the
   * columns {@code keyIndexes} of {@code step}. Any other key of the sink would need before-images.
   */
  static Optional<Transformation<RowData>> removeNormalizer(
      Transformation<RowData> step, List<Integer> keyIndexes, ProviderContext provider) {
    PlanNode node = new PlanNode(step);
    Matcher normalizer = UNCONDITIONAL_NORMALIZER.matcher(node.getDescription());
    if (normalizer.matches()) {
      return !keyIndexes.contains(PlanNode.DERIVED_COLUMN)
              && Stream.of(normalizer.group(1).split(", ", -1))
                  .map(node.getColumnNames()::indexOf)
                  .collect(Collectors.toSet())
                  .equals(Set.copyOf(keyIndexes))
              && node.getInputs().get(0).hasKind("Exchange")
          ? Optional.of(getInput(getInput(step)))
          : Optional.empty();
    }
    boolean keepsEveryRow =
        (node.hasKind("Calc") && node.isProjection())
            || node.hasKind("StreamRecordTimestampInserter")
            || (node.hasKind("ConstraintEnforcer") && !node.dropsNulls());
    return keepsEveryRow
        ? removeNormalizer(
                getInput(step), keyIndexes.stream().map(node::traceColumn).toList(), provider)
            .map(input -> copyOperator(step, input, provider.generateUid("foldlake-copy")))
        : Optional.empty();
  }

  @SuppressWarnings("unchecked")
  private static Transformation<RowData> getInput(Transformation<RowData> step) {
    return (Transformation<RowData>) ChangeOrder.skipPartitioner(step.getInputs().get(0));
  }

  private static Transformation<RowData> copyOperator(
      Transformation<RowData> step, Transformation<RowData> input, Optional<String> uidPrefix) {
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
    // Another sink can copy the same operator.
    uidPrefix.ifPresent(
        uid -> copy.setUid(uid + "-" + new PlanNode(copy).listTransformations().size()));
    return copy;
  }
}
