package io.foldlake.flink.sink;

import static io.foldlake.flink.SerializedFields.getValue;

import io.foldlake.flink.SerializedFields;
import io.foldlake.flink.source.PendingRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.AbstractStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.OneInputStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperator;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperatorFactory;
import org.apache.flink.streaming.api.operators.async.queue.StreamElementQueue;
import org.apache.flink.streaming.api.operators.legacy.YieldingOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.runtime.streamrecord.StreamElement;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.runtime.operators.TableKeyedAsyncWaitOperator;
import org.apache.flink.table.runtime.operators.TableKeyedAsyncWaitOperatorFactory;

/**
 * Makes asynchronous operators report to {@link PendingRows}. Flink stores their pending rows in a
 * savepoint, so a source's consumer would show a stop snapshot whose rows are not in the sink. It
 * also removes completed rows from the state of every key-ordered lookup.
 */
final class PendingLookups {
  private PendingLookups() {}

  /**
   * An operator that also reads a source without a stop might never be without pending rows, so no
   * consumer could show the stop.
   */
  static void addReports(Transformation<?> sinkInput) {
    for (Transformation<?> step : sinkInput.getTransitivePredecessors()) {
      if (step instanceof OneInputTransformation<?, ?> operator
          && (operator.getOperatorFactory() instanceof AsyncWaitOperatorFactory
              || operator.getOperatorFactory() instanceof TableKeyedAsyncWaitOperatorFactory)) {
        List<Optional<String>> tableIds =
            step.getTransitivePredecessors().stream()
                .filter(PlanNode::isUnboundedSource)
                .map(PendingLookups::findStoppingTableId)
                .toList();
        if (tableIds.contains(Optional.<String>empty())) {
          refuseStopWithConsumer(new PlanNode(step));
        }
        List<String> reportedTableIds =
            tableIds.stream().allMatch(Optional::isPresent)
                ? tableIds.stream().flatMap(Optional::stream).distinct().toList()
                : List.of();
        if (!reportedTableIds.isEmpty()
            || operator.getOperatorFactory() instanceof TableKeyedAsyncWaitOperatorFactory) {
          SerializedFields.setValue(
              operator,
              "operatorFactory",
              new ReportingFactory<>(operator.getOperatorFactory(), reportedTableIds));
        }
      }
    }
  }

  private static void refuseStopWithConsumer(PlanNode operator) {
    for (Transformation<?> step : operator.listTransformations()) {
      String consumer = OperatorIdentity.getConsumer(new PlanNode(step));
      if (findStoppingTableId(step).isPresent() && !consumer.isEmpty()) {
        throw new ValidationException(
            ("consumer=%s could show its scan.stop-snapshot-id while rows wait in the asynchronous"
                    + " operator=%s, which also reads an unbounded source without a stop. Give each"
                    + " of its sources a stop snapshot, or apply it to each source before they meet")
                .formatted(consumer, operator.getKind()));
      }
    }
  }

  private static Optional<String> findStoppingTableId(Transformation<?> step) {
    return step instanceof SourceTransformation<?, ?, ?> source
        ? PendingRows.findStoppingTableId(source.getSource())
        : Optional.empty();
  }

  private static final class ReportingFactory<I, O> extends AbstractStreamOperatorFactory<O>
      implements OneInputStreamOperatorFactory<I, O>, YieldingOperatorFactory<O> {
    private static final long serialVersionUID = 1;

    private final StreamOperatorFactory<O> original;
    private final List<String> tableIds;

    ReportingFactory(StreamOperatorFactory<O> original, List<String> tableIds) {
      this.tableIds = tableIds;
      this.original = original;
      chainingStrategy = original.getChainingStrategy();
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <T extends StreamOperator<O>> T createStreamOperator(
        StreamOperatorParameters<O> parameters) {
      return (T)
          (original instanceof AsyncWaitOperatorFactory
              ? createOperator(parameters)
              : createKeyedOperator(parameters));
    }

    private StreamOperator<O> createOperator(StreamOperatorParameters<O> parameters) {
      return new AsyncWaitOperator<I, O>(
          parameters,
          getValue(original, "asyncFunction"),
          getValue(original, "timeout"),
          getValue(original, "capacity"),
          getValue(original, "outputMode"),
          getValue(original, "asyncRetryStrategy"),
          processingTimeService,
          getMailboxExecutor()) {
        private static final long serialVersionUID = 1;

        @Override
        public void prepareSnapshotPreBarrier(long checkpointId) throws Exception {
          StreamElementQueue<O> queue = getValue(AsyncWaitOperator.class, this, "queue");
          if (queue.values().stream().anyMatch(StreamElement::isRecord)) {
            reportCheckpoint(getRuntimeContext(), checkpointId);
          }
        }

        @Override
        public OperatorSnapshotFutures snapshotState(
            long checkpointId,
            long timestamp,
            CheckpointOptions options,
            CheckpointStreamFactory factory)
            throws Exception {
          reportAlignment(this, checkpointId, options);
          return super.snapshotState(checkpointId, timestamp, options, factory);
        }
      };
    }

    private StreamOperator<O> createKeyedOperator(StreamOperatorParameters<O> parameters) {
      var operator =
          new TableKeyedAsyncWaitOperator<I, O, Object>(
              getValue(original, "asyncFunction"),
              getValue(original, "keySelector"),
              getValue(original, "timeout"),
              getValue(original, "capacity"),
              processingTimeService,
              getMailboxExecutor()) {
            private static final long serialVersionUID = 1;

            @Override
            public void prepareSnapshotPreBarrier(long checkpointId) throws Exception {
              AtomicInteger rowCount =
                  getValue(TableKeyedAsyncWaitOperator.class, this, "totalInflightNum");
              if (rowCount.get() > 0) {
                reportCheckpoint(getRuntimeContext(), checkpointId);
              }
            }

            @Override
            public OperatorSnapshotFutures snapshotState(
                long checkpointId,
                long timestamp,
                CheckpointOptions options,
                CheckpointStreamFactory factory)
                throws Exception {
              reportAlignment(this, checkpointId, options);
              clearStoredRows(this);
              return super.snapshotState(checkpointId, timestamp, options, factory);
            }
          };
      operator.setup(
          parameters.getContainingTask(), parameters.getStreamConfig(), parameters.getOutput());
      SerializedFields.setValue(
          operator.getAsyncExecutionController(),
          "recordsBuffer",
          new OrderedRecordsBuffer<I, O>());
      return operator;
    }

    /**
     * Flink's snapshot overwrites the state of the keys that have pending rows, and clears no other
     * key. A restore would replay the rows that were pending at any earlier checkpoint.
     */
    private static void clearStoredRows(TableKeyedAsyncWaitOperator<?, ?, ?> operator) {
      String stateName = getValue(TableKeyedAsyncWaitOperator.class, operator, "STATE_NAME");
      State rows = getValue(TableKeyedAsyncWaitOperator.class, operator, "recoveredStreamElements");
      try (Stream<Object> keys =
          operator.getKeyedStateBackend().getKeys(stateName, VoidNamespace.INSTANCE)) {
        // The state must not change during the iteration of the stream.
        for (Object key : keys.toList()) {
          operator.setCurrentKey(key);
          rows.clear();
        }
      }
    }

    private void reportCheckpoint(StreamingRuntimeContext context, long checkpointId)
        throws Exception {
      for (String tableId : tableIds) {
        PendingRows.reportCheckpoint(context, tableId, checkpointId);
      }
    }

    /**
     * A barrier overtakes rows only in a channel, so not before an operator that is chained to its
     * sources. One with an alignment timeout counts too: it can have become unaligned upstream.
     */
    private void reportAlignment(
        AbstractStreamOperator<?> operator, long checkpointId, CheckpointOptions options)
        throws Exception {
      if (options.needsChannelState()
          && operator.getContainingTask().getEnvironment().getAllInputGates().length > 0) {
        for (String tableId : tableIds) {
          PendingRows.reportUnalignedCheckpoint(
              operator.getRuntimeContext(), tableId, checkpointId);
        }
      }
    }

    @Override
    @SuppressWarnings("rawtypes") // The interface prescribes the raw type.
    public Class<? extends StreamOperator> getStreamOperatorClass(ClassLoader classLoader) {
      return original.getStreamOperatorClass(classLoader);
    }
  }
}
