package io.foldlake.flink.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;

/**
 * The operators whose changes reach a sink without an aggregation in between. It finds those for
 * which Flink derives a changelog that does not fold to the query's result. A sink sees no logical
 * plan, so it reads their descriptions, which are those of {@code EXPLAIN}.
 */
final class UpstreamPlan {
  /** These operators request the before-images that they need, and emit changes of their own. */
  private static final Pattern BOUNDARY =
      Pattern.compile("^(\\w*Aggregate|Rank|SortLimit|Limit|Deduplicate|SinkMaterializer)\\(");

  private static final String EQUALITY = "\\([\\w$]+ = [\\w$]+\\)";
  private static final Pattern EQUI_JOIN =
      Pattern.compile("where=\\[(%1$s|\\(%1$s( AND %1$s)+\\))]".formatted(EQUALITY));
  private static final Pattern DROPPING_EXPANSION =
      Pattern.compile(
          "^((Lookup|Temporal)Join\\(.*joinType=\\[InnerJoin]|Correlate\\(.*joinType=\\[INNER])");
  private static final Pattern DERIVED_UPDATES =
      Pattern.compile("^((Multi)?Join\\(|DropUpdateBefore)");
  private static final Pattern RANK_COLUMN = Pattern.compile("\\bw\\d+\\$o\\d+");

  /** From the sink to the sources, without the id that Flink puts before each. */
  private final List<String> descriptions = new ArrayList<>();

  UpstreamPlan(Transformation<?> input) {
    collectDescriptions(input);
  }

  private void collectDescriptions(Transformation<?> step) {
    String description =
        Objects.requireNonNullElse(step.getDescription(), "").replaceFirst("^\\[\\d+]:", "");
    descriptions.add(description);
    if (!BOUNDARY.matcher(description).find()) {
      step.getInputs().forEach(this::collectDescriptions);
    }
  }

  /** Returns whether Flink reduces several rows of a key to one, as for {@code ON CONFLICT}. */
  boolean hasMaterializer() {
    return descriptions.stream().anyMatch(step -> step.startsWith("SinkMaterializer("));
  }

  /** Returns whether Flink keeps an upsert stream in state, and drops deletes of unknown keys. */
  boolean hasNormalizer() {
    return descriptions.stream().anyMatch(step -> step.startsWith("ChangelogNormalize("));
  }

  /** Returns whether the plan computes updates, or reads a stream that has before-images. */
  boolean hasDerivedUpdates() {
    return descriptions.stream()
        .anyMatch(step -> BOUNDARY.matcher(step).find() || DERIVED_UPDATES.matcher(step).find());
  }

  /** Finds a join that can drop an after-image, for which Flink requests no before-image. */
  Optional<String> findFilteringJoin() {
    return descriptions.stream()
        .filter(step ->
            step.startsWith("Join(")
                ? !EQUI_JOIN.matcher(step).find()
                : DROPPING_EXPANSION.matcher(step).find())
        .findFirst();
  }

  /**
   * Finds a Top-N that emits its changes by rank, although the rank is not part of the key. A row
   * that moves is then written at its new rank before it is retracted at its old one.
   *
   * @param keyIndexes the indexes of the primary key in the sink's rows
   */
  Optional<String> findRankOutsideKey(List<Integer> keyIndexes) {
    Optional<String> rank =
        descriptions.stream()
            .filter(step -> step.startsWith("Rank(") && !step.contains("rankEnd=1]"))
            .filter(step -> RANK_COLUMN.matcher(step).find() || !step.contains("rankStart=1,"))
            .findFirst();
    if (rank.isEmpty()) {
      return rank;
    }
    List<String> columns =
        descriptions.stream()
            .filter(step -> step.contains("select=["))
            .findFirst()
            .map(UpstreamPlan::parseSelectedColumns)
            .orElse(List.of());
    return rank.filter(unused ->
        keyIndexes.stream()
            .noneMatch(
                index -> index < columns.size() && RANK_COLUMN.matcher(columns.get(index)).find()));
  }

  /** Splits the list after {@code select=} at the commas outside parentheses and literals. */
  private static List<String> parseSelectedColumns(String description) {
    List<String> columns = new ArrayList<>();
    int start = description.indexOf("select=[") + "select=[".length();
    int depth = 0;
    boolean isInLiteral = false;
    for (int index = start; index < description.length() && depth >= 0; index++) {
      char character = description.charAt(index);
      isInLiteral ^= character == '\'';
      if (!isInLiteral) {
        depth += "([".indexOf(character) >= 0 ? 1 : ")]".indexOf(character) >= 0 ? -1 : 0;
        if (depth < 0 || (depth == 0 && character == ',')) {
          columns.add(description.substring(start, index));
          start = index + 1;
        }
      }
    }
    return columns;
  }
}
