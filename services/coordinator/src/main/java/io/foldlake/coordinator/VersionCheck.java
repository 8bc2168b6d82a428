package io.foldlake.coordinator;

import io.foldlake.rpc.Empty;
import io.foldlake.rpc.NodeVersion;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Compares the protocol version of a starting node with those of the running nodes. */
public final class VersionCheck {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private VersionCheck() {}

  /**
   * Throws INVALID_ARGUMENT if a coordinator that answers, or a live node that it knows of, cannot
   * run with this node. Unreachable coordinators are skipped, so nodes can start in any order; the
   * transport refuses their requests if they turn out to be incompatible.
   */
  public static void checkRunningNodes(
      Transport transport, String localNodeId, List<String> coordinatorAddresses) {
    List<CompletableFuture<Map<String, NodeVersion>>> calls =
        coordinatorAddresses.stream()
            .filter(address -> !address.equals(transport.getLocalAddress()))
            .map(address -> fetchVersions(transport, address))
            .toList();
    for (var call : calls) {
      Futures.join(call)
          .forEach((nodeId, version) -> {
            // The leader can still list the previous process of this node.
            if (!nodeId.equals(localNodeId)) {
              NodeVersion.LOCAL.checkCompatibility(nodeId, version);
            }
          });
    }
  }

  private static CompletableFuture<Map<String, NodeVersion>> fetchVersions(
      Transport transport, String address) {
    return transport
        .call(address, CoordinatorProtocol.GET_VERSIONS, new Empty(), CALL_TIMEOUT)
        .thenApply(CoordinatorProtocol.VersionList::versionsByNodeId)
        .exceptionally(_ -> Map.of());
  }
}
