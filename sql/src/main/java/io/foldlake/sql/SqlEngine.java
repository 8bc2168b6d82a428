package io.foldlake.sql;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.TableCatalog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the SQL of docs/sql.md on one node. DuckDB is loaded by the first query. Thread-safe. */
public final class SqlEngine implements AutoCloseable {
  /** DuckDB plans recursively, and a stack overflow in native code would end the process. */
  private static final long THREAD_STACK_BYTES = 64 << 20;

  private final ChangelogAccess changelogs;
  private final Scheduler scheduler;
  private final SqlLimits limits;
  private final MemoryWatchdog watchdog;
  private final SqlCounters counters = new SqlCounters();
  private final Set<Query> unfinishedQueries = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor threads;
  private @Nullable Database database;

  public SqlEngine(ChangelogAccess changelogs, Scheduler scheduler, SqlLimits limits) {
    this.changelogs = changelogs;
    this.scheduler = scheduler;
    this.limits = limits;
    this.watchdog = new MemoryWatchdog(scheduler, limits);
    this.threads =
        new ThreadPoolExecutor(
            limits.maxRunningCount(),
            limits.maxRunningCount(),
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(limits.maxQueuedCount()),
            Thread.ofPlatform()
                .name("foldlake-sql-", 0)
                .daemon()
                .stackSize(THREAD_STACK_BYTES)
                .factory());
    threads.allowCoreThreadTimeOut(true);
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
    return counters.getValues();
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
        new Query(scheduler, new QueryCatalog(tables, changelogs, counters), sql, parameters, sink);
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
    var _ =
        outcome.whenComplete((_, failure) -> {
          cancelTimeout.run();
          unfinishedQueries.remove(query);
          if (failure != null) {
            threads.remove(task);
          }
        });
    return outcome;
  }

  private void runQuery(Query query) {
    counters.startedQueries.increment();
    try {
      Database loaded = getDatabase();
      watchdog.watchQuery(query.getOutcome());
      query.runStatement(loaded);
    } catch (RuntimeException | Error e) {
      query.getOutcome().completeExceptionally(e);
    } finally {
      counters.finishedQueries.increment();
    }
  }

  private synchronized Database getDatabase() {
    if (database == null) {
      database = new Database(limits);
    }
    return database;
  }

  /** Cancels all queries, and frees DuckDB's memory if they stop promptly. */
  @Override
  public void close() {
    threads.shutdown();
    unfinishedQueries.forEach(query -> query.getOutcome().cancel(false));
    try {
      if (threads.awaitTermination(2, TimeUnit.SECONDS)) {
        closeDatabase();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void closeDatabase() {
    if (database != null) {
      database.close();
      database = null;
    }
  }
}
