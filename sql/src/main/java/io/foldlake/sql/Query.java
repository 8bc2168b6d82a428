package io.foldlake.sql;

import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** One statement from its arrival to its outcome. */
final class Query {
  private static final ScopedValue<Query> CURRENT_QUERY = ScopedValue.newInstance();

  /** DuckDB forgets an interrupt when it starts a statement, so an interrupt is repeated. */
  private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(50);

  private final Scheduler scheduler;
  private final QueryCatalog catalog;
  private final String sql;
  private final @Nullable List<QueryParameter> parameters;
  private final @Nullable ResultSink sink;
  private final CompletableFuture<QueryDescription> outcome = new CompletableFuture<>();
  private volatile @Nullable Session session;

  /**
   * @param parameters null to describe a statement whose values are not known yet
   * @param sink null to describe the statement without reading rows
   */
  Query(
      Scheduler scheduler,
      QueryCatalog catalog,
      String sql,
      @Nullable List<QueryParameter> parameters,
      @Nullable ResultSink sink) {
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.sql = sql;
    this.parameters = parameters;
    this.sink = sink;
    var _ = outcome.whenComplete((_, _) -> interruptSession());
  }

  /** Returns the query that the calling thread plans. */
  static Query getCurrentQuery() {
    return CURRENT_QUERY.get();
  }

  /** Completing this future from outside stops the query. */
  CompletableFuture<QueryDescription> getOutcome() {
    return outcome;
  }

  QueryCatalog getCatalog() {
    return catalog;
  }

  boolean isSchemaOnly() {
    return sink == null;
  }

  void checkNotFailed() {
    if (outcome.isCompletedExceptionally()) {
      throw new CancellationException("the query has failed or was cancelled");
    }
  }

  /** Runs a part of a callback, and keeps its exception, of which DuckDB would pass only text. */
  void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      outcome.completeExceptionally(e);
      throw e;
    }
  }

  /** Runs the statement on the calling thread. */
  void runStatement(Database database) {
    QueryDescription description;
    try (catalog;
        Session opened = database.openSession()) {
      session = opened;
      checkNotFailed();
      description = ScopedValue.where(CURRENT_QUERY, this).call(() -> executeStatement(opened));
    } finally {
      session = null;
    }
    outcome.complete(description);
  }

  private QueryDescription executeStatement(Session opened) {
    String statement = StatementGuard.admitStatement(opened, sql);
    List<ColumnType> types = parameters == null ? opened.inferParameterTypes(statement) : List.of();
    List<QueryParameter> values =
        parameters == null
            ? types.stream().map(type -> QueryParameter.createParameter(type, null)).toList()
            : parameters;
    try (Session.Result result = opened.executeQuery(statement, values)) {
      if (sink != null) {
        sink.sendSchema(result.getSchema());
        for (VectorSchemaRoot batch = result.readBatch();
            batch != null;
            batch = result.readBatch()) {
          CompletableFuture<?> readiness = sink.sendBatch(batch);
          if (!readiness.isDone()) {
            CompletableFuture.anyOf(readiness, outcome).join();
          }
          checkNotFailed();
        }
      }
      return new QueryDescription(result.getSchema(), createParameterSchema(types));
    }
  }

  private static Schema createParameterSchema(List<ColumnType> types) {
    return ArrowTypes.toArrowSchema(
        IntStream.range(0, types.size())
            .mapToObj(
                index -> new ColumnDefinition(index + 1, "$" + (index + 1), types.get(index), true))
            .toList(),
        false,
        Map.of());
  }

  private void interruptSession() {
    Session running = session;
    if (running != null) {
      running.interruptStatement();
      scheduler.schedule(INTERRUPT_INTERVAL, this::interruptSession);
    }
  }
}
