package io.foldlake.gateway.actions;

import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.gateway.sql.FlightSqlService;
import io.foldlake.sql.QueryDirectory;
import io.foldlake.sql.QueryStatus;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The actions on the cluster's unfinished SQL queries. Each returns a value that serializes to
 * JSON.
 */
public record QueryActions(Supplier<QueryDirectory> directory) {
  public void registerActions(Map<String, Function<JsonRequest, Object>> actions) {
    actions.put(
        "list_queries",
        request -> {
          request.allowFields();
          return listQueries();
        });
    actions.put("cancel_query", this::cancelQuery);
  }

  /** Returns the queries that the current caller may see. */
  public Object listQueries() {
    return Map.of(
        "queries",
        directory.get().listQueries(FlightSqlService.getCurrentCaller()).stream()
            .map(QueryStatus::convertToFields)
            .toList());
  }

  private Object cancelQuery(JsonRequest request) {
    String queryId = request.allowFields("query_id").getName("query_id");
    return Map.of(
        "cancelled", directory.get().cancelQuery(FlightSqlService.getCurrentCaller(), queryId));
  }
}
