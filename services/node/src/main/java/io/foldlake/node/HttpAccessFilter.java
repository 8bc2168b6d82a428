package io.foldlake.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.iceberg.IcebergHandler;
import io.foldlake.security.Caller;
import io.foldlake.security.S3Request;
import io.foldlake.security.TokenService;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Authenticates each HTTP request, and runs its handler with the {@link Caller} bound. */
final class HttpAccessFilter extends Filter {
  /** For load balancers and supervisors. Their handlers have no caller, and reveal no details. */
  private static final Set<String> PUBLIC_PATHS = Set.of("/health", "/ready");

  private final String host;
  private final HttpRequestExecutor executor;
  private final @Nullable TokenService tokens;

  HttpAccessFilter(String host, HttpRequestExecutor executor, @Nullable TokenService tokens) {
    this.executor = executor;
    this.host = host;
    this.tokens = tokens;
  }

  @Override
  public String description() {
    return "authentication";
  }

  @Override
  public void doFilter(HttpExchange exchange, Chain chain) throws IOException {
    if (PUBLIC_PATHS.contains(exchange.getRequestURI().getRawPath())) {
      closeAfterResponse(exchange);
      chain.doFilter(exchange);
      return;
    }
    Caller caller;
    try {
      checkBrowserOrigin(exchange.getRequestHeaders());
      caller = authenticateRequest(exchange);
      if (!executor.tryAdmitRequest()) {
        throw new FoldlakeException(
            ErrorCode.BACKPRESSURE,
            "the node is at max_request_count=" + HttpRequestExecutor.MAX_AUTHENTICATED_COUNT);
      }
      caller.checkKnownToken();
    } catch (FoldlakeException e) {
      closeAfterResponse(exchange);
      sendRefusal(exchange, e);
      return;
    }
    var watched = new WatchedHttpExchange(exchange, executor);
    caller
        .bindAsCurrent()
        .call(() -> {
          chain.doFilter(watched);
          return true;
        });
  }

  /** Keeps the server's idle connections for clients that have authenticated. */
  private static void closeAfterResponse(HttpExchange exchange) {
    exchange.getResponseHeaders().set("Connection", "close");
  }

  /** A browser attaches stored Basic credentials to the requests of other sites' pages too. */
  private static void checkBrowserOrigin(Headers headers) {
    if (Set.of("cross-site", "same-site").contains(getHeader(headers, "Sec-Fetch-Site"))
        && !getHeader(headers, "Sec-Fetch-Dest").equals("document")) {
      throw new FoldlakeException(
          ErrorCode.PERMISSION_DENIED, "requests from the pages of another site are refused");
    }
  }

  private Caller authenticateRequest(HttpExchange exchange) {
    Headers headers = exchange.getRequestHeaders();
    if (tokens == null) {
      checkLoopbackHost(getHeader(headers, "Host").replaceFirst(":\\d+$", ""));
      return Caller.UNRESTRICTED;
    }
    String authorization = getHeader(headers, "Authorization");
    return authorization.startsWith(S3Request.ALGORITHM)
        ? tokens.authenticateS3Request(
            new S3Request(exchange.getRequestMethod(), exchange.getRequestURI(), headers::get))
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

  private static String getHeader(Headers headers, String name) {
    return Objects.requireNonNullElse(headers.getFirst(name), "");
  }

  private static void sendRefusal(HttpExchange exchange, FoldlakeException error)
      throws IOException {
    if (exchange.getRequestURI().getRawPath().startsWith(IcebergHandler.BUCKET_PATH)) {
      IcebergHandler.sendError(exchange, error);
      exchange.close();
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
    byte[] bytes = body.toString().getBytes(UTF_8);
    boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, hasBody ? bytes.length : -1);
    if (hasBody) {
      exchange.getResponseBody().write(bytes);
    }
    exchange.close();
  }
}
