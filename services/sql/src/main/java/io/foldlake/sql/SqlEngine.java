package io.foldlake.sql;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.TableCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the SQL of docs/using/sql.md on one node. The first query starts a {@link SqlProcess}.
 * Thread-safe.
 */
public final class SqlEngine implements AutoCloseable {
  /** A query that has waited this long displaces one whose client has not read for as long. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ChangelogAccess changelogs;
  private final Scheduler scheduler;
  private final SqlLimits limits;
  private final MemoryRetries retries;
  private final SqlCounters counters = new SqlCounters();
  private final Set<Query> unfinishedQueries = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor threads;
  private volatile @Nullable SqlProcess process;

  public SqlEngine(ChangelogAccess changelogs, Scheduler scheduler, SqlLimits limits) {
    this.changelogs = changelogs;
    this.scheduler = scheduler;
    this.limits = limits;
    this.retries = new MemoryRetries(scheduler, this::displaceStalledQuery);
    this.threads =
        new ThreadPoolExecutor(
            limits.maxRunningCount(),
            limits.maxRunningCount(),
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(limits.maxQueuedCount()),
            Thread.ofPlatform().name("foldlake-sql-", 0).daemon().factory());
    threads.allowCoreThreadTimeOut(true);
    // A node that was killed leaves its spill files.
    SqlProcess.deleteFiles(limits.spillDirectory(), _ -> true);
  }

  /** Sends the result of a statement to {@code sink}. Cancelling the future stops the query. */
  public CompletableFuture<QueryDescription> executeQuery(
      TableCatalog tables, String sql, List<QueryParameter> parameters, ResultSink sink) {
    return startQuery(tables, sql, parameters, sink);
  }

  /**
   * Plans a statement without reading rows. For null {@code parameters}, it also infers their
   * types.
   */
  public CompletableFuture<QueryDescription> describeQuery(
      TableCatalog tables, String sql, @Nullable List<QueryParameter> parameters) {
    return startQuery(tables, sql, parameters, null);
  }

  public Map<String, Long> getCounters() {
    Map<String, Long> values = new HashMap<>(counters.getValues());
    SqlProcess current = process;
    if (current != null && current.isAlive()) {
      values.put("sql_process_used_bytes", current.getResidentBytes());
      values.put("sql_process_cpu_ms", current.getCpuMillis());
    }
    return values;
  }

  private CompletableFuture<QueryDescription> startQuery(
      TableCatalog tables,
      String sql,
      @Nullable List<QueryParameter> parameters,
      @Nullable ResultSink sink) {
    if (sql.length() > StatementGuard.MAX_STATEMENT_LENGTH) {
      throw FoldlakeException.limitExceeded(
          "the statement has length=%d; limit=%d",
          sql.length(), StatementGuard.MAX_STATEMENT_LENGTH);
    }
    Query query =
        new Query(
            scheduler,
            new QueryCatalog(tables, changelogs, counters),
            sql,
            parameters,
            sink,
            limits.budget().threadCount());
    CompletableFuture<QueryDescription> outcome = query.getOutcome();
    Runnable task = () -> runQuery(query);
    try {
      threads.execute(task);
    } catch (RejectedExecutionException e) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE,
          "this gateway has running_query_count=%d and queued_query_count=%d; retry later"
              .formatted(limits.maxRunningCount(), limits.maxQueuedCount()),
          e);
    }
    unfinishedQueries.add(query);
    Runnable cancelTimeout =
        scheduler.schedule(
            limits.timeout(),
            () ->
                outcome.completeExceptionally(
                    FoldlakeException.limitExceeded(
                        "the query did not finish within timeout_ms=%d",
                        limits.timeout().toMillis())));
    Runnable cancelStallCheck = scheduler.schedule(STALL_TIMEOUT, () -> checkQueuedTask(task));
    var _ =
        outcome.whenComplete((_, failure) -> {
          cancelStallCheck.run();
          cancelTimeout.run();
          unfinishedQueries.remove(query);
          if (failure != null) {
            threads.remove(task);
          }
        });
    return outcome;
  }

  private void checkQueuedTask(Runnable task) {
    if (threads.getQueue().contains(task)) {
      displaceStalledQuery();
      scheduler.schedule(STALL_CHECK_INTERVAL, () -> checkQueuedTask(task));
    }
  }

  /** Ends the query whose client has not read for the longest time, if that is too long. */
  private void displaceStalledQuery() {
    unfinishedQueries.stream()
        .max(Comparator.comparing(Query::getStallDuration))
        .filter(query -> query.getStallDuration().compareTo(STALL_TIMEOUT) >= 0)
        .ifPresent(query ->
            query
                .getOutcome()
                .completeExceptionally(
                    new FoldlakeException(
                        ErrorCode.TEMPORARILY_REFUSED,
                        "the client read no result for duration_s=%d while other queries waited; run the query again"
                            .formatted(query.getStallDuration().toSeconds()))));
  }

  private void runQuery(Query query) {
    counters.startedQueries.increment();
    try {
      QueryDescription description;
      try {
        description = retries.runQuery(query, () -> getProcess().runQuery(query));
      } finally {
        query.releaseTables();
      }
      query.getOutcome().complete(description);
    } catch (Exception | Error e) {
      query.getOutcome().completeExceptionally(e);
    } finally {
      counters.finishedQueries.increment();
    }
  }

  private synchronized SqlProcess getProcess() throws IOException {
    if (threads.isShutdown()) {
      throw new CancellationException("the node is stopping");
    }
    SqlProcess current = process;
    if (current == null || !current.isAlive()) {
      if (current != null) {
        current.awaitExit();
      }
      current = new SqlProcess(scheduler, limits);
      process = current;
    }
    return current;
  }

  /** Cancels all queries and ends the SQL process. */
  @Override
  public void close() {
    threads.shutdown();
    unfinishedQueries.forEach(query -> query.getOutcome().cancel(false));
    synchronized (this) {
      SqlProcess current = process;
      if (current != null) {
        current.stopProcess("the node is stopping");
        current.awaitExit();
      }
    }
  }
}
