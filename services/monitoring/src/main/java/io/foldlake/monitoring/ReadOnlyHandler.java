package io.foldlake.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.common.FoldlakeException;
import io.foldlake.http.HttpExchange;
import io.foldlake.http.HttpHandler;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers GET and HEAD, with headers under which a browser runs only the node's own scripts. */
abstract class ReadOnlyHandler implements HttpHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ReadOnlyHandler.class);
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
          + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  record Response(int status, Map<String, String> headers, byte[] body) {
    static Response createContent(String contentType, byte[] body) {
      return new Response(200, Map.of("Content-Type", contentType), body);
    }

    static Response createText(int status, String text) {
      return new Response(
          status,
          Map.of("Content-Type", "text/plain; charset=utf-8"),
          (text + "\n").getBytes(UTF_8));
    }

    /** {@code location} is relative, so that it also holds behind a proxy. */
    static Response createRedirect(String location) {
      return new Response(302, Map.of("Location", location), new byte[0]);
    }
  }

  abstract Response createResponse(URI uri) throws IOException;

  @Override
  public final void serveRequest(HttpExchange exchange) throws IOException {
    Response response =
        exchange.isHeadRequest() || exchange.getMethod().equals("GET")
            ? tryCreateResponse(exchange.getUri())
            : new Response(405, Map.of("Allow", "GET, HEAD"), new byte[0]);
    HttpHeaders headers = exchange.getResponseHeaders();
    response.headers().forEach(headers::set);
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    exchange.sendResponse(response.status(), response.body());
  }

  private Response tryCreateResponse(URI uri) throws IOException {
    try {
      return createResponse(uri);
    } catch (FoldlakeException e) {
      int status =
          switch (e.getCode()) {
            case INVALID_ARGUMENT, LIMIT_EXCEEDED -> 400;
            case PERMISSION_DENIED -> 403;
            case TABLE_NOT_FOUND -> 404;
            default -> 503;
          };
      return Response.createText(status, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOG.warn("The request for path={} failed", uri.getRawPath(), e);
      return Response.createText(500, "internal error; see the node's log");
    }
  }
}
