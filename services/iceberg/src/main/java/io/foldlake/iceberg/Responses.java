package io.foldlake.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Writes responses, without the body for a HEAD request. */
final class Responses {
  /** The JDK's server keeps a buffer of twice the largest write for each connection. */
  private static final int MAX_WRITE_BYTES = 32 << 10;

  private Responses() {}

  static boolean isHeadRequest(HttpExchange exchange) {
    return exchange.getRequestMethod().equals("HEAD");
  }

  static void sendJson(HttpExchange exchange, int status, JsonNode body) throws IOException {
    sendText(exchange, status, "application/json", body.toString());
  }

  static void sendText(HttpExchange exchange, int status, String contentType, String text)
      throws IOException {
    ByteBuffer body = ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8));
    sendHeaders(exchange, status, contentType, body.remaining());
    if (!isHeadRequest(exchange)) {
      writeBody(exchange, body);
    }
  }

  static void sendHeaders(HttpExchange exchange, int status, String contentType, long bodyBytes)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("Content-Length", Long.toString(bodyBytes));
    exchange.sendResponseHeaders(status, isHeadRequest(exchange) ? -1 : bodyBytes);
  }

  static void writeBody(HttpExchange exchange, ByteBuffer bytes) throws IOException {
    for (int offset = bytes.position(); offset < bytes.limit(); offset += MAX_WRITE_BYTES) {
      exchange
          .getResponseBody()
          .write(
              bytes.array(),
              bytes.arrayOffset() + offset,
              Math.min(MAX_WRITE_BYTES, bytes.limit() - offset));
    }
  }
}
