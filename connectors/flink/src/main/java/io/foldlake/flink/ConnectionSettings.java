package io.foldlake.flink;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.configuration.ReadableConfig;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster. It is part of the job graph, so it has the path of a token and never the
 * token.
 *
 * @param endpoints gateway addresses, separated by commas
 */
public record ConnectionSettings(
    String endpoints,
    @Nullable String tokenFile,
    @Nullable String caFile,
    boolean isDiscoveryEnabled)
    implements Serializable {

  private List<String> listEndpoints() {
    return Stream.of(endpoints.split(",")).map(String::strip).toList();
  }

  public static ConnectionSettings parseOptions(ReadableConfig options) {
    return new ConnectionSettings(
        options.get(ConnectorOptions.ENDPOINT),
        options.get(ConnectorOptions.TOKEN_FILE),
        options.get(ConnectorOptions.CA_FILE),
        options.get(ConnectorOptions.DISCOVERY));
  }

  public FoldlakeClient connectClient() {
    ClientOptions options =
        ClientOptions.forEndpoints(listEndpoints()).withDiscovery(isDiscoveryEnabled);
    if (tokenFile != null) {
      options = options.withTokenFile(Path.of(tokenFile));
    }
    if (caFile != null) {
      options = options.withCaFile(Path.of(caFile));
    }
    return FoldlakeClient.connectTo(options);
  }
}
