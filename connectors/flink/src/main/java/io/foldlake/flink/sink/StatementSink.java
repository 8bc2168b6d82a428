package io.foldlake.flink.sink;

import io.foldlake.flink.SerializedFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.data.RowData;

/**
 * The operators of one sink in a plan. The planner adds sinks one by one, so a later sink of the
 * same columns replaces the input of the earlier ones: one writer must order the changes of a key.
 */
final class StatementSink {
  private final ProviderContext provider;
  private final DataStream<RowData> input;
  private final SinkSettings settings;
  private final boolean canRetract;

  /** A union of one input, which can be replaced. It is no operator, so it changes no state id. */
  private final Transformation<RowData> replaceableInput;

  private final List<Transformation<?>> operators = new ArrayList<>();
  private int copyCount;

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
    replaceableInput = new UnionTransformation<>(List.of(input.getTransformation()));
  }

  DataStreamSink<?> addOperators(String writerName, boolean needsVersionReset) {
    DataStream<RowData> rows = new DataStream<>(input.getExecutionEnvironment(), replaceableInput);
    if (needsVersionReset) {
      rows = VersionResetOperator.addOperator(rows, settings);
      registerOperator(rows.getTransformation(), "foldlake-version-reset");
    }
    DataStream<Void> writer = rows.transform(writerName, Types.VOID, new SinkOperator(settings));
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
    List<Transformation<RowData>> statements = new ArrayList<>();
    for (StatementSink sink : sinks) {
      statements.addAll(sink.splitUnion(sink.input.getTransformation()));
    }
    if (statements.size() == 1) {
      return;
    }
    DataStream<RowData> merged =
        StatementMergeOperator.addOperator(
            input.getExecutionEnvironment(), statements, settings, provider);
    StatementSink activeSink =
        Collections.min(
            sinks,
            Comparator.comparing((StatementSink sink) -> !sink.canRetract)
                .thenComparing(sink -> sink.settings.isReplayAllowed()));
    sinks.remove(activeSink);
    activeSink.replaceInput(merged.getTransformation());
    for (StatementSink sink : sinks) {
      Transformation<RowData> noRows = merged.filter(row -> false).getTransformation();
      sink.provider.generateUid("foldlake-no-rows").ifPresent(noRows::setUid);
      sink.replaceInput(noRows);
    }
  }

  private boolean canShareKeys(SinkSettings other) {
    return settings.needsStatementMerge()
        && other.needsStatementMerge()
        && settings.table().connection().equals(other.table().connection())
        && settings.table().tableId().equals(other.table().tableId())
        && settings.rowType().equals(other.rowType())
        && Arrays.equals(
            Arrays.stream(settings.fieldIndexes()).sorted().toArray(),
            Arrays.stream(other.fieldIndexes()).sorted().toArray());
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
    return UpsertCopy.copyOperator(
        step, branch, provider.generateUid("foldlake-branch").map(uid -> uid + suffix));
  }
}
