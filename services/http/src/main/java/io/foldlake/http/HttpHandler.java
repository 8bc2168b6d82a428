package io.foldlake.http;

import java.io.IOException;

/** Serves requests on threads that may block. An incomplete response closes its connection. */
public interface HttpHandler {
  void serveRequest(HttpExchange exchange) throws IOException;
}
