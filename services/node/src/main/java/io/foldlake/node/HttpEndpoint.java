package io.foldlake.node;

import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.foldlake.gateway.GatewaySecurity;
import io.foldlake.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP port of a node. Each request is authenticated, and runs as a task of the scheduler. */
final class HttpEndpoint implements AutoCloseable {
  private static final int BACKLOG = 1024;

  static {
    // The JDK's server reads these once. Its defaults delay small responses and bound nothing.
    Map.of(
            "sun.net.httpserver.nodelay",
            "true",
            "sun.net.httpserver.maxReqTime",
            "10",
            "sun.net.httpserver.maxRspTime",
            "900",
            "sun.net.httpserver.maxReqHeaderSize",
            "32768",
            "sun.net.httpserver.maxIdleConnections",
            "256",
            "sun.net.httpserver.clockTick",
            "1000",
            "jdk.httpserver.maxConnections",
            "8192")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final HttpServer server;
  private final HttpRequestExecutor executor;
  private final HttpAccessFilter accessFilter;
  private final Map<String, HttpHandler> handlers = new ConcurrentHashMap<>();
  private final String url;

  /**
   * {@code reservedPrefixes} get status 503 until they have a handler, since clients take 404 as
   * final.
   */
  HttpEndpoint(
      String host,
      int port,
      Scheduler scheduler,
      @Nullable GatewaySecurity security,
      List<String> reservedPrefixes) {
    executor = new HttpRequestExecutor(scheduler);
    accessFilter =
        new HttpAccessFilter(host, executor, security == null ? null : security.tokens());
    url =
        "%s://%s:%d"
            .formatted(
                security == null ? "http" : "https",
                host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host,
                port);
    try {
      server = createServer(new InetSocketAddress(host, port), security);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot listen on " + url + ": " + e.getMessage(), e);
    }
    server.setExecutor(executor);
    reservedPrefixes.forEach(prefix -> setHandler(prefix, HttpEndpoint::refuseRequest));
    server.start();
  }

  private static HttpServer createServer(
      InetSocketAddress address, @Nullable GatewaySecurity security) throws IOException {
    if (security == null) {
      return HttpServer.create(address, BACKLOG);
    }
    var configurator = new HttpsConfigurator(security.credentials().createJdkContext());
    HttpsServer created = HttpsServer.create(address, BACKLOG);
    created.setHttpsConfigurator(configurator);
    return created;
  }

  /** Nearly all of the bytes are the files that Iceberg readers scan. */
  Map<String, Long> getCounters() {
    return Map.of("http_bulk_sent_bytes", executor.sentBytes.sum());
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
        prefix -> setHandler(prefix, exchange -> sharedHandler.get().handle(exchange)));
  }

  private void setHandler(String prefix, HttpHandler handler) {
    if (handlers.put(prefix, handler) == null) {
      server
          .createContext(prefix, exchange -> requireNonNull(handlers.get(prefix)).handle(exchange))
          .getFilters()
          .add(accessFilter);
    }
  }

  private static void refuseRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Retry-After", "1");
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_UNAVAILABLE, -1);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
