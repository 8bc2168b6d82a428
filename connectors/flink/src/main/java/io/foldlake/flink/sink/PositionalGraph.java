package io.foldlake.flink.sink;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamGraphGenerator;
import org.apache.flink.streaming.api.graph.StreamGraphHasherV2;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.graph.StreamingJobGraphGenerator;

/**
 * The ids that Flink gives to operators without a uid, as under the connector 0.2.0. Each is a hash
 * of the operator's position and of its inputs' ids. They are exact for a job without other sinks.
 */
final class PositionalGraph {
  private final StreamGraph graph;
  private final Map<Integer, byte[]> hashes;

  PositionalGraph(List<Transformation<?>> sinks, StreamExecutionEnvironment environment) {
    graph =
        new StreamGraphGenerator(
                sinks,
                environment.getConfig(),
                environment.getCheckpointConfig(),
                Configuration.fromMap(environment.getConfiguration().toMap()))
            .generate();
    hashes = new StreamGraphHasherV2().traverseStreamGraphAndGenerateHashes(graph);
  }

  String getOperatorId(Transformation<?> operator) {
    return formatId(operator.getId());
  }

  String getOperatorName(Transformation<?> operator) {
    return graph.getStreamNode(operator.getId()).getOperatorName();
  }

  /**
   * Returns the id of the first operator in the chain, or an empty string if that is the writer.
   */
  String getChainId(Transformation<?> writer) {
    StreamNode head = graph.getStreamNode(writer.getId());
    while (!head.getInEdges().isEmpty()
        && StreamingJobGraphGenerator.isChainable(head.getInEdges().get(0), graph)) {
      head = graph.getSourceVertex(head.getInEdges().get(0));
    }
    return head.getId() == writer.getId() ? "" : formatId(head.getId());
  }

  private String formatId(int nodeId) {
    return new OperatorID(requireNonNull(hashes.get(nodeId))).toHexString();
  }
}
