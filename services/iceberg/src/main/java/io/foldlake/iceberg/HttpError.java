package io.foldlake.iceberg;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.http.HttpExchange;
import java.io.IOException;

/** A failed request, with its names in the catalog's protocol and in S3's. */
record HttpError(int status, String catalogType, String s3Code, String message) {
  static HttpError fromException(RuntimeException exception) {
    if (!(exception instanceof FoldlakeException error)) {
      return new HttpError(500, "ServiceFailureException", "InternalError", exception.toString());
    }
    String message = String.valueOf(error.getMessage());
    return switch (error.getCode()) {
      case TABLE_NOT_FOUND, SNAPSHOT_NOT_FOUND, SNAPSHOT_EXPIRED ->
          new HttpError(404, "NoSuchTableException", "NoSuchKey", message);
      case UNAUTHENTICATED, PERMISSION_DENIED ->
          new HttpError(403, "ForbiddenException", "AccessDenied", message);
      case BACKPRESSURE, TEMPORARILY_REFUSED, COMMIT_UNKNOWN, DATA_UNAVAILABLE ->
          new HttpError(503, "ServiceUnavailableException", "ServiceUnavailable", message);
      default -> new HttpError(400, "BadRequestException", "InvalidRequest", message);
    };
  }

  void sendAsJson(HttpExchange exchange) throws IOException {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.putObject("error").put("message", message).put("type", catalogType).put("code", status);
    exchange.sendText(status, "application/json", body.toString());
  }

  void sendAsXml(HttpExchange exchange) throws IOException {
    String text = message.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    exchange.sendText(
        status,
        "application/xml",
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Error><Code>%s</Code><Message>%s</Message></Error>"
            .formatted(s3Code, text));
  }
}
