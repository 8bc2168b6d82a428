package io.foldlake.client;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The address of a gateway. */
record Endpoint(String host, int port, boolean hasTls) {
  private static final String TLS_SCHEME = "grpc+tls";

  /** Without a scheme, TLS is used unless the host is a loopback one. Throws INVALID_ARGUMENT. */
  static Endpoint parseEndpoint(String text) {
    try {
      boolean hasScheme = text.contains("://");
      URI address = URI.create(hasScheme ? text : "grpc://" + text);
      String scheme = String.valueOf(address.getScheme());
      String host = address.getHost();
      if (List.of("grpc", "grpc+tcp", TLS_SCHEME).contains(scheme)
          && host != null
          && address.getPort() > 0
          && address.getPort() <= 65535) {
        return new Endpoint(
            host, address.getPort(), hasScheme ? scheme.equals(TLS_SCHEME) : !isLoopback(host));
      }
    } catch (IllegalArgumentException e) {
      throw createError(text, e);
    }
    throw createError(text, null);
  }

  private static FoldlakeException createError(String text, @Nullable Throwable cause) {
    return new FoldlakeException(
        ErrorCode.INVALID_ARGUMENT,
        "endpoint=" + text + " is not of the form grpc://host:port or grpc+tls://host:port",
        cause);
  }

  private static boolean isLoopback(String host) {
    return host.matches("localhost|127(\\.\\d+){3}|\\[::1]");
  }

  boolean isLoopback() {
    return isLoopback(host);
  }

  @Override
  public String toString() {
    return (hasTls ? TLS_SCHEME : "grpc") + "://" + host + ":" + port;
  }
}
