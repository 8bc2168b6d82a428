package io.foldlake.flink.sink;

import io.foldlake.flink.SerializedFields;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.runtime.io.network.api.writer.SubtaskStateMapper;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.ForwardPartitioner;
import org.apache.flink.streaming.runtime.partitioner.StreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Keeps the changes of a key in order on their way to the sink: on an edge without an exchange, a
 * subtask sends all its rows to one subtask. Flink distributes them round-robin if the two ends
 * differ in parallelism, whether in the plan or after a rescale of one vertex.
 */
final class ChangeOrder {
  /** Connects subtasks pointwise at any two parallelisms, and uses only the first channel. */
  private static final class SingleChannelPartitioner<T> extends StreamPartitioner<T> {
    private static final long serialVersionUID = 1;

    @Override
    public int selectChannel(SerializationDelegate<StreamRecord<T>> record) {
      return 0;
    }

    @Override
    public StreamPartitioner<T> copy() {
      return this;
    }

    @Override
    public boolean isPointwise() {
      return true;
    }

    /** A checkpoint has no in-flight rows of a pointwise edge. */
    @Override
    public SubtaskStateMapper getDownstreamSubtaskStateMapper() {
      return SubtaskStateMapper.UNSUPPORTED;
    }

    @Override
    public SubtaskStateMapper getUpstreamSubtaskStateMapper() {
      return SubtaskStateMapper.UNSUPPORTED;
    }

    @Override
    public String toString() {
      return "FORWARD";
    }
  }

  /**
   * Flink chains only across a {@link ForwardPartitioner}, but a task replaces any such by
   * round-robin. So this is one until the job graph connects two vertices with it, and the tasks
   * then receive a {@link SingleChannelPartitioner}.
   */
  private static final class ChainablePartitioner<T> extends ForwardPartitioner<T> {
    private static final long serialVersionUID = 1;

    private volatile boolean connectsVertices;

    /** Flink calls this for each edge of the job graph, before it serializes the tasks' outputs. */
    @Override
    public SubtaskStateMapper getDownstreamSubtaskStateMapper() {
      connectsVertices = true;
      return super.getDownstreamSubtaskStateMapper();
    }

    private Object writeReplace() {
      return connectsVertices ? new SingleChannelPartitioner<T>() : this;
    }
  }

  private final int defaultParallelism;
  private final Set<Transformation<?>> visited = Collections.newSetFromMap(new IdentityHashMap<>());

  ChangeOrder(int defaultParallelism) {
    this.defaultParallelism = defaultParallelism;
  }

  /** Returns the planned operator behind an input that this class has replaced. */
  static Transformation<?> skipPartitioner(Transformation<?> input) {
    return input instanceof PartitionTransformation<?> partition
            && (partition.getPartitioner() instanceof SingleChannelPartitioner
                || partition.getPartitioner() instanceof ChainablePartitioner)
        ? input.getInputs().get(0)
        : input;
  }

  /**
   * Sets the partitioner of each edge up to {@code writer} that has none. An edge that is planned
   * as round-robin stays so, unless it enters a union of the query.
   */
  void setPartitioners(Transformation<?> writer) {
    setPartitioners(writer, /* isInQuery= */ true);
  }

  /** Before the query's source, a DataStream program chooses its edges. */
  private void setPartitioners(Transformation<?> step, boolean isInQuery) {
    if (!visited.add(step)) {
      return;
    }
    boolean areInputsInQuery =
        isInQuery && !new PlanNode(step).hasKind("TableSourceScan", "DataStreamToTable");
    for (Transformation<?> input : step.getInputs()) {
      setPartitioners(input, areInputsInQuery);
      Transformation<?> producer = findProducer(input);
      if (producer instanceof UnionTransformation || producer instanceof PartitionTransformation) {
        continue;
      }
      boolean isForward = getParallelism(producer) == getParallelism(step);
      if (step instanceof UnionTransformation && (isForward || isInQuery)) {
        replaceInput(step, input, new SingleChannelPartitioner<>());
      } else if (step instanceof PhysicalTransformation && isForward) {
        replaceInput(step, input, new ChainablePartitioner<>());
      }
    }
  }

  /** Skips side outputs and source wrappers, which have no subtasks. */
  private static Transformation<?> findProducer(Transformation<?> input) {
    return input instanceof PhysicalTransformation
            || input instanceof UnionTransformation
            || input instanceof PartitionTransformation
            || input.getInputs().isEmpty()
        ? input
        : findProducer(input.getInputs().get(0));
  }

  private static <T> void replaceInput(
      Transformation<?> step, Transformation<T> input, StreamPartitioner<T> partitioner) {
    SerializedFields.replaceReferences(
        step, input, new PartitionTransformation<>(input, partitioner));
  }

  private int getParallelism(Transformation<?> step) {
    return step.getParallelism() > 0 ? step.getParallelism() : defaultParallelism;
  }
}
