package io.foldlake.storage;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The orphan collections that repair requests. A copy that no other replica has is most often of an
 * object whose deletion this node has missed, so it is replicated only if a collection keeps it.
 * Used only by the repair task.
 */
final class OrphanCollections {
  /** Bounds the time for which the last copy of a needed object is not replicated. */
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Duration MIN_INTERVAL = Duration.ofMinutes(1);
  private static final int MAX_CONCURRENT_COUNT = 4;

  private record Request(long firstAttemptNanos, CompletableFuture<?> completion) {}

  private final Scheduler scheduler;
  private final OrphanCollector collector;
  private final Runnable successListener;
  private final Map<String, Request> requestsByNamespace = new HashMap<>();

  /** Each collection starts at the end of the oldest of these, and replaces it. */
  private final Deque<CompletableFuture<?>> latestCompletions =
      new ArrayDeque<>(
          Collections.nCopies(MAX_CONCURRENT_COUNT, CompletableFuture.completedFuture(null)));

  OrphanCollections(Scheduler scheduler, OrphanCollector collector, Runnable successListener) {
    this.scheduler = scheduler;
    this.collector = collector;
    this.successListener = successListener;
  }

  /** Repeats the failed collections, and forgets those that may be requested again. */
  void beginPass() {
    requestsByNamespace
        .values()
        .removeIf(request -> request.completion.isDone() && isOlderThan(request, MIN_INTERVAL));
    requestsByNamespace.replaceAll((namespace, request) ->
        request.completion.isCompletedExceptionally() && !isOlderThan(request, TIMEOUT)
            ? new Request(request.firstAttemptNanos, startCollection(namespace))
            : request);
  }

  /** Requests a collection unless there is a recent one, and returns whether to wait for it. */
  boolean awaitsCollection(String namespace) {
    Request request =
        requestsByNamespace.computeIfAbsent(
            namespace, _ -> new Request(scheduler.getNanoTime(), startCollection(namespace)));
    return (!request.completion.isDone() || request.completion.isCompletedExceptionally())
        && !isOlderThan(request, TIMEOUT);
  }

  private CompletableFuture<?> startCollection(String namespace) {
    CompletableFuture<?> completion =
        latestCompletions
            .removeFirst()
            .exceptionally(_ -> null)
            .thenCompose(_ -> collector.collectOrphans(namespace))
            .thenRun(successListener);
    latestCompletions.addLast(completion);
    return completion;
  }

  private boolean isOlderThan(Request request, Duration age) {
    return scheduler.getNanoTime() - request.firstAttemptNanos >= age.toNanos();
  }
}
