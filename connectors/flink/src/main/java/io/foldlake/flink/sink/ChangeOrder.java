package io.foldlake.flink.sink;

import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;

/**
 * Keeps the changes of a key in order on their way to the sink. Between operators of different
 * parallelism, as behind a union, Flink distributes rows round-robin unless the plan has an
 * exchange.
 */
final class ChangeOrder {
  private ChangeOrder() {}

  /**
   * Sets the parallelism to 1 from each round-robin edge to the next exchange or to {@code step}.
   */
  static void removeRoundRobinEdges(Transformation<?> step, int defaultParallelism) {
    if (new PlanNode(step).isSource()) {
      return;
    }
    for (Transformation<?> input : step.getInputs()) {
      removeRoundRobinEdges(input, defaultParallelism);
      if (!(step instanceof PartitionTransformation || input instanceof PartitionTransformation)
          && getParallelism(input, defaultParallelism)
              != getParallelism(step, defaultParallelism)) {
        step.setParallelism(1);
      }
    }
  }

  private static int getParallelism(Transformation<?> step, int defaultParallelism) {
    return step.getParallelism() > 0 ? step.getParallelism() : defaultParallelism;
  }
}
