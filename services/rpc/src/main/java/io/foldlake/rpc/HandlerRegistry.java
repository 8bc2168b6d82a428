package io.foldlake.rpc;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handlers of one node, by method name. Thread-safe. */
final class HandlerRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(HandlerRegistry.class);

  /** Bounds the threads that the callers of one blocking method can occupy. */
  private static final int MAX_RUNNING_CALLS_PER_METHOD = 2048;

  /** Takes the function that returns the request, given its type. */
  private interface Handler {
    CompletableFuture<?> handleRequest(
        WorkClass workClass, Function<Class<?>, Object> requestDecoder);
  }

  private final Map<String, Handler> handlersByName = new ConcurrentHashMap<>();

  private final Scheduler scheduler;

  HandlerRegistry(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  <Q, R> void registerBlockingHandler(RpcMethod<Q, R> method, Function<Q, R> handler) {
    var permits = new Semaphore(MAX_RUNNING_CALLS_PER_METHOD);
    handlersByName.put(
        method.name(),
        (workClass, requestDecoder) -> {
          if (!permits.tryAcquire()) {
            throw new RpcException(
                "too many running calls: limit=" + MAX_RUNNING_CALLS_PER_METHOD, null);
          }
          return scheduler.submit(
              workClass,
              () -> {
                try {
                  return handler.apply(decodeRequest(method, requestDecoder));
                } finally {
                  permits.release();
                }
              });
        });
  }

  <Q, R> void registerAsyncHandler(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlersByName.put(
        method.name(), (_, requestDecoder) -> handler.apply(decodeRequest(method, requestDecoder)));
  }

  private static <Q> Q decodeRequest(
      RpcMethod<Q, ?> method, Function<Class<?>, Object> requestDecoder) {
    return method.requestType().cast(requestDecoder.apply(method.requestType()));
  }

  /** Runs a handler without blocking. Every failure is reported through the result. */
  CompletableFuture<?> invokeHandler(
      String methodName, WorkClass workClass, Function<Class<?>, Object> requestDecoder) {
    Handler handler = handlersByName.get(methodName);
    CompletableFuture<?> result;
    try {
      if (handler == null) {
        throw new RpcException("no handler is registered", null);
      }
      result = handler.handleRequest(workClass, requestDecoder);
    } catch (RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    return result.whenComplete((_, failure) -> {
      if (failure != null) {
        logUnexpectedFailure(methodName, Futures.unwrapFailure(failure));
      }
    });
  }

  private static void logUnexpectedFailure(String methodName, Throwable failure) {
    if (!(failure instanceof FoldlakeException
        || failure instanceof RpcException
        || failure instanceof CancellationException)) {
      LOG.warn("Handler of method={} failed", methodName, failure);
    }
  }
}
