package io.foldlake.node;

import static java.util.Objects.requireNonNull;

import io.foldlake.gateway.GatewaySecurity;
import io.foldlake.http.HttpExchange;
import io.foldlake.http.HttpHandler;
import io.foldlake.http.HttpServer;
import io.foldlake.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP port of a node. Each request is authenticated, and runs as a task of the scheduler. */
final class HttpEndpoint implements AutoCloseable {
  private final HttpServer server;
  private final Map<String, HttpHandler> handlers = new ConcurrentHashMap<>();
  private final String url;

  /**
   * {@code reservedPrefixes} get status 503 until they have a handler, since clients take 404 as
   * final.
   */
  HttpEndpoint(
      String host,
      String listenHost,
      int port,
      Scheduler scheduler,
      @Nullable GatewaySecurity security,
      List<String> reservedPrefixes) {
    var accessFilter = new HttpAccessFilter(host, security == null ? null : security.tokens());
    url =
        "%s://%s:%d"
            .formatted(
                security == null ? "http" : "https",
                host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host,
                port);
    reservedPrefixes.forEach(prefix -> handlers.put(prefix, HttpEndpoint::refuseRequest));
    try {
      server =
          new HttpServer(
              new InetSocketAddress(listenHost, port),
              security == null ? null : security.credentials().createServerBuilder().build(),
              scheduler,
              exchange -> accessFilter.filterRequest(exchange, this::routeRequest));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot listen on host=%s port=%d: %s".formatted(listenHost, port, e.getMessage()), e);
    }
  }

  /** Nearly all of the bytes are the files that Iceberg readers scan. */
  Map<String, Long> getCounters() {
    return Map.of("http_bulk_sent_bytes", server.getSentBytes());
  }

  String getUrl() {
    return url;
  }

  /** Serves path prefixes with a handler whose classes are loaded by the first request. */
  void addLazyHandler(List<String> pathPrefixes, Supplier<HttpHandler> factory) {
    var handler = new AtomicReference<@Nullable HttpHandler>();
    Supplier<HttpHandler> sharedHandler =
        () -> {
          synchronized (handler) {
            return requireNonNull(
                handler.updateAndGet(created -> created == null ? factory.get() : created));
          }
        };
    pathPrefixes.forEach(
        prefix -> handlers.put(prefix, exchange -> sharedHandler.get().serveRequest(exchange)));
  }

  private void routeRequest(HttpExchange exchange) throws IOException {
    handlers.entrySet().stream()
        .filter(entry -> exchange.getUri().getRawPath().startsWith(entry.getKey()))
        .max(Comparator.comparingInt(entry -> entry.getKey().length()))
        .map(Map.Entry::getValue)
        .orElse(HttpEndpoint::refuseRequest)
        .serveRequest(exchange);
  }

  private static void refuseRequest(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Retry-After", "1");
    exchange.sendHeaders(HttpURLConnection.HTTP_UNAVAILABLE, 0);
  }

  @Override
  public void close() {
    server.close();
  }
}
