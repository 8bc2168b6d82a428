package io.foldlake.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeDescriberTest {
  private record ConnectedNode(String getLocalNodeId, Collection<String> getSuspectedNodeIds)
      implements NodeDescriber {
    @Override
    public Map<String, Object> describeLocalNode() {
      return Map.of();
    }

    @Override
    public List<Map<String, Object>> describeAllNodes() {
      return List.of();
    }

    @Override
    public Object diagnoseCluster() {
      return Map.of();
    }
  }

  @Test
  void servesClientsOnlyWhileItIsNotSuspected() {
    assertThat(new ConnectedNode("n0", List.of("n1")).canServeClients()).isTrue();
    assertThat(new ConnectedNode("n1", List.of("n1")).canServeClients()).isFalse();
  }
}
