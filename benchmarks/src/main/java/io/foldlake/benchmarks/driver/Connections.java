package io.foldlake.benchmarks.driver;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.ClusterDescription;
import io.foldlake.client.FoldlakeClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clients of one driver. Each kind of traffic has its own, so that it shares no connection with
 * another kind.
 */
public final class Connections implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

  /** The kinds of traffic that can have gateways of their own. */
  public enum Traffic {
    WRITERS,
    READERS,
    PAUSED_READER,
    LOOKUPS
  }

  private final List<String> endpoints;
  private final Map<Traffic, List<String>> pinnedEndpoints;
  private final List<FoldlakeClient> clients = new CopyOnWriteArrayList<>();
  private @Nullable FoldlakeClient sharedReaderClient;

  /** Traffic that {@code pinnedEndpoints} lacks uses all gateways of the cluster. */
  public Connections(List<String> endpoints, Map<Traffic, List<String>> pinnedEndpoints) {
    this.endpoints = endpoints;
    this.pinnedEndpoints = pinnedEndpoints;
  }

  FoldlakeClient openTrafficClient(Traffic traffic) {
    List<String> pinned = pinnedEndpoints.get(traffic);
    return pinned == null
        ? openClient()
        : openClient(ClientOptions.forEndpoints(pinned).withDiscovery(false));
  }

  /**
   * Returns the client of a live stream. Readers of the whole table share one, and each subtask has
   * its own. Pinned streams are divided evenly, by their index.
   */
  FoldlakeClient openReaderClient(int streamIndex, boolean isSubtask) {
    List<String> pinned = pinnedEndpoints.get(Traffic.READERS);
    if (pinned != null) {
      FoldlakeClient client = connectToGateway(pinned, streamIndex);
      clients.add(client);
      return client;
    }
    if (isSubtask) {
      return openClient();
    }
    if (sharedReaderClient == null) {
      sharedReaderClient = openClient();
    }
    return sharedReaderClient;
  }

  /** Opens a client that spreads its streams over the cluster's gateways. */
  public FoldlakeClient openClient() {
    return openClient(ClientOptions.forEndpoints(endpoints));
  }

  /** All drivers list the cluster's gateways in one order, so one gateway runs a SQL process. */
  SqlGateway openSqlGateway(FoldlakeClient client) {
    List<String> gateways =
        client.describeCluster().nodes().stream()
            .filter(ClusterDescription.Node::isAlive)
            .<String>mapMulti(
                (node, output) -> Optional.ofNullable(node.endpoint()).ifPresent(output))
            .sorted()
            .toList();
    return new SqlGateway(ClientOptions.forEndpoints(endpoints), gateways, client.getAllocator());
  }

  /** Opens a client of the given endpoints alone. */
  FoldlakeClient openEndpointClient() {
    return openClient(ClientOptions.forEndpoints(endpoints).withDiscovery(false));
  }

  /** Returns a client of one of {@code gateways} alone, which the caller closes. */
  FoldlakeClient connectToGateway(List<String> gateways, int index) {
    return FoldlakeClient.connectTo(
        ClientOptions.forEndpoints(List.of(gateways.get(index % gateways.size())))
            .withDiscovery(false));
  }

  private FoldlakeClient openClient(ClientOptions options) {
    FoldlakeClient client = FoldlakeClient.connectTo(options);
    clients.add(client);
    return client;
  }

  @Override
  public void close() {
    for (FoldlakeClient client : clients) {
      try {
        client.close();
      } catch (IllegalStateException leak) {
        // Threads that were abandoned at a timeout still hold Arrow memory.
        LOG.warn("A client was closed while in use: {}", leak.getMessage());
      }
    }
  }
}
