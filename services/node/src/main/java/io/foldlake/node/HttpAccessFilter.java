package io.foldlake.node;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.http.HttpExchange;
import io.foldlake.http.HttpHandler;
import io.foldlake.iceberg.IcebergHandler;
import io.foldlake.security.Caller;
import io.foldlake.security.S3Request;
import io.foldlake.security.TokenService;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Authenticates each HTTP request, and runs its handler with the {@link Caller} bound. */
final class HttpAccessFilter {
  /** For load balancers and supervisors. Their handlers have no caller, and reveal no details. */
  private static final Set<String> PUBLIC_PATHS = Set.of("/health", "/ready");

  private final String host;
  private final @Nullable TokenService tokens;

  HttpAccessFilter(String host, @Nullable TokenService tokens) {
    this.host = host;
    this.tokens = tokens;
  }

  void filterRequest(HttpExchange exchange, HttpHandler handler) throws IOException {
    if (PUBLIC_PATHS.contains(exchange.getUri().getRawPath())) {
      handler.serveRequest(exchange);
      return;
    }
    Caller caller;
    try {
      checkBrowserOrigin(exchange.getRequestHeaders());
      caller = authenticateRequest(exchange);
      exchange.admitRequest();
      caller.checkKnownToken();
    } catch (FoldlakeException e) {
      exchange.closeAfterResponse();
      sendRefusal(exchange, e);
      return;
    }
    caller
        .bindAsCurrent()
        .call(() -> {
          handler.serveRequest(exchange);
          return true;
        });
  }

  /** A browser attaches stored Basic credentials to the requests of other sites' pages too. */
  private static void checkBrowserOrigin(HttpHeaders headers) {
    if (Set.of("cross-site", "same-site").contains(getHeader(headers, "Sec-Fetch-Site"))
        && !getHeader(headers, "Sec-Fetch-Dest").equals("document")) {
      throw new FoldlakeException(
          ErrorCode.PERMISSION_DENIED, "requests from the pages of another site are refused");
    }
  }

  private Caller authenticateRequest(HttpExchange exchange) {
    HttpHeaders headers = exchange.getRequestHeaders();
    if (tokens == null) {
      checkLoopbackHost(getHeader(headers, "Host").replaceFirst(":\\d+$", ""));
      return Caller.UNRESTRICTED;
    }
    String authorization = getHeader(headers, "Authorization");
    return authorization.startsWith(S3Request.ALGORITHM)
        ? tokens.authenticateS3Request(
            new S3Request(exchange.getMethod(), exchange.getUri(), headers::getAll))
        : tokens.authenticateHeader(authorization);
  }

  /** Prevents DNS rebinding, by which a page reads a loopback port under its own site's name. */
  private void checkLoopbackHost(String requestedHost) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(requestedHost);
    if (!requestedHost.equalsIgnoreCase(host)
        && !requestedHost.equalsIgnoreCase("localhost")
        && (address == null || !address.isLoopbackAddress())) {
      throw new FoldlakeException(
          ErrorCode.PERMISSION_DENIED,
          "a node without credentials answers only if the Host header is localhost or a loopback"
              + " address");
    }
  }

  private static String getHeader(HttpHeaders headers, String name) {
    return headers.get(name, "");
  }

  private static void sendRefusal(HttpExchange exchange, FoldlakeException error)
      throws IOException {
    if (exchange.getUri().getRawPath().startsWith(IcebergHandler.BUCKET_PATH)) {
      IcebergHandler.sendError(exchange, error);
      return;
    }
    int status =
        switch (error.getCode()) {
          case UNAUTHENTICATED -> 401;
          case PERMISSION_DENIED -> 403;
          default -> 503;
        };
    if (status == 401) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Foldlake\"");
    }
    // The error format of Iceberg's REST catalog, which suits the other paths too.
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.putObject("error")
        .put("message", error.getMessage())
        .put("type", error.getCode().name())
        .put("code", status);
    exchange.sendText(status, "application/json", body.toString());
  }
}
