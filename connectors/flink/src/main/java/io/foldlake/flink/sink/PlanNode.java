package io.foldlake.flink.sink;

import io.foldlake.flink.SerializedFields;
import io.foldlake.flink.source.ScanIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.InputFormatOperatorFactory;
import org.apache.flink.streaming.api.operators.UdfStreamOperatorFactory;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.TimestampsAndWatermarksTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.table.runtime.operators.rank.RetractableTopNFunction;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;

/**
 * An operator of the query that a sink writes. A sink sees no logical plan, so this reads the
 * operator's description, which is that of {@code EXPLAIN}, also in a compiled plan.
 */
final class PlanNode {
  /** The result of {@link #traceColumn} for a column that is not one of the first input. */
  static final int DERIVED_COLUMN = -1;

  private static final Pattern KIND = Pattern.compile("^(\\w+)([(\\[]|$)");
  private static final Pattern NO_OFFSET =
      Pattern.compile("rankRange=\\[(rankStart=1,|rankEnd=)|offset=\\[0]");
  private static final Pattern INTEGER_CAST =
      Pattern.compile(
          "CAST\\((.+) AS (TINYINT|SMALLINT|INTEGER|BIGINT|VARCHAR\\(2147483647\\)[^()]*)\\)");

  /** These operators pass on every change with the same columns. */
  private static final List<String> FORWARDING_KINDS =
      List.of(
          "Exchange",
          "MiniBatchAssigner",
          "WatermarkAssigner",
          "WatermarkTimestampAssigner",
          "StreamRecordTimestampInserter");

  /** The expressions of a {@code Calc}, and the text of its description after them. */
  private record Projection(List<String> expressions, String remainder) {
    boolean isUnconditional() {
      return remainder.equals(")");
    }
  }

  private final Transformation<?> transformation;
  private final String description;

  PlanNode(Transformation<?> transformation) {
    this.transformation = transformation;
    description =
        Objects.requireNonNullElse(transformation.getDescription(), "")
            .replaceFirst("^\\[\\d+]:", "");
  }

  String getDescription() {
    return description;
  }

  Transformation<?> getTransformation() {
    return transformation;
  }

  /** Returns an empty result unless this is a Foldlake source. */
  Optional<ScanIdentity> findScan() {
    return transformation instanceof SourceTransformation<?, ?, ?> scan
        ? ScanIdentity.findIdentity(scan.getSource())
        : Optional.empty();
  }

  boolean isFoldlakeScan() {
    return findScan().isPresent();
  }

  /** Returns the operator's name in a plan, or an empty string if it has none. */
  String getKind() {
    if (transformation instanceof PartitionTransformation) {
      return "Exchange";
    }
    if (transformation instanceof UnionTransformation) {
      return "Union";
    }
    Matcher kind = KIND.matcher(description);
    return kind.find() ? kind.group(1) : "";
  }

  boolean hasKind(String... kinds) {
    return List.of(kinds).contains(getKind());
  }

  /** Returns whether the query begins here, with a table or a DataStream. */
  boolean isSource() {
    boolean isConnectorOperator = description.isEmpty() && getKind().isEmpty();
    return isConnectorOperator
        || hasKind("TableSourceScan", "DataStreamToTable", "SourceConversion")
        || transformation.getInputs().isEmpty();
  }

  boolean isForwarding() {
    return FORWARDING_KINDS.contains(getKind());
  }

  boolean isStateless() {
    return isForwarding() || hasKind("Calc", "ConstraintEnforcer", "DropUpdateBefore", "Union");
  }

  boolean isWatermarkAssigner() {
    return hasKind("WatermarkAssigner")
        || transformation instanceof TimestampsAndWatermarksTransformation;
  }

  boolean isAggregate() {
    return getKind().endsWith("Aggregate");
  }

  boolean isGroupAggregate() {
    return hasKind("GroupAggregate", "GlobalGroupAggregate", "PythonGroupAggregate");
  }

  boolean isTopN() {
    return hasKind("Rank", "SortLimit", "Limit");
  }

  /** Returns whether this Top-N appends the rank to the columns of its input. */
  boolean hasRankColumn() {
    return getColumnNames().size() > getInputs().get(0).getColumnNames().size();
  }

  /** Returns whether this Top-N starts after rank 1. */
  boolean hasOffset() {
    return !NO_OFFSET.matcher(description).find();
  }

  /** Returns whether this is a Top-N whose input can retract rows. */
  boolean isRetractableTopN() {
    return transformation instanceof OneInputTransformation<?, ?> operator
        && operator.getOperatorFactory() instanceof UdfStreamOperatorFactory<?> factory
        && factory.getUserFunction() instanceof RetractableTopNFunction;
  }

  /** Returns whether this is a materializer that finds a retracted row by all its columns. */
  boolean isMultisetMaterializer() {
    return hasKind("SinkMaterializer") && hasFieldValue("hasUpsertKey", "false");
  }

  /** Returns whether the operator requests the input that it needs, and emits its own changes. */
  boolean computesUpdates() {
    return isAggregate() || isTopN() || hasKind("Deduplicate");
  }

  /** Returns whether a field of the runtime operator, or of an object in it, has this value. */
  boolean hasFieldValue(String fieldName, String value) {
    return transformation instanceof OneInputTransformation<?, ?> operator
        && SerializedFields.findValues(operator.getOperatorFactory(), fieldName).stream()
            .anyMatch(found -> value.equals(String.valueOf(found)));
  }

  /** Returns the transformations of this operator and of all before it. */
  List<Transformation<?>> listTransformations() {
    return transformation.getTransitivePredecessors().stream()
        .<Transformation<?>>map(ChangeOrder::skipPartitioner)
        .distinct()
        .toList();
  }

  boolean isUnbounded() {
    return listTransformations().stream().anyMatch(PlanNode::isUnboundedSource);
  }

  /** An input format, such as that of VALUES, ends although Flink declares it unbounded. */
  static boolean isUnboundedSource(Transformation<?> step) {
    return step instanceof WithBoundedness source
        && source.getBoundedness() == Boundedness.CONTINUOUS_UNBOUNDED
        && !(step instanceof LegacySourceTransformation<?> legacy
            && legacy.getOperatorFactory() instanceof InputFormatOperatorFactory);
  }

  List<PlanNode> getInputs() {
    return transformation.getInputs().stream()
        .map(ChangeOrder::skipPartitioner)
        .map(PlanNode::new)
        .toList();
  }

  /** Returns whether this operator or any before it satisfies {@code predicate}. */
  boolean containsNode(Predicate<PlanNode> predicate) {
    return predicate.test(this)
        || getInputs().stream().anyMatch(input -> input.containsNode(predicate));
  }

  List<String> getColumnNames() {
    return transformation.getOutputType() instanceof InternalTypeInfo<?> type
        ? type.toRowType().getFieldNames()
        : List.of();
  }

  /** Returns whether this is a {@code Calc} that drops no row. */
  boolean isProjection() {
    return isCalc() && parseProjection().isUnconditional();
  }

  /** Returns whether this is a {@code Calc} that only omits or reorders columns. */
  boolean isColumnSelection() {
    return hasKind("Calc")
        && isProjection()
        && parseProjection().expressions().equals(getColumnNames());
  }

  /** Returns whether this constraint enforcer drops a row with a null instead of failing. */
  boolean dropsNulls() {
    return hasFieldValue("enforcementStrategy", "DROP");
  }

  boolean isCalc() {
    return hasKind("Calc", "AsyncCalc", "PythonCalc");
  }

  /** Returns the index of an output column in the first input, or {@link #DERIVED_COLUMN}. */
  int traceColumn(int columnIndex) {
    if (columnIndex == DERIVED_COLUMN) {
      return DERIVED_COLUMN;
    }
    List<String> inputColumns = getInputs().get(0).getColumnNames();
    if (isCalc()) {
      List<String> expressions = parseProjection().expressions();
      if (columnIndex >= expressions.size()) {
        return DERIVED_COLUMN;
      }
      return inputColumns.indexOf(removeCasts(expressions.get(columnIndex)));
    }
    boolean beginsWithInputColumns =
        isForwarding()
            || isTopN()
            || hasKind("ConstraintEnforcer", "SinkMaterializer", "Union")
            || hasKind("Join", "LookupJoin", "TemporalJoin", "Correlate");
    return beginsWithInputColumns && columnIndex < inputColumns.size()
        ? columnIndex
        : DERIVED_COLUMN;
  }

  private static String removeCasts(String expression) {
    Matcher cast = INTEGER_CAST.matcher(expression);
    return cast.matches() ? removeCasts(cast.group(1)) : expression;
  }

  /** Splits {@code select=[a, (b + 1) AS c]} at the column names, which can have any character. */
  private Projection parseProjection() {
    List<String> names = getColumnNames();
    List<String> expressions = new ArrayList<>();
    String remainder = description.replaceFirst("^\\w+\\(select=\\[", "");
    for (String name : names) {
      String suffix = name + (expressions.size() == names.size() - 1 ? "]" : ", ");
      int aliasIndex = remainder.indexOf(" AS " + suffix);
      if (remainder.startsWith(suffix)) {
        expressions.add(name);
        remainder = remainder.substring(suffix.length());
      } else if (aliasIndex >= 0) {
        expressions.add(remainder.substring(0, aliasIndex));
        remainder = remainder.substring(aliasIndex + " AS ".length() + suffix.length());
      } else {
        break;
      }
    }
    return new Projection(expressions, remainder);
  }
}
