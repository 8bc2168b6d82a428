package io.foldlake.client;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a {@link FoldlakeClient}.
 *
 * @param endpoints gateway addresses of the form {@code grpc://host:port} or {@code host:port}
 * @param isDiscoveryEnabled whether the client also uses the other gateways of the cluster
 * @param retryTimeout how long a request is retried after its first failure
 */
public record ClientOptions(
    List<String> endpoints, boolean isDiscoveryEnabled, Duration retryTimeout) {
  public ClientOptions {
    endpoints = List.copyOf(endpoints);
    if (endpoints.isEmpty()) {
      throw new FoldlakeException(ErrorCode.INVALID_ARGUMENT, "endpoints=[] must not be empty");
    }
  }

  /** Returns the defaults: discovery, and retries for 60 seconds. */
  public static ClientOptions forEndpoints(List<String> endpoints) {
    return new ClientOptions(endpoints, true, Duration.ofSeconds(60));
  }

  public ClientOptions withDiscovery(boolean isEnabled) {
    return new ClientOptions(endpoints, isEnabled, retryTimeout);
  }

  public ClientOptions withRetryTimeout(Duration timeout) {
    return new ClientOptions(endpoints, isDiscoveryEnabled, timeout);
  }
}
