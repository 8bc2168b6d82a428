package io.foldlake.flink.sink;

import io.foldlake.flink.source.ScanIdentity;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.checkpoint.ListCheckpointed;
import org.apache.flink.streaming.api.operators.ProcessOperator;
import org.apache.flink.streaming.api.operators.SimpleUdfStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamFilter;
import org.apache.flink.streaming.api.operators.StreamFlatMap;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;

/**
 * Which operators have state, and what that state depends on. An operator is stateful unless it is
 * known not to be. The texts are hashed into uids, so a change of them needs a migration.
 */
final class OperatorIdentity {
  /** The planner's node id in a name or description, which counts the nodes of a process. */
  private static final Pattern NODE_ID = Pattern.compile("^\\[\\d+]:|\\[\\d+]$");

  /** The numbers of anonymous tables and correlation variables, which count those of a session. */
  private static final Pattern COUNTERS = Pattern.compile("\\$\\d+(?=\\*)|(?<=\\$cor)\\d+");

  /** A lookup's timeout, capacity and retries, and hints. */
  private static final Pattern TUNING =
      Pattern.compile(
          ", \\d+ms, \\d+(?=])|, retry=\\[[^\\]]*]|, (stateTtl|join)Hints=\\[\\[\\[.*?]]]");

  private static final Pattern SCANNED_TABLE =
      Pattern.compile("^TableSourceScan\\(table=\\[\\[([^,]*, [^,]*, [^,\\]]*)");
  private static final Pattern SCANNED_COLUMNS =
      Pattern.compile(", (project|metadata|fields)=\\[[^\\]]*]");
  private static final List<Class<?>> FUNCTION_OPERATORS =
      List.of(StreamMap.class, StreamFilter.class, StreamFlatMap.class, ProcessOperator.class);

  private OperatorIdentity() {}

  static String removeCounters(String name) {
    return COUNTERS.matcher(NODE_ID.matcher(name).replaceAll("")).replaceAll("");
  }

  static boolean isStateless(PlanNode node) {
    return keepsColumnValues(node)
        || node.isStateless()
        || node.hasKind("Correlate", "Expand", "LocalGroupAggregate", "PythonCalc");
  }

  /** Returns whether the state after this operator is the same without it, as far as is known. */
  static boolean keepsColumnValues(PlanNode node) {
    Transformation<?> step = node.getTransformation();
    return node.getInputs().size() == 1
        && (!(step instanceof PhysicalTransformation)
            || node.isWatermarkAssigner()
            || node.isForwarding()
            || node.isColumnSelection()
            || node.hasKind("DropUpdateBefore", "DataStreamToTable", "TableToDataStream")
            || (!isPlanned(step) && isStatelessFunction(step)));
  }

  /** Without table.exec.simplify-operator-name-enabled, the name is the description. */
  private static boolean isPlanned(Transformation<?> step) {
    String description = step.getDescription();
    return description != null
        && (NODE_ID.matcher(description).lookingAt() || description.equals(step.getName()));
  }

  @SuppressWarnings("deprecation") // Flink still restores a ListCheckpointed.
  private static boolean isStatelessFunction(Transformation<?> step) {
    return step instanceof OneInputTransformation<?, ?> operator
        && operator.getStateKeySelector() == null
        && operator.getOperatorFactory() instanceof SimpleUdfStreamOperatorFactory<?> factory
        && FUNCTION_OPERATORS.contains(factory.getOperator().getClass())
        && !(factory.getUserFunction() instanceof CheckpointedFunction
            || factory.getUserFunction() instanceof ListCheckpointed);
  }

  /** Any other operator stores or forwards whole rows, or refers to columns by index. */
  static boolean refersToColumnsByName(PlanNode node) {
    return node.isAggregate() || node.isCalc() || keepsColumnValues(node);
  }

  /** Returns the table of a source, and of any other operator what it computes. */
  static String describeOperator(PlanNode node) {
    Transformation<?> step = node.getTransformation();
    String description = node.getDescription();
    // That of a DataStream operator can have the class name of a lambda, which differs by process.
    if (!isPlanned(step)) {
      return OperatorUids.needsUid(step) ? removeCounters(step.getName()) : "";
    }
    Matcher table = SCANNED_TABLE.matcher(description);
    if (table.find()) {
      return node.findScan().map(ScanIdentity::tableId).orElse(removeCounters(table.group(1)));
    }
    return removeCounters(TUNING.matcher(description).replaceAll(""));
  }

  /** Returns what distinguishes the sources of a table that the planner does not merge. */
  static String describeScanVariant(PlanNode source) {
    return source
        .findScan()
        .map(scan -> scan.consumer() + "/" + scan.filterHash())
        .orElse(
            isPlanned(source.getTransformation())
                ? removeCounters(SCANNED_COLUMNS.matcher(source.getDescription()).replaceAll(""))
                : "");
  }

  static String getConsumer(PlanNode node) {
    return node.findScan().map(ScanIdentity::consumer).orElse("");
  }

  /**
   * Returns whether a reader that joins this stateful operator later misses a part of its result.
   * The start position of another connector's source is unknown, so that counts too.
   */
  static boolean emitsEarlierRows(PlanNode node) {
    return !node.getInputs().isEmpty()
        || node.findScan().map(ScanIdentity::startsWithScan).orElse(true);
  }

  /** Returns {@code node} and the operators before it, if they are stateful. */
  static List<PlanNode> listStatefulOperators(PlanNode node) {
    return node.listTransformations().stream()
        .map(PlanNode::new)
        .filter(operator -> !isStateless(operator))
        .toList();
  }

  /** Returns the last stateful operator on each path to {@code node}. */
  static List<PlanNode> listLastStatefulOperators(PlanNode node) {
    return isStateless(node)
        ? node.getInputs().stream()
            .flatMap(input -> listLastStatefulOperators(input).stream())
            .toList()
        : List.of(node);
  }
}
