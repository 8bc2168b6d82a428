package io.foldlake.http;

import io.foldlake.rpc.ConnectionLimiter;
import io.foldlake.runtime.Scheduler;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection in order, and discards their bodies. Its fields are
 * confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NEXT_REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(15);
  private static final int MAX_PIPELINED_COUNT = 64;

  private final Channel channel;
  private final RequestLimiter limiter;
  private final Scheduler scheduler;
  private final HttpHandler handler;

  /** The first is being served. */
  private final Deque<HttpRequest> requests = new ArrayDeque<>();

  private @Nullable HttpRequest incompleteRequest;
  private @Nullable Future<?> timeout;

  HttpConnection(
      Channel channel, RequestLimiter limiter, Scheduler scheduler, HttpHandler handler) {
    this.channel = channel;
    this.limiter = limiter;
    this.scheduler = scheduler;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    restartTimeout(FIRST_REQUEST_TIMEOUT);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelTimeout();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("Closing the connection of peer={}", channel.remoteAddress(), failure);
    ConnectionLimiter.closeChannel(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request) {
      incompleteRequest = request;
    }
    if (incompleteRequest != null
        && (message instanceof LastHttpContent || message.decoderResult().isFailure())) {
      incompleteRequest.setDecoderResult(message.decoderResult());
      enqueueRequest(incompleteRequest);
      incompleteRequest = null;
    }
  }

  private void enqueueRequest(HttpRequest request) {
    if (requests.size() == MAX_PIPELINED_COUNT) {
      ConnectionLimiter.closeChannel(channel);
      return;
    }
    requests.addLast(request);
    if (requests.size() == 1) {
      startNextRequest();
    }
  }

  private void startNextRequest() {
    if (!channel.isActive()) {
      return;
    }
    HttpRequest request = requests.peekFirst();
    channel.config().setAutoRead(request == null);
    if (request == null) {
      restartTimeout(NEXT_REQUEST_TIMEOUT);
      return;
    }
    if (limiter.tryBeginRequest()) {
      var exchange = new HttpExchange(channel, request, limiter);
      restartResponseTimeout(exchange);
      scheduler.execute(() -> serveRequest(exchange));
    } else {
      ConnectionLimiter.closeChannel(channel);
    }
  }

  private void serveRequest(HttpExchange exchange) {
    try {
      exchange
          .getResponseHeaders()
          .set("Date", Date.from(Instant.ofEpochMilli(scheduler.getCurrentTimeMillis())));
      exchange.runHandler(handler);
      channel.eventLoop().execute(() -> finishRequest(exchange.isKeepAlive()));
    } catch (IOException | RejectedExecutionException _) {
      ConnectionLimiter.closeChannel(channel);
    } catch (RuntimeException e) {
      LOG.warn("The response to peer={} failed", channel.remoteAddress(), e);
      ConnectionLimiter.closeChannel(channel);
    } finally {
      limiter.endRequest(exchange.isAdmitted());
    }
  }

  private void finishRequest(boolean isKeepAlive) {
    if (isKeepAlive) {
      requests.removeFirst();
      startNextRequest();
    } else {
      channel.close();
    }
  }

  /** Closes the connection after an interval in which no part of the body was sent. */
  private void restartResponseTimeout(HttpExchange exchange) {
    long sentBytes = exchange.getSentBytes();
    restartTimeout(
        RESPONSE_TIMEOUT,
        () -> {
          if (exchange.getSentBytes() > sentBytes) {
            restartResponseTimeout(exchange);
          } else {
            ConnectionLimiter.closeChannel(channel);
          }
        });
  }

  private void restartTimeout(Duration duration) {
    restartTimeout(duration, () -> ConnectionLimiter.closeChannel(channel));
  }

  private void restartTimeout(Duration duration, Runnable action) {
    cancelTimeout();
    timeout = channel.eventLoop().schedule(action, duration.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
