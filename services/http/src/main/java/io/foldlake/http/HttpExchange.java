package io.foldlake.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One request and its response. Not thread-safe; the methods that send block. */
public final class HttpExchange {
  /** Bounds the direct memory that a client holds while it does not read. */
  private static final int MAX_WRITE_BYTES = 128 << 10;

  private final Channel channel;
  private final HttpRequest request;
  private final RequestLimiter limiter;
  private final HttpResponse response =
      new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
  private @Nullable URI uri;
  private boolean isAdmitted;
  private boolean isClosing;
  private boolean hasSentHeaders;
  private long unsentBytes;
  private Runnable responseCheck = () -> {};
  private final AtomicLong sentBytes = new AtomicLong();

  HttpExchange(Channel channel, HttpRequest request, RequestLimiter limiter) {
    this.channel = channel;
    this.request = request;
    this.limiter = limiter;
  }

  public String getMethod() {
    return request.method().name();
  }

  public boolean isHeadRequest() {
    return request.method().equals(HttpMethod.HEAD);
  }

  /** Returns the request's target, which has a path. */
  public URI getUri() {
    return Objects.requireNonNull(uri);
  }

  public HttpHeaders getRequestHeaders() {
    return request.headers();
  }

  public HttpHeaders getResponseHeaders() {
    return response.headers();
  }

  /**
   * Marks the request as authenticated. Its connection is then not displaced by new ones, and stays
   * open after the response. Throws BACKPRESSURE.
   */
  public void admitRequest() {
    limiter.admitRequest(channel);
    isAdmitted = true;
  }

  /**
   * Runs {@code check} before each write of a body, and once a second while a write is blocked. Its
   * exception ends the response.
   */
  public void setResponseCheck(Runnable check) {
    responseCheck = check;
  }

  public void closeAfterResponse() {
    isClosing = true;
  }

  /** Sends a whole response, without the body for a HEAD request. */
  public void sendResponse(int status, byte[] body) throws IOException {
    sendHeaders(status, body.length);
    if (!isHeadRequest()) {
      sendBody(ByteBuffer.wrap(body));
    }
  }

  public void sendText(int status, String contentType, String text) throws IOException {
    response.headers().set("Content-Type", contentType);
    sendResponse(status, text.getBytes(UTF_8));
  }

  /**
   * Unless the request is a HEAD, calls of {@link #sendBody} must follow with {@code bodyBytes}.
   */
  public void sendHeaders(int status, long bodyBytes) throws IOException {
    hasSentHeaders = true;
    unsentBytes = isHeadRequest() ? 0 : bodyBytes;
    response.setStatus(HttpResponseStatus.valueOf(status));
    response.headers().set("Content-Length", bodyBytes);
    response.headers().set("Connection", isKeepAlive() ? "keep-alive" : "close");
    var _ = channel.write(response);
    if (unsentBytes == 0) {
      limiter.awaitWrite(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT), responseCheck);
    }
  }

  public void sendBody(ByteBuffer bytes) throws IOException {
    Objects.checkFromIndexSize(0, bytes.remaining(), unsentBytes);
    for (int offset = bytes.position(); offset < bytes.limit(); offset += MAX_WRITE_BYTES) {
      responseCheck.run();
      int length = Math.min(MAX_WRITE_BYTES, bytes.limit() - offset);
      var part = Unpooled.wrappedBuffer(bytes.slice(offset, length));
      boolean isLast = unsentBytes == length;
      limiter.awaitWrite(
          channel.writeAndFlush(
              isLast ? new DefaultLastHttpContent(part) : new DefaultHttpContent(part)),
          responseCheck);
      unsentBytes -= length;
      sentBytes.addAndGet(length);
      limiter.sentBytes.add(length);
    }
  }

  public boolean hasSentHeaders() {
    return hasSentHeaders;
  }

  /** Answers a malformed request itself. Throws unless the whole response was sent. */
  void runHandler(HttpHandler handler) throws IOException {
    Throwable failure =
        request.decoderResult().isFailure() ? request.decoderResult().cause() : parseUri();
    if (failure == null) {
      handler.serveRequest(this);
    } else {
      response.headers().set("X-Content-Type-Options", "nosniff");
      sendText(
          400, "text/plain; charset=utf-8", "malformed request: " + failure.getMessage() + "\n");
    }
    if (!hasSentHeaders || unsentBytes > 0) {
      throw new IOException("the response is incomplete: unsent_bytes=" + unsentBytes);
    }
  }

  private @Nullable URISyntaxException parseUri() {
    try {
      uri = new URI(request.uri());
      return uri.isOpaque() ? new URISyntaxException(request.uri(), "Expected a path") : null;
    } catch (URISyntaxException e) {
      return e;
    }
  }

  /** Any thread can call it. */
  long getSentBytes() {
    return sentBytes.get();
  }

  boolean isAdmitted() {
    return isAdmitted;
  }

  boolean isKeepAlive() {
    return isAdmitted && !isClosing && HttpUtil.isKeepAlive(request);
  }
}
