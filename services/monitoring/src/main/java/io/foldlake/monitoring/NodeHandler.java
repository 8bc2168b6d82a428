package io.foldlake.monitoring;

import io.foldlake.cluster.NodeRole;
import io.foldlake.coordinator.ClusterMembership;
import java.io.IOException;
import java.net.URI;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The HTTP paths of every node: liveness, readiness and its own metrics. */
public final class NodeHandler extends ReadOnlyHandler {
  private final ClusterMembership membership;
  private final BooleanSupplier hasRecovered;
  private final Supplier<NodeSample> localSample;

  /**
   * {@code hasRecovered} is false while this node's coordinator has not caught up, or its external
   * store is unconfirmed.
   */
  public NodeHandler(
      ClusterMembership membership,
      BooleanSupplier hasRecovered,
      Supplier<NodeSample> localSample) {
    this.membership = membership;
    this.hasRecovered = hasRecovered;
    this.localSample = localSample;
  }

  @Override
  Response createResponse(URI uri) throws IOException {
    boolean isReady =
        membership.isConnectedWithin(ClusterInspector.LEADER_TIMEOUT)
            && hasRecovered.getAsBoolean();
    String path = uri.getRawPath();
    if (path.equals("/") && membership.getLocalNode().roles().contains(NodeRole.GATEWAY)) {
      return Response.createRedirect("console/");
    }
    return switch (path) {
      case "/health" -> Response.createText(200, "ok");
      case "/ready" ->
          isReady ? Response.createText(200, "ready") : Response.createText(503, "not ready");
      case "/metrics" -> Metrics.describeNode(localSample.get(), isReady);
      default ->
          Response.createText(
              404,
              "unknown path; every node serves /health, /ready and /metrics, and a gateway also /metrics/cluster and /console/");
    };
  }
}
