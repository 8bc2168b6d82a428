package io.foldlake.iceberg;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.http.HttpExchange;
import io.foldlake.http.HttpHandler;
import io.foldlake.runtime.Scheduler;
import io.foldlake.security.Caller;
import io.foldlake.server.api.TableService;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the REST catalog and the objects that its tables name. Thread-safe. */
public final class IcebergHandler implements HttpHandler {
  /** Constant expressions, so that using them does not load this class. */
  public static final String CATALOG_PATH = "/iceberg/";

  public static final String BUCKET_PATH = "/" + SnapshotLocation.BUCKET + "/";

  private static final Logger LOG = LoggerFactory.getLogger(IcebergHandler.class);
  private static final int MAX_ACTIVE_REQUEST_COUNT = 64;
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);

  private final RestCatalog catalog;
  private final ObjectService objects;
  private final Semaphore permits = new Semaphore(MAX_ACTIVE_REQUEST_COUNT, true);

  private IcebergHandler(RestCatalog catalog, ObjectService objects) {
    this.catalog = catalog;
    this.objects = objects;
  }

  /**
   * Returns the handler of both paths.
   *
   * @param url the scheme, host and port at which clients reach this server
   * @param cacheBytes the heap for snapshots, manifests and deletion vectors
   */
  public static HttpHandler createHandler(
      TableService tables, Scheduler scheduler, String url, long cacheBytes) {
    return new IcebergHandler(
        new RestCatalog(tables, scheduler, url),
        new ObjectService(new ObjectResolver(tables, scheduler, cacheBytes)));
  }

  @Override
  public void serveRequest(HttpExchange exchange) throws IOException {
    boolean isCatalogRequest = exchange.getUri().getPath().startsWith(CATALOG_PATH);
    try {
      if (!Set.of("GET", "HEAD").contains(exchange.getMethod())) {
        throw new FoldlakeException(
            ErrorCode.PERMISSION_DENIED,
            "method=%s is refused: Iceberg access is read-only".formatted(exchange.getMethod()));
      }
      Caller.getCurrent().checkToken();
      acquirePermit();
      try {
        Caller caller = Caller.getCurrent();
        checkRejection(caller);
        if (isCatalogRequest) {
          catalog.serveRequest(exchange);
        } else {
          objects.serveRequest(exchange, () -> checkRejection(caller));
        }
      } finally {
        permits.release();
      }
    } catch (RuntimeException e) {
      if (!(e instanceof FoldlakeException)) {
        LOG.warn("Cannot serve path={}", exchange.getUri().getRawPath(), e);
      }
      // After the headers, the server closes the connection, and the client sees a short body.
      if (!exchange.hasSentHeaders()) {
        sendError(exchange, e);
      }
    }
  }

  private static void checkRejection(Caller caller) {
    FoldlakeException rejection = caller.findRejection();
    if (rejection != null) {
      throw rejection;
    }
  }

  /** Answers in the error format of the catalog or of S3, according to the request's path. */
  public static void sendError(HttpExchange exchange, RuntimeException failure) throws IOException {
    HttpError error = HttpError.fromException(failure);
    if (exchange.getUri().getPath().startsWith(CATALOG_PATH)) {
      error.sendAsJson(exchange);
    } else {
      error.sendAsXml(exchange);
    }
  }

  private void acquirePermit() throws IOException {
    try {
      if (!permits.tryAcquire(QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new FoldlakeException(
            ErrorCode.BACKPRESSURE,
            "the gateway has been at its limit of %d Iceberg requests for timeout=%s"
                .formatted(MAX_ACTIVE_REQUEST_COUNT, QUEUE_TIMEOUT));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }
}
