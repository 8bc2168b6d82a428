package io.foldlake.client;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a {@link FoldlakeClient}.
 *
 * @param endpoints gateway addresses of the form {@code grpc://host:port}, or {@code
 *     grpc+tls://host:port} for a secured cluster
 * @param isDiscoveryEnabled whether the client also uses the other gateways of the cluster
 * @param retryTimeout how long a request is retried after its first failure
 */
public record ClientOptions(
    List<String> endpoints,
    boolean isDiscoveryEnabled,
    Duration retryTimeout,
    ClientCredentials credentials) {
  public ClientOptions {
    endpoints = List.copyOf(endpoints);
    if (endpoints.isEmpty()) {
      throw new FoldlakeException(ErrorCode.INVALID_ARGUMENT, "endpoints=[] must not be empty");
    }
  }

  /**
   * Returns the defaults: discovery, retries for 60 seconds, and the credentials in the variables
   * FOLDLAKE_TOKEN or FOLDLAKE_TOKEN_FILE, and FOLDLAKE_CA_FILE.
   */
  public static ClientOptions forEndpoints(List<String> endpoints) {
    return new ClientOptions(
        endpoints, true, Duration.ofSeconds(60), ClientCredentials.readEnvironment());
  }

  public ClientOptions withDiscovery(boolean isEnabled) {
    return new ClientOptions(endpoints, isEnabled, retryTimeout, credentials);
  }

  public ClientOptions withRetryTimeout(Duration timeout) {
    return new ClientOptions(endpoints, isDiscoveryEnabled, timeout, credentials);
  }

  public ClientOptions withToken(String token) {
    return withCredentials(new ClientCredentials(token, credentials.caFile()));
  }

  /** Reads the token from {@code file} now. */
  public ClientOptions withTokenFile(Path file) {
    return withToken(ClientCredentials.readToken(file));
  }

  /** Trusts the authority in {@code file}, the cluster's {@code ca.crt}, and no other. */
  public ClientOptions withCaFile(Path file) {
    return withCredentials(new ClientCredentials(credentials.token(), file));
  }

  public ClientOptions withCredentials(ClientCredentials replacement) {
    return new ClientOptions(endpoints, isDiscoveryEnabled, retryTimeout, replacement);
  }
}
