package io.foldlake.flink.sink;

import io.foldlake.flink.ConnectionSettings;
import io.foldlake.flink.SerializedFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;

/**
 * The operators of one sink in a plan. The planner adds sinks one by one, so a later sink of the
 * same columns replaces the input of the earlier ones: one writer must order the changes of a key.
 */
final class StatementSink {
  private final ProviderContext provider;
  private final DataStream<RowData> input;
  private final SinkSettings settings;
  private final boolean canRetract;
  private final SinkOperator writerOperator;

  /** A union of one input, which can be replaced. It is no operator, so it changes no state id. */
  private final Transformation<RowData> replaceableInput;

  private final List<Transformation<?>> operators = new ArrayList<>();
  private int copyCount;
  private boolean hasVersionReset;

  /** Lets later sinks of the plan find this one. */
  private static final class EndSink extends DiscardingSink<Void> {
    private static final long serialVersionUID = 1;

    private final transient StatementSink owner;

    EndSink(StatementSink owner) {
      this.owner = owner;
    }
  }

  StatementSink(
      ProviderContext provider,
      DataStream<RowData> input,
      SinkSettings settings,
      boolean canRetract) {
    this.provider = provider;
    this.input = input;
    this.settings = settings;
    this.canRetract = canRetract;
    writerOperator = new SinkOperator(settings, !generateWriterUid().isEmpty());
    replaceableInput = new UnionTransformation<>(List.of(input.getTransformation()));
  }

  DataStreamSink<?> addOperators(String writerName, boolean needsVersionReset) {
    DataStream<RowData> rows = new DataStream<>(input.getExecutionEnvironment(), replaceableInput);
    hasVersionReset = needsVersionReset;
    if (needsVersionReset) {
      rows = VersionResetOperator.addOperator(rows, settings);
      registerOperator(rows.getTransformation(), "foldlake-version-reset");
    }
    DataStream<Void> writer = rows.transform(writerName, Types.VOID, writerOperator);
    registerOperator(writer.getTransformation(), "foldlake-sink");
    DataStreamSink<Void> end = writer.sinkTo(new EndSink(this)).name("end");
    registerOperator(end.getTransformation(), "foldlake-end");
    copyParallelism((needsVersionReset ? rows : input).getTransformation());
    mergeStatements();
    return end;
  }

  private void registerOperator(Transformation<?> operator, String uidName) {
    operators.add(operator);
    provider.generateUid(uidName).ifPresent(operator::setUid);
  }

  /** With another parallelism, Flink would distribute the changes of a key among subtasks. */
  private void copyParallelism(Transformation<?> origin) {
    operators.forEach(operator ->
        operator.setParallelism(origin.getParallelism(), origin.isParallelismConfigured()));
  }

  private void mergeStatements() {
    // The planner creates an environment for each plan.
    List<StatementSink> sinks = new ArrayList<>();
    for (Transformation<?> step : input.getExecutionEnvironment().getTransformations()) {
      if (step instanceof SinkTransformation<?, ?> sink
          && sink.getSink() instanceof EndSink end
          && canShareKeys(end.owner.settings)) {
        sinks.add(end.owner);
      }
    }
    if (sinks.stream().noneMatch(sink -> sink.canRetract)) {
      return;
    }
    // Flink adds the sinks of a JSON plan in hash order. Their uids differ only in the node id.
    sinks.sort(
        Comparator.comparing(
            StatementSink::generateWriterUid,
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder())));
    checkSameCluster(sinks.stream().map(sink -> sink.settings.table().connection()).toList());
    resetCopyCounts(sinks);
    List<StatementMergeOperator.Statement> statements = new ArrayList<>();
    for (StatementSink sink : sinks) {
      for (Transformation<RowData> rows : sink.splitUnion(sink.input.getTransformation())) {
        statements.add(
            new StatementMergeOperator.Statement(
                rows, sink.settings.rowType(), sink.needsChainBreak(rows)));
      }
    }
    if (statements.size() == 1) {
      return;
    }
    StatementSink activeSink =
        Collections.min(
            sinks,
            Comparator.comparing((StatementSink sink) -> !sink.canRetract)
                .thenComparing(sink -> sink.settings.isReplayAllowed())
                .thenComparing(sink -> sink.needsChainBreak(sink.input.getTransformation())));
    DataStream<RowData> merged =
        StatementMergeOperator.addOperator(
            input.getExecutionEnvironment(),
            statements,
            activeSink.settings,
            sinks.get(sinks.size() - 1).provider);
    sinks.remove(activeSink);
    activeSink.writerOperator.setDiscardsRows(false);
    activeSink.replaceInput(merged.getTransformation());
    sinks.forEach(sink -> sink.disableWriter(merged));
  }

  /**
   * Sets each {@code copyCount} to the value that the earlier merges leave if Flink adds the sinks
   * in the order of {@code sortedSinks}. Existing savepoints have uids that count from these
   * values.
   */
  private static void resetCopyCounts(List<StatementSink> sortedSinks) {
    sortedSinks.forEach(sink -> sink.copyCount = 0);
    for (int sinkCount = 1; sinkCount < sortedSinks.size(); sinkCount++) {
      List<StatementSink> mergedSinks = sortedSinks.subList(0, sinkCount);
      if (mergedSinks.stream().anyMatch(sink -> sink.canRetract)) {
        mergedSinks.forEach(sink -> sink.splitUnion(sink.input.getTransformation()));
      }
    }
  }

  /** Returns an empty string if the plan has no uids. */
  private String generateWriterUid() {
    return provider.generateUid("foldlake-sink").orElse("");
  }

  /** A merge would leave a copy of the cluster unwritten, and separate writers can lose a key. */
  private void checkSameCluster(List<ConnectionSettings> connections) {
    if (connections.stream()
        .noneMatch(common -> connections.stream().allMatch(common::sharesEndpoint))) {
      throw new ValidationException(
          ("The statements into table=%s have no common endpoint, so their keys cannot be merged:"
                  + " endpoints=%s. Give every declaration the same 'endpoint'. If the statements"
                  + " write different keys or clusters, add the hint 'sink.disjoint-keys' = 'true' to each")
              .formatted(
                  settings.table().name(),
                  connections.stream()
                      .map(ConnectionSettings::endpoints)
                      .collect(Collectors.joining(" and "))));
    }
  }

  /**
   * Returns whether {@code rows} can be finished in a savepoint that has none of the merge's
   * operators. Flink refuses a chain of finished and running operators, and a finished one behind a
   * running one. Without uids, another chaining would change the state ids, and a version reset has
   * state that must stay with the active writer.
   */
  private boolean needsChainBreak(Transformation<RowData> rows) {
    return provider.generateUid("foldlake-sink").isPresent()
        && !hasVersionReset
        && !new PlanNode(rows).isUnbounded();
  }

  /** The writer stays in the job, since it commits the transactions of its restored state. */
  private void disableWriter(DataStream<RowData> merged) {
    writerOperator.setDiscardsRows(true);
    if (needsChainBreak(input.getTransformation())) {
      replaceInput(input.getTransformation());
      StatementMergeOperator.startNewChain(operators.get(0));
    } else {
      Transformation<RowData> noRows = merged.filter(row -> false).getTransformation();
      provider.generateUid("foldlake-no-rows").ifPresent(noRows::setUid);
      replaceInput(noRows);
    }
  }

  private boolean canShareKeys(SinkSettings other) {
    return settings.needsStatementMerge()
        && other.needsStatementMerge()
        && settings.table().tableId().equals(other.table().tableId())
        && collectWrittenTypes(settings).equals(collectWrittenTypes(other));
  }

  private static Map<String, LogicalType> collectWrittenTypes(SinkSettings settings) {
    return Arrays.stream(settings.fieldIndexes())
        .mapToObj(settings.rowType().getFields()::get)
        .collect(Collectors.toMap(RowType.RowField::getName, RowType.RowField::getType));
  }

  private void replaceInput(Transformation<RowData> rows) {
    List<Transformation<RowData>> inputs = SerializedFields.getValue(replaceableInput, "inputs");
    inputs.set(0, rows);
    copyParallelism(rows);
  }

  /** Returns the output of {@code step} for each statement that Flink has merged into this sink. */
  @SuppressWarnings("unchecked")
  private List<Transformation<RowData>> splitUnion(Transformation<RowData> step) {
    PlanNode node = new PlanNode(step);
    if (!new UpstreamPlan(node).endsWithUnion()) {
      return List.of(step);
    }
    List<Transformation<RowData>> branches = new ArrayList<>();
    for (Transformation<?> predecessor : step.getInputs()) {
      branches.addAll(splitUnion((Transformation<RowData>) predecessor));
    }
    if (!node.hasKind("Union", "Exchange")) {
      branches.replaceAll(branch -> copyOperator(step, branch));
    }
    return branches;
  }

  private Transformation<RowData> copyOperator(
      Transformation<RowData> step, Transformation<RowData> branch) {
    String suffix = "-" + copyCount++;
    Transformation<RowData> copy =
        UpsertCopy.copyOperator(
            step, branch, provider.generateUid("foldlake-branch").map(uid -> uid + suffix));
    if (needsChainBreak(branch)) {
      StatementMergeOperator.startNewChain(copy);
    }
    return copy;
  }
}
