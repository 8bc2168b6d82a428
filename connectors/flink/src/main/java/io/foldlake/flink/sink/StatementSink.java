package io.foldlake.flink.sink;

import io.foldlake.flink.SerializedFields;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.streaming.api.datastream.CustomSinkOperatorUidHashes;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.data.RowData;

/** The operators of one sink in a plan, with their uids. The planner adds sinks one by one. */
final class StatementSink {
  /** Whether a sink's input retracts rows. */
  enum Retractions {
    ABSENT,
    /** None is expected, but a compiled plan does not show the changelog mode of every operator. */
    UNKNOWN,
    PRESENT
  }

  /** Lets later sinks of the job find this one. */
  private static final class EndSink extends DiscardingSink<Void> {
    private static final long serialVersionUID = 1;

    private final transient StatementSink owner;

    EndSink(StatementSink owner) {
      this.owner = owner;
    }
  }

  private final ProviderContext provider;
  private final DataStream<RowData> input;
  private final SinkSettings settings;
  private final Retractions retractions;
  private final List<StatementSink> earlierSinks;
  private final PositionalIds positionalIds;
  private final WriterIdentity identity;
  private final SinkOperator writerOperator;

  StatementSink(
      ProviderContext provider,
      DataStream<RowData> input,
      SinkSettings settings,
      Retractions retractions) {
    this.provider = provider;
    this.input = input;
    this.settings = settings;
    this.retractions = retractions;
    StreamExecutionEnvironment environment = input.getExecutionEnvironment();
    earlierSinks = listSinks(environment);
    positionalIds =
        PositionalIds.findIds(
            environment.getConfiguration().get(StateRecoveryOptions.SAVEPOINT_PATH),
            settings.table(),
            new PlanNode(input.getTransformation()).isUnbounded(),
            earlierSinks.stream().map(sink -> sink.positionalIds).toList());
    identity =
        new WriterIdentity(
            settings.table().tableId(), generateUid("foldlake-sink"), positionalIds.writerId());
    writerOperator = new SinkOperator(settings, identity);
  }

  /**
   * The planner creates {@code planEnvironment} for each plan. It wraps the job's environment,
   * which has the sinks of earlier calls of {@code attachAsDataStream}.
   */
  private static List<StatementSink> listSinks(StreamExecutionEnvironment planEnvironment) {
    StreamExecutionEnvironment jobEnvironment =
        SerializedFields.getValue(planEnvironment, "realExecEnv");
    return Stream.of(jobEnvironment, planEnvironment)
        .flatMap(environment -> environment.getTransformations().stream())
        .flatMap(step ->
            step instanceof SinkTransformation<?, ?> sink && sink.getSink() instanceof EndSink end
                ? Stream.of(end.owner)
                : Stream.empty())
        .toList();
  }

  private List<StatementSink> listEarlierSinksOfTable() {
    return earlierSinks.stream()
        .filter(sink -> sink.settings.table().tableId().equals(settings.table().tableId()))
        .toList();
  }

  /**
   * A compiled plan has its own uids. Any writer of a table can recover any other's state, so the
   * index may pass to another statement.
   */
  private String generateUid(String name) {
    return provider
        .generateUid(name)
        .orElse(name + "/" + settings.table().tableId() + "/" + listEarlierSinksOfTable().size());
  }

  /** Refuses the plan, or else its first retraction, before that is in a checkpoint. */
  void refuseRetractions(String message) {
    if (retractions == Retractions.PRESENT) {
      throw new ValidationException(message);
    }
    if (retractions == Retractions.UNKNOWN) {
      writerOperator.setRetractionError(message);
    }
  }

  /** A retraction would also remove the values that another statement has written for its key. */
  void checkOverlappingStatements() {
    if (settings.hasDisjointKeys()) {
      return;
    }
    String message =
        ("Several statements or union branches write the same columns of table=%s, so a retraction"
                + " of one could remove the row of another. If no key is ever in two of them, add"
                + " the hint 'sink.disjoint-keys' = 'true' to each. Otherwise write one statement"
                + " with UNION ALL and ON CONFLICT DO DEDUPLICATE, or with ROW_NUMBER() if the"
                + " table has a version column")
            .formatted(settings.table().name());
    // Flink merges equal sinks behind a union.
    if (new UpstreamPlan(new PlanNode(input.getTransformation())).endsWithUnion()) {
      refuseRetractions(message);
    }
    for (StatementSink other : listEarlierSinksOfTable()) {
      if (!other.settings.hasDisjointKeys() && sharesColumns(other.settings)) {
        other.refuseRetractions(message);
        refuseRetractions(message);
      }
    }
  }

  /** The row of a statement without value columns is deleted by any other's retraction. */
  private boolean sharesColumns(SinkSettings other) {
    List<String> columns = settings.listValueColumns();
    List<String> otherColumns = other.listValueColumns();
    return columns.isEmpty()
        || otherColumns.isEmpty()
        || !Collections.disjoint(columns, otherColumns);
  }

  DataStreamSink<?> addOperators() {
    writerOperator.registerInJob(earlierSinks.stream().map(sink -> sink.writerOperator).toList());
    var writer =
        input
            .transform(SinkOperator.formatName(settings.table()), Types.VOID, writerOperator)
            .uid(identity.uid());
    if (identity.uidHash() != null) {
      writer.setUidHash(identity.uidHash());
    }
    // Speculative attempts of a subtask would commit under one writer id.
    ((PhysicalTransformation<?>) writer.getTransformation())
        .setSupportsConcurrentExecutionAttempts(false);
    DataStreamSink<Void> end =
        writer
            .sinkTo(
                new EndSink(this),
                CustomSinkOperatorUidHashes.builder()
                    .setWriterUidHash(positionalIds.endId())
                    .build())
            .name("end")
            .uid(generateUid("foldlake-end"));
    // With another parallelism, Flink would distribute the changes of a key among subtasks.
    Transformation<RowData> rows = input.getTransformation();
    for (Transformation<?> step : List.of(writer.getTransformation(), end.getTransformation())) {
      step.setParallelism(rows.getParallelism(), rows.isParallelismConfigured());
    }
    return end;
  }
}
