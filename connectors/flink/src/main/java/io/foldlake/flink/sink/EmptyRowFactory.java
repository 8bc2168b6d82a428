package io.foldlake.flink.sink;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeutils.base.BooleanSerializer;
import org.apache.flink.runtime.event.WatermarkEvent;
import org.apache.flink.runtime.state.OperatorStateBackend;
import org.apache.flink.runtime.state.TaskStateManager;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.AbstractStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.OneInputStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.LatencyMarker;
import org.apache.flink.streaming.runtime.streamrecord.RecordAttributes;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.ProcessingTimeServiceAware;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/**
 * Creates Flink's operator of an aggregate without GROUP BY, with an output that has the empty row
 * whenever the operator has none: 0 for a count, and null for the other functions.
 */
final class EmptyRowFactory extends AbstractStreamOperatorFactory<RowData>
    implements OneInputStreamOperatorFactory<RowData, RowData> {
  private static final long serialVersionUID = 1;

  private final StreamOperatorFactory<RowData> aggregate;
  private final LogicalType[] columnTypes;
  private boolean isEnabled = true;

  EmptyRowFactory(StreamOperatorFactory<RowData> aggregate, List<LogicalType> columnTypes) {
    this.aggregate = aggregate;
    this.columnTypes = columnTypes.toArray(LogicalType[]::new);
    chainingStrategy = aggregate.getChainingStrategy();
  }

  void addConsumer(boolean acceptsEmptyRow) {
    isEnabled &= acceptsEmptyRow;
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // The interface prescribes it.
  public <T extends StreamOperator<RowData>> T createStreamOperator(
      StreamOperatorParameters<RowData> parameters) {
    if (aggregate instanceof ProcessingTimeServiceAware aware) {
      aware.setProcessingTimeService(processingTimeService);
    }
    ResultOutput output = new ResultOutput(parameters.getOutput());
    T operator =
        aggregate.createStreamOperator(
            new StreamOperatorParameters<>(
                parameters.getContainingTask(),
                parameters.getStreamConfig(),
                output,
                parameters::getProcessingTimeService,
                parameters.getOperatorEventDispatcher(),
                parameters.getMailboxExecutor()));
    TaskStateManager taskState =
        parameters.getContainingTask().getEnvironment().getTaskStateManager();
    if (!taskState.isTaskDeployedAsFinished()) {
      boolean isNew =
          taskState
              .prioritizedOperatorState(parameters.getStreamConfig().getOperatorID())
              .getJobManagerManagedKeyedState()
              .isEmpty();
      // The task runs its mails after it has opened every operator, and before it reads input.
      parameters
          .getMailboxExecutor()
          .execute(
              () ->
                  output.restoreState(
                      ((AbstractStreamOperator<?>) operator).getOperatorStateBackend(), isNew),
              "restore the empty row");
    }
    return operator;
  }

  @Override
  @SuppressWarnings("rawtypes") // The interface prescribes the raw type.
  public Class<? extends StreamOperator> getStreamOperatorClass(ClassLoader classLoader) {
    return aggregate.getStreamOperatorClass(classLoader);
  }

  private final class ResultOutput implements Output<StreamRecord<RowData>> {
    private final Output<StreamRecord<RowData>> output;
    private @Nullable ListState<Boolean> state;
    private boolean hasEmptyRow;

    ResultOutput(Output<StreamRecord<RowData>> output) {
      this.output = output;
    }

    void restoreState(OperatorStateBackend backend, boolean isNew) throws Exception {
      state =
          backend.getListState(
              new ListStateDescriptor<>("foldlake-empty-row", BooleanSerializer.INSTANCE));
      hasEmptyRow = state.get().iterator().hasNext();
      if (isNew) {
        setEmptyRow(isEnabled);
      }
    }

    private void setEmptyRow(boolean isPresent) {
      if (hasEmptyRow == isPresent) {
        return;
      }
      hasEmptyRow = isPresent;
      try {
        requireNonNull(state).update(isPresent ? List.of(true) : List.of());
      } catch (Exception e) {
        throw new IllegalStateException("Could not update state=foldlake-empty-row", e);
      }
      GenericRowData row =
          new GenericRowData(isPresent ? RowKind.INSERT : RowKind.DELETE, columnTypes.length);
      for (int index = 0; index < columnTypes.length; index++) {
        row.setField(index, columnTypes[index].isNullable() ? null : Long.valueOf(0));
      }
      output.collect(new StreamRecord<>(row));
    }

    @Override
    public void collect(StreamRecord<RowData> record) {
      boolean isDelete = record.getValue().getRowKind() == RowKind.DELETE;
      setEmptyRow(false);
      output.collect(record);
      setEmptyRow(isDelete && isEnabled);
    }

    @Override
    public <X> void collect(OutputTag<X> tag, StreamRecord<X> record) {
      output.collect(tag, record);
    }

    @Override
    public void emitWatermark(Watermark watermark) {
      output.emitWatermark(watermark);
    }

    @Override
    public void emitWatermark(WatermarkEvent watermark) {
      output.emitWatermark(watermark);
    }

    @Override
    public void emitWatermarkStatus(WatermarkStatus status) {
      output.emitWatermarkStatus(status);
    }

    @Override
    public void emitLatencyMarker(LatencyMarker marker) {
      output.emitLatencyMarker(marker);
    }

    @Override
    public void emitRecordAttributes(RecordAttributes attributes) {
      output.emitRecordAttributes(attributes);
    }

    @Override
    public void close() {
      output.close();
    }
  }
}
