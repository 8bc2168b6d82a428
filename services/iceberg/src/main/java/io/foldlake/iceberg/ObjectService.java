package io.foldlake.iceberg;

import io.foldlake.http.HttpExchange;
import io.foldlake.iceberg.ObjectResolver.ResolvedObject;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** S3's HeadObject and GetObject, in path style. */
final class ObjectService {
  private static final Pattern RANGE =
      Pattern.compile("bytes=(?:([0-9]{1,19})-([0-9]{1,19})?|-([0-9]{1,19}))");

  /** Reads grow from the first size, because clients ask for the rest of a file and close early. */
  private static final int FIRST_READ_BYTES = 128 << 10;

  private static final int MAX_READ_BYTES = 512 << 10;

  private record RequestedRange(long start, long end) {}

  private final ObjectResolver resolver;

  ObjectService(ObjectResolver resolver) {
    this.resolver = resolver;
  }

  /** An exception of {@code checkAccess} ends a download that has begun. */
  void serveRequest(HttpExchange exchange, Runnable checkAccess) throws IOException {
    String key = exchange.getUri().getRawPath().substring(IcebergHandler.BUCKET_PATH.length());
    ResolvedObject object = resolver.resolveObject(key).orElse(null);
    if (object == null) {
      new HttpError(404, "", "NoSuchKey", "key=%s is not an object of a table".formatted(key))
          .sendAsXml(exchange);
      return;
    }
    long sizeBytes = object.sizeBytes();
    HttpHeaders headers = exchange.getResponseHeaders();
    RequestedRange partialRange = parseRange(exchange.getRequestHeaders().get("Range"), sizeBytes);
    RequestedRange range = partialRange == null ? new RequestedRange(0, sizeBytes) : partialRange;
    if (range.start() >= range.end()) {
      headers.set("Content-Range", "bytes */" + sizeBytes);
      new HttpError(416, "", "InvalidRange", "the range selects none of size_bytes=" + sizeBytes)
          .sendAsXml(exchange);
      return;
    }
    // Reading before the status is sent lets most failures reach the client as errors.
    ByteBuffer firstBytes =
        exchange.isHeadRequest()
            ? null
            : readBytes(object, range.start(), range.end(), FIRST_READ_BYTES);
    headers.set("Accept-Ranges", "bytes");
    // The dash marks it as no MD5 of the content, which some clients would verify.
    headers.set("ETag", '"' + key.replace('/', '-') + '"');
    headers.set("Last-Modified", Date.from(Instant.ofEpochMilli(object.timestampMillis())));
    if (partialRange != null) {
      headers.set(
          "Content-Range", "bytes %d-%d/%d".formatted(range.start(), range.end() - 1, sizeBytes));
    }
    headers.set("Content-Type", "application/octet-stream");
    exchange.setResponseCheck(checkAccess);
    exchange.sendHeaders(partialRange == null ? 200 : 206, range.end() - range.start());
    if (firstBytes != null) {
      exchange.sendBody(firstBytes);
      for (long offset = range.start() + FIRST_READ_BYTES;
          offset < range.end();
          offset += MAX_READ_BYTES) {
        exchange.sendBody(readBytes(object, offset, range.end(), MAX_READ_BYTES));
      }
    }
  }

  private static ByteBuffer readBytes(ResolvedObject object, long offset, long end, int maxBytes) {
    return object.content().readRange(offset, (int) Math.min(maxBytes, end - offset));
  }

  /** Returns null, for the whole object, unless the header is one byte range. */
  private static @Nullable RequestedRange parseRange(@Nullable String header, long sizeBytes) {
    Matcher matcher = RANGE.matcher(Objects.toString(header, ""));
    if (!matcher.matches()) {
      return null;
    }
    if (matcher.group(3) != null) {
      return new RequestedRange(sizeBytes - parseOffset(matcher.group(3), sizeBytes), sizeBytes);
    }
    long lastOffset =
        matcher.group(2) == null ? sizeBytes - 1 : parseOffset(matcher.group(2), sizeBytes - 1);
    return new RequestedRange(parseOffset(matcher.group(1), sizeBytes), lastOffset + 1);
  }

  private static long parseOffset(String digits, long limit) {
    return new BigInteger(digits).min(BigInteger.valueOf(limit)).longValue();
  }
}
