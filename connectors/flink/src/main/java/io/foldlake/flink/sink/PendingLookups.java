package io.foldlake.flink.sink;

import static io.foldlake.flink.SerializedFields.getValue;

import io.foldlake.flink.source.FoldlakeTableSource;
import java.lang.reflect.Method;
import org.apache.flink.streaming.api.operators.AbstractStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.OneInputStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperator;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperatorFactory;
import org.apache.flink.streaming.api.operators.legacy.YieldingOperatorFactory;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.operators.TableKeyedAsyncWaitOperator;
import org.apache.flink.table.runtime.operators.TableKeyedAsyncWaitOperatorFactory;

/**
 * Makes checkpoints wait for the asynchronous operators behind a source with {@code
 * scan.stop-snapshot-id}. Flink would store their pending rows, so the source's consumer would show
 * a snapshot whose rows have not reached the sink.
 */
final class PendingLookups {
  private PendingLookups() {}

  /** Returns whether {@code node} is, or follows, such a source. */
  static boolean drainAtCheckpoints(PlanNode node) {
    if (node.isSource()) {
      return node.listTransformations().stream().anyMatch(FoldlakeTableSource::hasStopSnapshot);
    }
    boolean hasStopSnapshot = false;
    for (PlanNode input : node.getInputs()) {
      hasStopSnapshot |= drainAtCheckpoints(input);
    }
    if (hasStopSnapshot
        && (node.hasOperatorFactory(AsyncWaitOperatorFactory.class)
            || node.hasOperatorFactory(TableKeyedAsyncWaitOperatorFactory.class))) {
      node.setOperatorFactory(new DrainingFactory(node.getOperatorFactory()));
    }
    return hasStopSnapshot;
  }

  private static final class DrainingFactory extends AbstractStreamOperatorFactory<RowData>
      implements OneInputStreamOperatorFactory<RowData, RowData>, YieldingOperatorFactory<RowData> {
    private static final long serialVersionUID = 1;

    private final StreamOperatorFactory<RowData> original;

    DrainingFactory(StreamOperatorFactory<RowData> original) {
      this.original = original;
      chainingStrategy = original.getChainingStrategy();
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <T extends StreamOperator<RowData>> T createStreamOperator(
        StreamOperatorParameters<RowData> parameters) {
      return (T)
          (original instanceof AsyncWaitOperatorFactory
              ? createOperator(parameters)
              : createKeyedOperator(parameters));
    }

    private StreamOperator<RowData> createOperator(StreamOperatorParameters<RowData> parameters) {
      return new AsyncWaitOperator<RowData, RowData>(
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
          // The public endInput would also cancel the retries.
          Method wait = AsyncWaitOperator.class.getDeclaredMethod("waitInFlightInputsFinished");
          wait.setAccessible(true);
          wait.invoke(this);
        }
      };
    }

    private StreamOperator<RowData> createKeyedOperator(
        StreamOperatorParameters<RowData> parameters) {
      var operator =
          new TableKeyedAsyncWaitOperator<RowData, RowData, RowData>(
              getValue(original, "asyncFunction"),
              getValue(original, "keySelector"),
              getValue(original, "timeout"),
              getValue(original, "capacity"),
              processingTimeService,
              getMailboxExecutor()) {
            private static final long serialVersionUID = 1;

            @Override
            public void prepareSnapshotPreBarrier(long checkpointId) throws Exception {
              waitInFlightInputsFinished();
            }
          };
      operator.setup(
          parameters.getContainingTask(), parameters.getStreamConfig(), parameters.getOutput());
      return operator;
    }

    @Override
    @SuppressWarnings("rawtypes") // The interface prescribes the raw type.
    public Class<? extends StreamOperator> getStreamOperatorClass(ClassLoader classLoader) {
      return original.getStreamOperatorClass(classLoader);
    }
  }
}
